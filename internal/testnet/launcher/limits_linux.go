package launcher

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

var (
	leadingNumberPattern   = regexp.MustCompile(`^(\d+)`)
	availableMemoryPattern = regexp.MustCompile(`MemAvailable:\s+(\d+) kB`)
	threadCountPattern     = regexp.MustCompile(`/(\d+)`)
)

func readAvailableResources() resources {
	available := resources{
		descriptorCount: readResourceLimit(unix.RLIMIT_NOFILE),
		memoryBytes:     min(readCgroupLimit("memory.max"), readCgroupLimit("memory.limit_in_bytes")),
		// Every process limit of Linux counts threads.
		processCount: unlimited,
		threadCount:  min(readResourceLimit(unix.RLIMIT_NPROC), readCgroupLimit("pids.max")),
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

// readCgroupLimit returns the lowest value of fileName in this process's cgroups (v1 or v2) and their ancestors.
func readCgroupLimit(fileName string) int64 {
	lowest := int64(unlimited)
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // hierarchy ID, controller, path
		if len(fields) != 3 {
			continue
		}
		root := filepath.Join("/sys/fs/cgroup", fields[1])
		for directory := filepath.Join(root, fields[2]); strings.HasPrefix(directory, root); directory = filepath.Dir(directory) {
			if limit, ok := readNumber(filepath.Join(directory, fileName), leadingNumberPattern); ok {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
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
