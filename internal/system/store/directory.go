package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// createDirectory is os.MkdirAll that makes each new ancestor durable. The entry
// of path itself is synced with the new database, whoever created path.
func createDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := cmp.Or(createDirectory(parent), syncParent(parent)); err != nil {
			return err
		}
	}
	return os.MkdirAll(path, 0o700)
}

// syncParent skips a parent that is unreadable or on a read-only file system, as
// that of a mount point or of another user's directory can be.
func syncParent(path string) error {
	err := syncPath(filepath.Dir(path))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// lockDirectory locks the directory itself, so the lock also covers the creation
// of the database, and a crash leaves no lock file behind.
func lockDirectory(path string) (*os.File, error) {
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

// unlockDirectory unlocks explicitly, because a child process between fork and
// exec shares the descriptor and would keep the lock past Close.
func unlockDirectory(directory *os.File) error {
	return errors.Join(syscall.Flock(int(directory.Fd()), syscall.LOCK_UN), directory.Close())
}

// restrictMode makes the database private to its owner. A directory's group keeps its right to read, which it may need
// for the API token. A mount point that belongs to another user keeps its mode, and so does a shared directory; the
// database in them is still restricted.
func restrictMode(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	denied := fs.FileMode(0o077)
	if info.IsDir() {
		denied = 0o027
	}
	if info.Mode()&denied == 0 || (info.IsDir() && isSharedDirectory(path, info.Mode())) {
		return nil
	}
	if err := os.Chmod(path, info.Mode()&^denied); err != nil && !info.IsDir() && info.Mode()&0o007 != 0 {
		return fmt.Errorf("%s has mode %#o and holds secret shares: %w; run `chmod 600` on it as its owner", FileName, info.Mode().Perm(), err)
	}
	return nil
}

// isSharedDirectory reports whether other programs may need the directory: it has the sticky bit, or holds their files.
func isSharedDirectory(path string, mode fs.FileMode) bool {
	entries, err := os.ReadDir(path)
	return err != nil || mode&fs.ModeSticky != 0 || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return !slices.Contains([]string{FileName, TokenFileName, "lost+found"}, entry.Name())
	})
}
