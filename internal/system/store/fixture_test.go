package store

import (
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// buildFixtureContent returns the records of testdata/format-1.db.gz: an inline
// bucket, a bucket with a branch page, and values with overflow pages. The file
// also has free pages with older values, and both of its meta pages lead to these
// records. Never regenerate it: every later release must open this file.
func buildFixtureContent() map[Bucket]map[string]string {
	content := map[Bucket]map[string]string{
		"inline":   {"empty": "", "short": "value"},
		"overflow": {"first": strings.Repeat("1", 9000), "second": strings.Repeat("2", 5000)},
		testBucket: {},
	}
	for index := range 80 {
		content[testBucket][fmt.Sprintf("key-%03d", index)] = strings.Repeat(fmt.Sprintf("%03d,", index), 20)
	}
	return content
}

func readFixture(t testing.TB) []byte {
	t.Helper()
	file, err := os.Open(filepath.Join("testdata", "format-1.db.gz"))
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return content
}

func writeDatabaseFile(t testing.TB, directory string, content []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(directory, FileName), content, 0o600))
}

func requireFixtureContent(t testing.TB, store *Store) {
	t.Helper()
	for bucket, expected := range buildFixtureContent() {
		if actual := readBucket(t, store, bucket, ""); !maps.Equal(actual, expected) {
			t.Fatalf("bucket %q has %d records that differ from the %d of the fixture", bucket, len(actual), len(expected))
		}
	}
}

func TestFormat1FixtureOpensAndAcceptsWrites(t *testing.T) {
	directory := t.TempDir()
	writeDatabaseFile(t, directory, readFixture(t))
	store := openStore(t, directory)
	requireFixtureContent(t, store)
	if version := readBucket(t, store, metadataBucket, "")[formatVersionKey]; version != "3" {
		t.Errorf("format version is %q, expected 3", version)
	}
	require.NoError(t, store.Write(Record{"new", []byte("key"), make([]byte, 20_000)}))
	require.NoError(t, store.Close())
	requireFixtureContent(t, openStore(t, directory))
}
