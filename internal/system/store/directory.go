package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
)

// ResolvePath returns a clean, absolute path for the file that the kernel finds at path, which need not exist.
// filepath.Abs is unsuitable: it removes ".." lexically, which selects another directory after a symbolic link.
func ResolvePath(path string) (string, error) {
	const parentElement = "/../"
	// The links in the first prefixLength bytes are resolved.
	prefixLength := len("/")
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path, prefixLength = workingDirectory+"/"+path, len(workingDirectory)
	}
	path += "/"
	if index := strings.LastIndex(path, parentElement); index >= 0 {
		prefixLength = max(prefixLength, index+len(parentElement))
	}
	prefix, err := filepath.EvalSymlinks(path[:prefixLength])
	return filepath.Join(prefix, path[prefixLength:]), err
}

// resolveDirectory is ResolvePath, but refuses a directory without a database if the lexical reading of path, which
// a shell's cd uses, has one.
func resolveDirectory(path string) (string, error) {
	resolved, err := ResolvePath(path)
	if err != nil {
		return "", err
	}
	lexical, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	_, lexicalError := os.Lstat(filepath.Join(lexical, FileName))
	if _, err := os.Lstat(filepath.Join(resolved, FileName)); errors.Is(err, fs.ErrNotExist) && lexicalError == nil {
		return "", fmt.Errorf("a symbolic link makes it %q, but %s is in %q; use one of these absolute paths", resolved, FileName, lexical)
	}
	return resolved, nil
}

// prepareSubdirectories creates those of the rounds and transcripts if needed, checks their owners and makes them private.
// It does not sync.
func (s *Store) prepareSubdirectories() error {
	return errors.Join(prepareSubdirectory(s.getRoundPath()), prepareSubdirectory(s.getTranscriptPaths().Directory))
}

func prepareSubdirectory(path string) error {
	const mode = 0o700
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return fmt.Errorf("%s must be a directory: %w", filepath.Base(path), err)
	}
	defer directory.Close()
	if err := checkOwner(directory); err != nil {
		return err
	}
	_ = directory.Chmod(mode) // Fails for another user's mount point. The files in it are private too.
	return nil
}

// removeEpochFiles durably deletes all round files and transcript files, which must not be open.
func (s *Store) removeEpochFiles() error {
	return errors.Join(roundfile.GetPaths(s.getRoundPath()).RemoveAll(), s.getTranscriptPaths().RemoveAll())
}

// lockFile excludes a bbolt tool that writes, and admits the check. It retries, because the lock of a killed node
// lasts as long as its memory map, which can outlive the process.
func lockFile(file *os.File) error {
	const retryInterval = 10 * time.Millisecond
	for range fileLockTimeout / retryInterval {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		time.Sleep(retryInterval)
	}
	return fmt.Errorf("%s is %w", FileName, ErrLocked)
}

// checkOwner refuses an entry of the data directory, or a link in its place, that any user can have put there. Its owner
// could read the shares whatever its mode, and choose its content.
func checkOwner(file *os.File) error {
	directory, directoryError := os.Stat(filepath.Dir(file.Name()))
	entry, entryError := os.Lstat(file.Name())
	opened, err := file.Stat()
	if err := errors.Join(directoryError, entryError, err); err != nil || directory.Mode()&0o002 == 0 {
		return err
	}
	for _, info := range []fs.FileInfo{entry, opened} {
		if owner := getOwner(info); !slices.Contains([]int{0, os.Geteuid(), getOwner(directory)}, owner) {
			return fmt.Errorf("all users can write to it, and %s belongs to user %d, expected %d; if you trust that file, run `chown` on it",
				filepath.Base(file.Name()), owner, os.Geteuid())
		}
	}
	return nil
}

func getOwner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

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
		return !slices.Contains([]string{FileName, RoundDirectoryName, TranscriptDirectoryName, TokenFileName, TakeoverFileName, spareFileName,
			backupRequestName, backupCopyName, "lost+found"}, entry.Name())
	})
}
