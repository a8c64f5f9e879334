package apiserver

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

const (
	maxTokenFileSize = 1024
	// 16 hex digits have 64 bits, and fewer than 5 distinct ones with a probability below 1e-6.
	minTokenLength        = 16
	minDistinctCharacters = 5
)

// ReadToken returns the bearer token in the file at path, without a byte order mark and surrounding white space.
// It refuses a file that other users can access, and a token that is too short or too repetitive to be random.
func ReadToken(path string) (string, error) {
	data, err := keyfile.ReadSecretFile(path, maxTokenFileSize+1)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff"))
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values([]byte(token)))))
	var problem string
	switch {
	case len(data) > maxTokenFileSize:
		problem = fmt.Sprintf("exceeds the limit of %d bytes", maxTokenFileSize)
	case strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }):
		problem = "must hold one line of printable ASCII characters without spaces"
	case len(token) < minTokenLength || distinctCount < minDistinctCharacters:
		problem = fmt.Sprintf("holds a guessable token, expected at least %d characters of which %d differ", minTokenLength, minDistinctCharacters)
	default:
		return token, nil
	}
	return "", fmt.Errorf("token file %q %s; run: openssl rand -hex 16 > %s", path, problem, keyfile.QuoteShellArgument(path))
}

// ReadOrCreateToken is ReadToken, but first writes a random token with mode 0600 if the file does not exist.
// The caller must hold the lock on the file's directory.
func ReadOrCreateToken(path string) (string, error) {
	token, err := ReadToken(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	// The rename after the sync ensures that a crash leaves a whole token file or none.
	temporaryPath := path + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return "", err
	}
	token = rand.Text()
	_, err = fmt.Fprintln(file, token)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", err
	}
	return token, os.Rename(temporaryPath, path)
}
