// Command timetokey breaks down the result files of `tuvara testnet observe`, and plots one ceremony.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	burn            = flag.Duration("burn", 2500*time.Millisecond, "the members' --burn")
	workerCount     = flag.Int("workers", 1, "the members' --workers")
	cpuLogDirectory = flag.String("cpu-logs", "", "directory with the output of cpulog as HOST/cpu.jsonl; adds steal time to each floor")
)

func main() {
	log.SetFlags(0)
	plotPath := flag.String("plot", "", "write each member's phases in the first result to this SVG file")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: timetokey [FLAGS] epoch-N-result.json...")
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
