package diskio

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

const privateMode = 0o600

// OpenPrivate opens a file that only its owner may read, and refuses a symbolic link.
func OpenPrivate(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_NOFOLLOW, privateMode)
	if err == nil {
		DisableAccessTime(file)
	}
	return file, err
}

// RecoverFile makes file private, makes its reads return what is on the device, and returns its size. The cache may hold
// unsynced pages of a process that was killed, and after a failed write Linux keeps the page there as if it were written.
func RecoverFile(file *os.File) (size int64, _ error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if info.Mode().Perm() != privateMode {
		_ = file.Chmod(privateMode) // Fails for another user's file, which the mode of its directory still protects.
	}
	return info.Size(), cmp.Or(SyncData(file), DropCachedPages(file))
}

// EpochFiles names the files of a directory that has one per epoch.
type EpochFiles struct{ Directory, Suffix string }

// GetPath returns the path of an epoch's file.
func (f EpochFiles) GetPath(epoch uint64) string {
	return filepath.Join(f.Directory, strconv.FormatUint(epoch, 10)+f.Suffix)
}

// ListEpochs ignores files with other names.
func (f EpochFiles) ListEpochs() (epochs []uint64, _ error) {
	entries, err := os.ReadDir(f.Directory)
	for _, entry := range entries {
		epoch, err := strconv.ParseUint(strings.TrimSuffix(entry.Name(), f.Suffix), 10, 64)
		if err == nil && entry.Name() == filepath.Base(f.GetPath(epoch)) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs, err
}

// RemoveAll durably deletes the files of all epochs, which must not be in use.
func (f EpochFiles) RemoveAll() error {
	epochs, err := f.ListEpochs()
	for _, epoch := range epochs {
		err = errors.Join(err, os.Remove(f.GetPath(epoch)))
	}
	if len(epochs) == 0 {
		return err
	}
	return errors.Join(err, SyncPath(f.Directory))
}
