package keyfile

import (
	"fmt"
	"io"
	"os"
	"strings"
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
	if mode := info.Mode(); mode.IsRegular() && mode&otherUsersAccess != 0 {
		return nil, fmt.Errorf("%q has mode %04o, so every user on this machine has access to the secret; run: chmod o-rwx %s",
			path, mode.Perm(), QuoteShellArgument(path))
	}
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

// QuoteShellArgument returns path as one operand of a POSIX shell command.
func QuoteShellArgument(path string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
