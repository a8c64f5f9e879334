package launcher

import (
	"os"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/cgroup"
)

var (
	leadingNumberPattern   = regexp.MustCompile(`^(\d+)`)
	availableMemoryPattern = regexp.MustCompile(`MemAvailable:\s+(\d+) kB`)
	threadCountPattern     = regexp.MustCompile(`/(\d+)`)
)

func readAvailableResources() resources {
	available := resources{
		descriptorCount: readResourceLimit(unix.RLIMIT_NOFILE),
		memoryBytes:     min(cgroup.System.ReadLimit("memory.max"), cgroup.System.ReadLimit("memory.limit_in_bytes")),
		// Every process limit of Linux counts threads.
		processCount: unlimited,
		threadCount:  min(readResourceLimit(unix.RLIMIT_NPROC), cgroup.System.ReadLimit("pids.max")),
	}
	if kibibytes, ok := readNumber("/proc/meminfo", availableMemoryPattern); ok {
		available.memoryBytes = min(available.memoryBytes, kibibytes<<10)
	}
	usedThreadCount, _ := readNumber("/proc/loadavg", threadCountPattern)
	for _, path := range []string{"/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"} {
		if limit, ok := readNumber(path, leadingNumberPattern); ok {
			available.threadCount = min(available.threadCount, limit-usedThreadCount)
		}
	}
	return available
}

// readNumber returns the number that the first group of pattern matches in the file at path.
func readNumber(path string, pattern *regexp.Regexp) (int64, bool) {
	content, _ := os.ReadFile(path)
	match := pattern.FindSubmatch(content)
	if match == nil {
		return 0, false
	}
	number, err := strconv.ParseInt(string(match[1]), 10, 64)
	return number, err == nil
}
