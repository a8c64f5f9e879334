package keyfile

import (
	"os"
	"path/filepath"
)

// getMarkerPath names the marker beside a key file that no node has used. It holds the ID, so it applies to no other key at
// that path. It is hidden, so that a pattern for key files neither selects nor copies it.
func getMarkerPath(path string) string {
	directory, name := filepath.Split(path)
	return directory + "." + name + ".unused"
}

// markUnused ignores errors, because a key without the marker is valid.
func markUnused(path string, key *Key) {
	_ = os.Remove(getMarkerPath(path))
	_ = createSyncedFile(getMarkerPath(path), []byte(key.ID().String()))
}

// ClaimFirstUse durably deletes the marker that [Generate] wrote for key at path, and so returns true at most once.
// It returns false for a copy of the key file, and in a read-only directory.
func ClaimFirstUse(path string, key *Key) bool {
	content, err := ReadSecretFile(getMarkerPath(path), maxFileSize)
	if err != nil || string(content) != key.ID().String() {
		return false
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return false
	}
	defer directory.Close()
	return os.Remove(getMarkerPath(path)) == nil && directory.Sync() == nil
}
