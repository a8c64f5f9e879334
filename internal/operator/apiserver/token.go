package apiserver

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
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
// It refuses a file that another user has put into a shared directory.
// The caller must hold the lock on the file's directory.
func ReadOrCreateToken(path string) (string, error) {
	switch err := keyfile.CheckOwner(path); {
	case errors.Is(err, fs.ErrNotExist):
		token := rand.Text()
		return token, keyfile.ReplaceSecretFile(path, []byte(token+"\n"))
	case err != nil:
		return "", err
	}
	return ReadToken(path)
}
