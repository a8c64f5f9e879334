// Command promises checks a tuvara binary against its documentation, as a black box.
//
// Each scenario runs real nodes in a new network namespace, injects faults, and appends every request, reply and fault
// to a history file. A separate pass reads only those files and counts assertions and violations per promise.
//
//	go run ./test/clockbuild bin/tuvara-clock
//	go run ./test/promises -binary bin/tuvara-clock -committee 150
//	go run ./test/promises -check DIRECTORY
//
// The scenarios and checks are in package blackbox, which uses none of the node's code. This package gives it the launcher,
// fault injector, recorder and safety checks of internal/testnet. A run needs Linux, nft and strace. The seed fixes committees, faulty
// nodes and fault phases; keys and scheduling differ per run. The history contains the test network's secret keys.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/test/promises/blackbox"
)

const (
	minCommitteeSize = 16
	maxCommitteeSize = 200
)

func main() {
	var config blackbox.Config
	flag.StringVar(&config.Binary, "binary", "", "path of the tuvara binary that test/clockbuild writes")
	flag.Uint64Var(&config.Seed, "seed", uint64(rand.Uint32()), "seed of the fault schedule; random by default")
	flag.IntVar(&config.CommitteeSize, "committee", 150, "members per epoch; a fifth as many non-members also run")
	flag.StringVar(&config.Directory, "directory", "/dev/shm", "parent of the output directory")
	scenarioList := flag.String("scenarios", strings.Join(blackbox.ListScenarios(), ","), "scenarios to run or check")
	isParallel := flag.Bool("parallel", false, "run the scenarios at the same time")
	checkDirectory := flag.String("check", "", "check the records in this output directory and run no nodes")
	flag.Parse()

	names := strings.Split(*scenarioList, ",")
	var err error
	switch {
	case slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(blackbox.ListScenarios(), name) }):
		err = fmt.Errorf("-scenarios is %q, expected some of %q", *scenarioList, blackbox.ListScenarios())
	case *checkDirectory != "":
		err = checkRecords(*checkDirectory, names)
	case config.CommitteeSize < minCommitteeSize || config.CommitteeSize > maxCommitteeSize:
		err = fmt.Errorf("-committee is %d, expected %d to %d", config.CommitteeSize, minCommitteeSize, maxCommitteeSize)
	case namespace.IsInside():
		config.Scenario = names[0]
		log.SetPrefix(config.Scenario + " ")
		err = recordScenario(config)
	default:
		err = runScenarios(config, names, *isParallel)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runScenarios(config blackbox.Config, names []string, isParallel bool) error {
	if _, err := exec.LookPath(config.Binary); err != nil {
		return fmt.Errorf("-binary: %w", err)
	}
	outputDirectory, err := os.MkdirTemp(config.Directory, "promises-")
	if err != nil {
		return err
	}
	log.Printf("seed %d, output directory %s", config.Seed, outputDirectory)
	var group sync.WaitGroup
	runErrors := make([]error, len(names))
	for index, name := range names {
		group.Go(func() { runErrors[index] = runInNamespace(name, filepath.Join(outputDirectory, name), config.Seed) })
		if !isParallel {
			group.Wait()
		}
	}
	group.Wait()
	return errors.Join(append(runErrors, checkRecords(outputDirectory, names))...)
}

func runInNamespace(name, directory string, seed uint64) error {
	arguments := slices.Concat(os.Args[1:], []string{"-scenarios", name, "-directory", directory, "-seed", fmt.Sprint(seed)})
	exitCode, err := namespace.Rerun(context.Background(), arguments, os.Stdout, os.Stderr)
	if exitCode != 0 {
		return fmt.Errorf("scenario %s ended with exit code %d", name, exitCode)
	}
	return err
}

func checkRecords(outputDirectory string, names []string) error {
	return blackbox.CheckRecords(os.Stdout, names, func(name string) (blackbox.Record, error) {
		return readRecord(filepath.Join(outputDirectory, name, historyFileName))
	})
}
