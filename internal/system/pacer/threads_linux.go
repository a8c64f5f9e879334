package pacer

import (
	"fmt"
	"math"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/cgroup"
)

func readUserLimit() int64 {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &limit) // Fails only for invalid arguments.
	return int64(min(limit.Cur, math.MaxInt64))
}

func readThreadLimit() int64 { return min(readUserLimit(), cgroup.System.ReadLimit("pids.max")) }

// hasFreeThreads reports whether this process and its children may start count more threads.
func hasFreeThreads(count int64) bool {
	userLimit := readUserLimit()
	// Counting the user's threads reads a file of every process, so the machine's total is tried first.
	return cgroup.System.CountFreeTasks() >= count && (userLimit-countMachineThreads() >= count || userLimit-countUserThreads() >= count)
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
