package apiserver

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
)

const maxTokenFileSize = 1024

// ReadToken returns the bearer token in the file at path, without surrounding white space.
func ReadToken(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxTokenFileSize+1))
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(data))
	if token == "" || len(data) > maxTokenFileSize || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("token file %q must hold 1 to %d printable ASCII characters without spaces", path, maxTokenFileSize)
	}
	return token, nil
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
