package pacer

import (
	"fmt"
	"math"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/cgroup"
)

// isExemptFromUserLimit reports whether the kernel ignores RLIMIT_NPROC for this process. It does for root and for two
// capabilities, but only in the initial user namespace.
func isExemptFromUserLimit() bool {
	const initialUserNamespaceInode, exemptingCapabilities = 0xEFFFFFFD, 1<<unix.CAP_SYS_RESOURCE | 1<<unix.CAP_SYS_ADMIN
	var namespace unix.Stat_t
	if unix.Stat("/proc/self/ns/user", &namespace) == nil && namespace.Ino != initialUserNamespaceInode {
		return false
	}
	var capabilities [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]) // A failure leaves none set.
	return os.Getuid() == 0 || capabilities[0].Effective&exemptingCapabilities != 0
}

func readUserLimit() int64 {
	if isExemptFromUserLimit() {
		return math.MaxInt64
	}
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
