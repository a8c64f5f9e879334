// Command timetokey breaks down the result files of `tuvara testnet observe`, and plots one ceremony. With -dir it
// first runs one ceremony on a new testnet, checks every key and share, and writes its result file.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	burn            = flag.Duration("burn", 2500*time.Millisecond, "the members' --burn")
	workerCount     = flag.Int("workers", 1, "the members' --workers")
	cpuLogDirectory = flag.String("cpu-logs", "", "directory with the output of cpulog as HOST/cpu.jsonl; adds steal time to each floor")

	networkDirectory = flag.String("dir", "", "run a ceremony on the nodes of this output of 'tuvara testnet generate'")
	memberCount      = flag.Int("members", 150, "with -dir: the committee is this many nodes, in the order of the hosts file")
	usesVersion1     = flag.Bool("version-1", false, "with -dir: announce protocol version 1")
	leadTime         = flag.Duration("lead", 10*time.Second, "with -dir: time from the announcement to ceremony_start")
	runTimeout       = flag.Duration("timeout", 10*time.Minute, "with -dir: time limit of the whole run")
	failingCount     = flag.Int("failing", 0, "with -dir: number of evenly spaced members that are stopped, and excluded from the times")
	failingHost      = flag.String("print-failures", "", "with -dir: only print the name of each failing member of this host when it is due to be stopped")
	failureDelay     = flag.Duration("fail-after", 0, "with -print-failures: time after ceremony_start; default: when the member holds half of all reports")
)

func main() {
	log.SetFlags(0)
	plotPath := flag.String("plot", "", "write each member's phases in the first result to this SVG file")
	flag.Parse()
	if flag.NArg() == 0 && *failingHost == "" {
		log.Fatal("usage: timetokey [FLAGS] epoch-N-result.json...")
	}
	if *networkDirectory != "" {
		err := driveTestnet(flag.Arg(0))
		if err != nil {
			log.Fatal(err)
		}
	}
	for index, path := range flag.Args() {
		result, err := readResult(path)
		if err == nil {
			err = printBreakdown(os.Stdout, result)
		}
		if err == nil && index == 0 && *plotPath != "" {
			err = os.WriteFile(*plotPath, renderPlot(result), 0o644)
		}
		if err != nil {
			log.Fatalf("%s: %v", path, err)
		}
	}
}

func driveTestnet(resultPath string) error {
	ctx, cancel := context.WithTimeout(context.Background(), *runTimeout)
	defer cancel()
	committee, err := loadCommittee()
	if err != nil {
		return err
	}
	if *failingHost != "" {
		return committee.printFailures(ctx, *failingHost)
	}
	result, err := committee.runEpoch(ctx)
	if err != nil {
		return err
	}
	return manifest.WriteJSON(resultPath, result)
}

func readResult(path string) (*observer.EpochResult, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result observer.EpochResult
	if err := json.Unmarshal(data, &result); err != nil {
		return nil, err
	}
	if result.Announcement == nil {
		return nil, fmt.Errorf("epoch %d has no announcement", result.Report.Epoch)
	}
	return &result, nil
}
