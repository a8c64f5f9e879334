package require

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// MatchesVectors stops the test unless the file at path holds the indented JSON of vectors. It never rewrites that file, which
// freezes a released protocol version. To add a case, copy the file that the failure names.
func MatchesVectors(t *testing.T, path string, vectors any) {
	t.Helper()
	actual, err := json.MarshalIndent(vectors, "", "  ")
	NoError(t, err)
	expected, readError := os.ReadFile(path)
	if readError == nil && bytes.Equal(actual, bytes.TrimSpace(bytes.ReplaceAll(expected, []byte("\r"), nil))) {
		return
	}
	file, err := os.CreateTemp("", "*-"+filepath.Base(path))
	NoError(t, err)
	NoError(t, file.Close())
	NoError(t, os.WriteFile(file.Name(), append(actual, '\n'), 0o600))
	t.Fatalf("the output in %s differs from %s (read error: %v); a released protocol version must keep its bytes", file.Name(), path, readError)
}
