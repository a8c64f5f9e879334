//go:build !linux

package diskio

import "golang.org/x/sys/unix"

// getFragmentSize returns the unit of the block counts.
func getFragmentSize(stats *unix.Statfs_t) uint64 { return uint64(stats.Bsize) }
