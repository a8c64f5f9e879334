// Package heaptarget sets the heap size at which the garbage collector runs. Its state is global, like the collector's.
//
// By default the heap doubles between collections. But a large committee's heap is mostly dealings, which add nothing to the
// cost of a collection, and whose size is known in advance. So the target is the live heap, plus what it is known to gain, plus
// a small headroom. Garbage uses the memory of the missing dealings until they arrive, which saves collections and does not
// raise the peak. journal/dealings-in-memory.md has the measurements.
package heaptarget

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	defaultGCPercent = 100
	// minHeadroom is the live heap up to which the garbage collector keeps its default pace.
	minHeadroom = 10 << 20
)

var (
	isEnabled     atomic.Bool
	reservedBytes atomic.Int64
	// updateMutex keeps an old reading from replacing a newer one.
	updateMutex sync.Mutex
)

// Enable sets the target now and after each collection, unless the operator has set GOGC. A program that embeds a node does
// not call it.
func Enable() {
	if os.Getenv("GOGC") == "" && !isEnabled.Swap(true) {
		followCollections()
	}
}

func followCollections() {
	updateTarget()
	runtime.AddCleanup(new(*int), func(struct{}) { followCollections() }, struct{}{})
}

func updateTarget() {
	updateMutex.Lock()
	defer updateMutex.Unlock()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(samples[0].Value.Uint64()+samples[2].Value.Uint64(), samples[1].Value.Uint64(), uint64(reservedBytes.Load())))
}

// computeGCPercent keeps the headroom in proportion to the size that a collection scans, which bounds the collector's cost per
// allocated byte. liveBytes includes the stacks.
func computeGCPercent(liveBytes, scannedBytes, reservedBytes uint64) int {
	if liveBytes == 0 {
		return defaultGCPercent
	}
	headroom := min(max(scannedBytes/2, minHeadroom), liveBytes)
	return int(max(100*(headroom+reservedBytes)/liveBytes, 1))
}

// Reservation is memory without pointers that its owner is about to allocate, and to keep. One that begins during the
// handshakes would scatter their survivors over pages that no dealing can then use. The zero value has no bytes. It is not
// safe for concurrent use.
type Reservation struct{ size int64 }

// SetSize replaces the reservation's size in bytes. The owner lowers it as it allocates, and to 0 in the end.
func (r *Reservation) SetSize(size int) {
	growth := int64(size) - r.size
	if growth == 0 {
		return
	}
	r.size = int64(size)
	reservedBytes.Add(growth)
	if growth > 0 && isEnabled.Load() {
		updateTarget()
	}
}
