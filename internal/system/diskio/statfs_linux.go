package diskio

import "golang.org/x/sys/unix"

// getFragmentSize returns the unit of the block counts. Bsize is only the preferred size of a transfer.
func getFragmentSize(stats *unix.Statfs_t) uint64 { return uint64(stats.Frsize) }
