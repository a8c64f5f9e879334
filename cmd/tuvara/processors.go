package main

import (
	"os"
	"runtime"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	// spareProcessorCount covers the long computations that run beside a worker's checks: the ceremony's events, a commit and
	// the garbage collector.
	spareProcessorCount = 3
	// checkDuration is how long the cryptographic checks last at the start of a verification. The rest is the burn.
	checkDuration = 3 * time.Second
)

// addSpareProcessors leaves the sharing of the cores to the kernel, which runs a thread that wakes up within milliseconds.
// Go reads the network only on a processor without work, or else every 10 ms, and lets each computation run for up to 20 ms.
// Under a CPU quota Go has already lowered GOMAXPROCS, and more threads would only use the quota up sooner.
// journal/rounds-first.md has the measurements.
func addSpareProcessors() (isAdded bool) {
	count := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" || count != runtime.NumCPU() {
		return false
	}
	runtime.GOMAXPROCS(count + spareProcessorCount)
	return true
}

// removeSpareProcessorsDuringBurns is for a node with one core, and returns when epochEvents closes. A second processor makes
// each goroutine that wakes also wake a thread, whose time the burn then lacks. journal/round-cost.md has the measurements.
func removeSpareProcessorsDuringBurns(epochEvents <-chan api.Event, setProcessorCount func(int) int) {
	var checksEnded <-chan time.Time
	for {
		select {
		case <-checksEnded:
			setProcessorCount(1)
		case event, isOpen := <-epochEvents:
			setProcessorCount(1 + spareProcessorCount)
			if !isOpen {
				return
			}
			checksEnded = nil
			if event.Epoch.Phase == api.PhaseVerifying {
				checksEnded = time.After(checkDuration)
			}
		}
	}
}
