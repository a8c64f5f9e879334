package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultGCPercent = 100
	// minHeapGrowth is the heap size up to which the garbage collector keeps its default pace.
	minHeapGrowth = 32 << 20
)

// limitHeapGrowth sets the garbage collector's target now and after each collection, unless the operator has set GOGC. By
// default the heap doubles between collections. But a large committee's heap is mostly dealings, which hold no pointers
// and so add nothing to the cost of a collection.
func limitHeapGrowth() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()))
	runtime.AddCleanup(&samples[0], func(struct{}) { limitHeapGrowth() }, struct{}{})
}

// computeGCPercent lets the heap grow by the size that a collection scans.
func computeGCPercent(liveBytes, scannedBytes uint64) int {
	growth := max(scannedBytes, minHeapGrowth)
	return int(max(defaultGCPercent*growth/max(liveBytes, growth), 1))
}
