package diskio

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// DropCachedPages removes the file's clean pages from the page cache.
func DropCachedPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// DisableAccessTime keeps a read of cached pages from waiting for the file system's journal, which an update of the
// access time needs. It fails, and changes nothing, unless the node owns the file.
func DisableAccessTime(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_NOATIME) }

// SyncData is [os.File.Sync] without the file's times, so an overwrite does not wait for the file system's journal.
func SyncData(file *os.File) error {
	for {
		if err := unix.Fdatasync(int(file.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// DisableReadahead makes reads of file cache single pages. Readahead, like a large write, fills the cache in units of up
// to megabytes, and each later write of one page costs the CPU time and the accounted bytes of its whole unit.
func DisableReadahead(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }

// disableCaching selects direct I/O until restore, if the file system has it.
func disableCaching(file *os.File) (restore func()) {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_DIRECT)
	}
	if err != nil {
		return func() {}
	}
	return func() { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags) } // The descriptor had these flags.
}

// UnmapPages removes the pages of a shared file mapping from the resident set. They stay in the page cache, and the mapping stays valid.
func UnmapPages(address uintptr, size int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_DONTNEED) // A failure leaves the pages resident.
}
