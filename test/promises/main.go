// Command promises checks a tuvara binary against its documentation, as a black box.
//
// Each scenario runs real nodes in a new network namespace, injects faults, and appends every request, reply and fault
// to a record file. A separate pass reads only those files and counts assertions and violations per promise.
//
//	go run ./test/clockbuild bin/tuvara-clock
//	go run ./test/promises -binary bin/tuvara-clock -committee 150
//	go run ./test/promises -check DIRECTORY
//
// It imports no package of this module: formats and formulas come from docs/ and api/openapi.yaml. A run needs Linux,
// unshare, ip and nft. The seed fixes committees, faulty nodes and fault phases; keys and scheduling differ per run.
// The record contains the test network's secret keys.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
)

const (
	namespaceVariable = "PROMISES_OUTPUT_DIRECTORY"
	recordFileName    = "record.jsonl"
	minCommitteeSize  = 16
	maxCommitteeSize  = 200
)

// scenarios are keyed by the name of their subdirectory in the output directory.
var scenarios = map[string]func(*scenario){"ceremonies": (*scenario).runCeremonies, "handovers": (*scenario).runHandovers}

func listScenarioNames() []string { return slices.Sorted(maps.Keys(scenarios)) }

func main() {
	binary := flag.String("binary", "", "path of the tuvara binary that test/clockbuild writes")
	seed := flag.Uint64("seed", uint64(rand.Uint32()), "seed of the fault schedule; random by default")
	committeeSize := flag.Int("committee", 150, "members per epoch; a fifth as many non-members also run")
	parentDirectory := flag.String("directory", "/dev/shm", "parent of the output directory")
	isParallel := flag.Bool("parallel", false, "run the scenarios at the same time, which takes half as long and twice the cores")
	checkDirectory := flag.String("check", "", "check the records in this output directory and run no nodes")
	flag.Parse()

	var err error
	switch outputDirectory := os.Getenv(namespaceVariable); {
	case *checkDirectory != "":
		err = checkRecordFiles(*checkDirectory)
	case *committeeSize < minCommitteeSize || *committeeSize > maxCommitteeSize:
		err = fmt.Errorf("-committee is %d, expected %d to %d", *committeeSize, minCommitteeSize, maxCommitteeSize)
	case outputDirectory != "":
		err = runScenario(*binary, outputDirectory, *seed, *committeeSize)
	default:
		err = runScenarios(*binary, *parentDirectory, *seed, *isParallel)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runScenarios(binary, parentDirectory string, seed uint64, isParallel bool) error {
	if _, err := exec.LookPath(binary); err != nil {
		return fmt.Errorf("-binary: %w", err)
	}
	outputDirectory := must(os.MkdirTemp(parentDirectory, "promises-"))
	log.Printf("seed %d, output directory %s", seed, outputDirectory)
	var group sync.WaitGroup
	runErrors := make([]error, len(scenarios))
	for index, name := range listScenarioNames() {
		group.Go(func() { runErrors[index] = runInNamespace(filepath.Join(outputDirectory, name), seed) })
		if !isParallel {
			group.Wait()
		}
	}
	group.Wait()
	return errors.Join(append(runErrors, checkRecordFiles(outputDirectory))...)
}

// runInNamespace records one scenario. The PID namespace ends all nodes when the driver exits.
func runInNamespace(directory string, seed uint64) error {
	panicOnError(os.Mkdir(directory, 0o700))
	arguments := []string{"--map-root-user", "--net", "--pid", "--kill-child", must(os.Executable()), fmt.Sprint("-seed=", seed)}
	if os.Getuid() == 0 {
		arguments = arguments[1:]
	}
	command := exec.Command("unshare", append(arguments, os.Args[1:]...)...)
	command.Env = append(os.Environ(), namespaceVariable+"="+directory)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

func checkRecordFiles(outputDirectory string) error {
	total := newReport()
	for _, name := range listScenarioNames() {
		entries, err := readRecord(filepath.Join(outputDirectory, name, recordFileName))
		if err != nil {
			return err
		}
		total.addScenario(name, checkRecord(entries))
	}
	return total.printReport(os.Stdout)
}

// must panics on an error of the test environment. Errors of the product go into the record.
func must[T any](value T, err error) T {
	panicOnError(err)
	return value
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
