package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCachedPages removes the file's clean pages from the page cache.
func dropCachedPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
