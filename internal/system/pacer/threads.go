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
	// childrenPerWorker includes one that is exiting, which can take long at idle priority.
	childrenPerWorker = 2
	// maxChildrenPerWorker bounds the exiting children after repeated changes of priority.
	maxChildrenPerWorker = 16
)

var errThreadLimit = errors.New("the limit on processes (ulimit -u or pids.max) allows no more children")

// computeChildLimit returns how many children may exist at once. They must leave threads for the node, because the Go
// runtime ends the process when it cannot start one.
func computeChildLimit(workerCount int) int64 {
	reservedCount := int64(runtime.GOMAXPROCS(0) + reservedThreadCount)
	freeCount := countFreeThreads(reservedCount + int64(workerCount)*maxChildrenPerWorker*threadsPerChild)
	return max(0, (freeCount-reservedCount)/threadsPerChild)
}
