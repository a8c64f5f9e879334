// Command promises checks a tuvara binary against its documentation, as a black box.
//
// It runs real nodes in a new network namespace, injects faults, and appends every request, reply and fault to a
// record file. A separate pass reads only that file and counts assertions and violations per promise.
//
//	go run ./test/promises -binary ./tuvara -seed 1 -committee 150
//	go run ./test/promises -check DIRECTORY/record.jsonl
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
	"os"
	"os/exec"
	"path/filepath"
)

const (
	namespaceVariable = "PROMISES_OUTPUT_DIRECTORY"
	recordFileName    = "record.jsonl"
	minCommitteeSize  = 16
	maxCommitteeSize  = 200
)

func main() {
	binary := flag.String("binary", "", "path of the tuvara binary")
	seed := flag.Uint64("seed", 1, "seed of the fault schedule")
	committeeSize := flag.Int("committee", 150, "members per epoch; a fifth as many non-members also run")
	parentDirectory := flag.String("directory", "/dev/shm", "parent of the output directory")
	recordPath := flag.String("check", "", "check this record file and run no nodes")
	flag.Parse()

	var err error
	switch outputDirectory := os.Getenv(namespaceVariable); {
	case *recordPath != "":
		err = checkRecordFile(*recordPath)
	case *committeeSize < minCommitteeSize || *committeeSize > maxCommitteeSize:
		err = fmt.Errorf("-committee is %d, expected %d to %d", *committeeSize, minCommitteeSize, maxCommitteeSize)
	case outputDirectory != "":
		err = runScenario(*binary, outputDirectory, *seed, *committeeSize)
	default:
		err = runInNamespace(*binary, *parentDirectory)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// runInNamespace records a run and checks it. The PID namespace ends all nodes when the driver exits.
func runInNamespace(binary, parentDirectory string) error {
	if _, err := exec.LookPath(binary); err != nil {
		return fmt.Errorf("-binary: %w", err)
	}
	outputDirectory := must(os.MkdirTemp(parentDirectory, "promises-"))
	log.Printf("output directory: %s", outputDirectory)
	arguments := []string{"--map-root-user", "--net", "--pid", "--kill-child", must(os.Executable())}
	if os.Getuid() == 0 {
		arguments = arguments[1:]
	}
	command := exec.Command("unshare", append(arguments, os.Args[1:]...)...)
	command.Env = append(os.Environ(), namespaceVariable+"="+outputDirectory)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	runErr := command.Run()
	return errors.Join(runErr, checkRecordFile(filepath.Join(outputDirectory, recordFileName)))
}

func checkRecordFile(path string) error {
	entries, err := readRecord(path)
	if err != nil {
		return err
	}
	return checkRecord(entries).printReport(os.Stdout)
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
