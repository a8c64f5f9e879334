package main

import (
	"os"
	"runtime"
)

// spareProcessorCount covers the long computations that run beside a worker's checks: the ceremony's events, a commit and
// the garbage collector.
const spareProcessorCount = 3

// addSpareProcessors leaves the sharing of the cores to the kernel, which runs a thread that wakes up within milliseconds.
// Go reads the network only on a processor without work, or else every 10 ms, and lets each computation run for up to 20 ms.
// Under a CPU quota Go has already lowered GOMAXPROCS, and more threads would only use the quota up sooner.
// journal/rounds-first.md has the measurements.
func addSpareProcessors() {
	if count := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" && count == runtime.NumCPU() {
		runtime.GOMAXPROCS(count + spareProcessorCount)
	}
}
