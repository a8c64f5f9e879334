package pacer

import (
	"fmt"
	"math"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/cgroup"
)

// countFreeThreads returns how many more threads, up to requiredCount, this process and its children may start.
func countFreeThreads(requiredCount int64) int64 {
	freeCount := min(requiredCount, cgroup.System.CountFreeTasks())
	var userLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NPROC, &userLimit); err != nil {
		return freeCount
	}
	limit := int64(min(userLimit.Cur, math.MaxInt64))
	// Counting the user's threads reads a file of every process, so the machine's total is tried first.
	if limit-countMachineThreads() >= freeCount {
		return freeCount
	}
	return min(freeCount, limit-countUserThreads())
}

// countMachineThreads returns math.MaxInt32 if the file is hidden, as under systemd's ProcSubset=pid.
func countMachineThreads() int64 {
	content, _ := os.ReadFile("/proc/loadavg")
	var ignored float64
	count := int64(math.MaxInt32)
	_, _ = fmt.Sscanf(string(content), "%f %f %f %f/%d", &ignored, &ignored, &ignored, &ignored, &count)
	return count
}

// countUserThreads omits the processes that are hidden or exit meanwhile.
func countUserThreads() (count int64) {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if status, err := process.NewStatus(); err == nil && status.UIDs[0] == uint64(os.Getuid()) {
			stat, _ := process.Stat()
			count += int64(stat.NumThreads)
		}
	}
	return count
}
