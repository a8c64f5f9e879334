// Command floor prints the wall time of bare burns on -workers threads, with no node,
// pacer or network: the floor that time to key is compared with.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

type result struct {
	BurnCount   int     `json:"burn_count"`
	CPUSeconds  float64 `json:"cpu_s"`
	WallSeconds float64 `json:"wall_s"`
}

func main() {
	log.SetFlags(0)
	count := flag.Int("count", 150, "number of burns")
	burn := flag.Duration("burn", 2500*time.Millisecond, "CPU time of each burn")
	workerCount := flag.Int("workers", 1, "number of threads, which get equal parts")
	flag.Parse()
	if *count < 1 || *workerCount < 1 || *burn <= 0 || flag.NArg() > 0 {
		log.Fatalf("-count is %d, -workers is %d, -burn is %s and the arguments are %q; expected positive values and no arguments",
			*count, *workerCount, *burn, flag.Args())
	}
	startedAt := time.Now()
	burned := make(chan time.Duration)
	threadCount := min(*workerCount, *count)
	for range threadCount {
		go func() { burned <- burner.BurnCPU(pacer.ComputeFloor(*count, *workerCount, *burn)) }()
	}
	var cpu time.Duration
	for range threadCount {
		cpu += <-burned
	}
	wall := time.Since(startedAt)
	if err := json.NewEncoder(os.Stdout).Encode(result{*count, cpu.Seconds(), wall.Seconds()}); err != nil {
		log.Fatal(err)
	}
}
