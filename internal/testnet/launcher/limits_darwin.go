package launcher

import "golang.org/x/sys/unix"

func readAvailableResources() resources {
	available := resources{
		descriptorCount: readResourceLimit(unix.RLIMIT_NOFILE),
		memoryBytes:     unlimited,
		processCount:    readResourceLimit(unix.RLIMIT_NPROC),
		threadCount:     unlimited,
	}
	if size, err := unix.SysctlUint64("hw.memsize"); err == nil {
		available.memoryBytes = int64(size)
	}
	return available
}
