package diskio

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadFreeBytes returns the space that an unprivileged process can use in directory.
func ReadFreeBytes(directory string) (uint64, error) {
	var stats unix.Statfs_t
	if err := unix.Statfs(directory, &stats); err != nil {
		return 0, fmt.Errorf("statfs %q: %w", directory, err)
	}
	return stats.Bavail * getFragmentSize(&stats), nil
}
