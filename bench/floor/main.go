// Command floor prints the wall time of bare burns on one thread, with no node,
// pacer or network: the floor that time to key is compared with.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

type result struct {
	BurnCount   int     `json:"burn_count"`
	CPUSeconds  float64 `json:"cpu_s"`
	WallSeconds float64 `json:"wall_s"`
	WallPerCPU  float64 `json:"wall_per_cpu"`
}

func main() {
	log.SetFlags(0)
	count := flag.Int("count", 150, "number of burns")
	burn := flag.Duration("burn", 2500*time.Millisecond, "CPU time of each burn")
	flag.Parse()
	if *count < 1 || *burn <= 0 || flag.NArg() > 0 {
		log.Fatalf("-count is %d, -burn is %s and the arguments are %q; expected positive values and no arguments", *count, *burn, flag.Args())
	}
	startedAt := time.Now()
	var cpu time.Duration
	for range *count {
		cpu += burner.BurnCPU(*burn)
	}
	wall := time.Since(startedAt)
	if err := json.NewEncoder(os.Stdout).Encode(result{*count, cpu.Seconds(), wall.Seconds(), wall.Seconds() / cpu.Seconds()}); err != nil {
		log.Fatal(err)
	}
}
