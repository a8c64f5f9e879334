package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCachedPages removes the file's clean pages from the page cache.
func dropCachedPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// disableAccessTime keeps a read of cached pages from waiting for the file system's journal, which an update of the
// access time needs. It fails, and changes nothing, unless the node owns the file.
func disableAccessTime(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_NOATIME) }
