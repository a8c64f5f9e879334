package keyfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// otherUsersAccess holds the read and write bits of users outside the file's owner and group. Group access is allowed,
// because Kubernetes and systemd mount secrets that way.
const otherUsersAccess = 0o006

// ReadSecretFile returns the first maxBytes bytes of the file at path. It refuses a file that every user can read or
// write, with an error that gives the command to repair it.
func ReadSecretFile(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The mode comes from the descriptor, so it belongs to the bytes that are read even if path is replaced.
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode(); (mode.IsRegular() || mode.Type() == fs.ModeNamedPipe) && mode&otherUsersAccess != 0 {
		return nil, fmt.Errorf("%q has mode %04o, so every user on this machine has access to the secret; run: chmod o-rwx %s",
			path, mode.Perm(), QuoteShellArgument(path))
	}
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

// CheckOwner refuses a directory entry unless it belongs to this process's user, to root or to the directory's owner.
// In a directory with the sticky bit, only those can replace it afterwards.
func CheckOwner(path string) error {
	entry, err := os.Lstat(path)
	if err != nil {
		return err
	}
	directory, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if owner := getOwner(entry); owner != os.Geteuid() && owner != 0 && owner != getOwner(directory) {
		return fmt.Errorf("%q belongs to user %d, expected user %d; remove it unless that user is trusted, or else change its owner", path, owner, os.Geteuid())
	}
	return nil
}

func getOwner(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// ReplaceSecretFile writes data durably, with mode 0600. A crash leaves the whole new file or the previous state.
func ReplaceSecretFile(path string, data []byte) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	temporaryPath := path + ".tmp"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createSyncedFile(temporaryPath, data); err != nil {
		return err
	}
	return errors.Join(os.Rename(temporaryPath, path), directory.Sync())
}

// QuoteShellArgument returns path as one operand of a POSIX shell command.
func QuoteShellArgument(path string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
