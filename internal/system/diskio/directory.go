package diskio

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked means that another process has the data directory open.
var ErrLocked = errors.New("locked by another process")

// CreateDirectory is os.MkdirAll that makes each new ancestor durable. The caller syncs
// the entry of path itself with its first file, whoever created path.
func CreateDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := cmp.Or(CreateDirectory(parent), SyncParent(parent)); err != nil {
			return err
		}
	}
	return os.MkdirAll(path, 0o700)
}

// SyncParent skips a parent that is unreadable or on a read-only file system, as
// that of a mount point or of another user's directory can be.
func SyncParent(path string) error {
	err := SyncPath(filepath.Dir(path))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// LockDirectory locks the directory itself, so the lock also covers the creation
// of the database, and a crash leaves no lock file behind.
func LockDirectory(path string) (*os.File, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("%w; stop that node or use another directory", ErrLocked)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// UnlockAndClose unlocks explicitly, because a memory map, or a child process between fork and
// exec, shares the open file and would keep the lock past Close.
func UnlockAndClose(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}
