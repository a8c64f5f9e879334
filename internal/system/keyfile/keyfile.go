// Package keyfile stores a validator's root seed and derives its three secrets: the Ed25519 identity, the share
// encryption secret and the dealing seed.
//
// Invariants: a key file is created with mode 0600, is synced before Generate returns and is never overwritten; no
// error or formatted value contains a secret.
package keyfile

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	formatVersion = 1
	fileMode      = 0o600
	maxFileSize   = 4096
	byteOrderMark = "\uFEFF"
)

// fileContent is the JSON form of a key file. ID is redundant: it detects a corrupted seed.
type fileContent struct {
	Version uint16 `json:"version"`
	ID      string `json:"id"`
	Seed    string `json:"seed"`
}

// Generate writes a new random key to path. If path exists, the error wraps fs.ErrExist.
func Generate(path string) (*Key, error) {
	var seed [32]byte
	rand.Read(seed[:])
	key := FromSeed(seed)
	data, err := json.MarshalIndent(
		fileContent{Version: formatVersion, ID: key.ID().String(), Seed: hex.EncodeToString(seed[:])}, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode key file %q: %w", path, err)
	}
	err = createSyncedFile(path, append(data, '\n'))
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("key file %q: %w; a key is never overwritten, so choose another path", path, fs.ErrExist)
	}
	if err != nil {
		return nil, fmt.Errorf("write key file: %w", err)
	}
	return key, nil
}

// Load reads the key file at path with [ReadSecretFile].
func Load(path string) (*Key, error) {
	data, err := ReadSecretFile(path, maxFileSize+1)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	key, err := parseKey(data)
	if err != nil {
		return nil, fmt.Errorf("key file %q: %w", path, err)
	}
	return key, nil
}

// parseKey does not wrap errors of the JSON and hexadecimal decoders, because they quote their input.
func parseKey(data []byte) (*Key, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("size exceeds %d bytes", maxFileSize)
	}
	var content fileContent
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	err := json.Unmarshal(data, &content)
	// A newer format may change the other fields' types, so the version is reported first.
	if content.Version > formatVersion {
		return nil, fmt.Errorf("version %d is newer than the supported version %d; upgrade tuvara",
			content.Version, formatVersion)
	}
	var typeError *json.UnmarshalTypeError
	if errors.As(err, &typeError) && typeError.Field != "" {
		return nil, fmt.Errorf("%s is not a valid %s", typeError.Field, typeError.Type)
	}
	if err != nil {
		return nil, describeSyntaxError(data, err)
	}
	if content.Version != formatVersion {
		return nil, fmt.Errorf("version is missing or 0, expected %d", formatVersion)
	}
	seed, err := hex.DecodeString(content.Seed)
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("seed (%d characters) is not 64 hexadecimal digits", len(content.Seed))
	}
	key := FromSeed([32]byte(seed))
	if !strings.EqualFold(content.ID, key.ID().String()) {
		return nil, errors.New("id does not match seed, so the file is corrupt; restore it from a backup")
	}
	return key, nil
}

// describeSyntaxError never advises a new key, because the file may still hold the only copy of the validator's seed.
func describeSyntaxError(data []byte, err error) error {
	problem := "content is not a JSON object"
	var syntaxError *json.SyntaxError
	if errors.As(err, &syntaxError) {
		problem += fmt.Sprintf(": syntax error in line %d", 1+bytes.Count(data[:max(0, syntaxError.Offset-1)], []byte("\n")))
	}
	return fmt.Errorf("%s; correct the file or restore it from a backup, because a new key would be another validator", problem)
}

// createSyncedFile creates path exclusively and syncs it and its directory. It removes an incomplete file.
func createSyncedFile(path string, data []byte) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close(), directory.Sync()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
