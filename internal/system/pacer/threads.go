package pacer

import (
	"errors"
	"runtime"
)

const (
	// threadsPerChild covers a child's threads, and the one of the node that waits for it.
	threadsPerChild = 8
	// reservedThreadCount is for the node's blocking system calls, in addition to one thread per GOMAXPROCS.
	reservedThreadCount = 16
	// minFreeThreadCount stays free for a node that has already started its reserved threads.
	minFreeThreadCount = 8
	// childrenPerWorker includes one that is exiting, which can take long at idle priority.
	childrenPerWorker = 2
)

var errThreadLimit = errors.New("the limit on processes (ulimit -u or pids.max) allows no more children")

// countReservedThreads returns the threads that children must leave to the node, which the Go runtime ends when it
// cannot start one.
func countReservedThreads() int64 { return int64(runtime.GOMAXPROCS(0) + reservedThreadCount) }

// computeWorkerLimit returns how many workers can have children if no other process shares the limit.
func computeWorkerLimit() int {
	return int(min(MaxWorkers, max(1, (readThreadLimit()-countReservedThreads())/(threadsPerChild*childrenPerWorker))))
}
