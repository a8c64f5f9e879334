package store

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func readDatabaseFile(t testing.TB, directory string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, FileName))
	require.NoError(t, err)
	return content
}

// requireRefusal checks that Open fails with expectedText and leaves the file unchanged.
func requireRefusal(t *testing.T, directory string, id chain.ValidatorID, chainID, expectedText string) {
	t.Helper()
	before := readDatabaseFile(t, directory)
	if _, err := Open(t.Context(), slog.Default(), directory, id, chainID); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("Open returned %v, expected an error containing %q", err, expectedText)
	}
	if !bytes.Equal(before, readDatabaseFile(t, directory)) {
		t.Fatal("a refused Open changed the database file")
	}
}

func TestOpenCreatesPrivateDirectoryAndFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "data")
	openStore(t, directory)
	for path, expected := range map[string]fs.FileMode{directory: 0o700, filepath.Join(directory, FileName): 0o600} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Mode().Perm() != expected {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode().Perm(), expected)
		}
	}
}

// Creation turns syncing off, and no other test would notice if it stayed off: SIGKILL keeps the page cache.
func TestOpenEnablesSyncing(t *testing.T) {
	if database := openStore(t, t.TempDir()).database; database.NoSync || database.NoGrowSync {
		t.Errorf("NoSync is %t and NoGrowSync is %t, expected false", database.NoSync, database.NoGrowSync)
	}
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	if _, err := Open(t.Context(), slog.Default(), directory, testID, testChainID); !errors.Is(err, ErrLocked) {
		t.Fatalf("second Open returned %v, expected ErrLocked", err)
	}
	require.NoError(t, store.Close())
	openStore(t, directory)
}

func TestOpenRefusesOtherValidatorOrChain(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openStore(t, directory).Close())
	requireRefusal(t, directory, chain.ValidatorID{9}, testChainID, testID.String())
	requireRefusal(t, directory, testID, "other", `chain_id "tuvara-test"`)
	openStore(t, directory)
}

func TestOpenRefusesNewerFormatBeforeReportingCorruption(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	require.NoError(t, store.database.Update(func(transaction *bbolt.Tx) error {
		record := Record{metadataBucket, []byte(formatVersionKey), []byte("4")}
		return transaction.Bucket([]byte(metadataBucket)).Put(record.Key, encodeValue(record))
	}))
	require.NoError(t, store.Close())
	requireRefusal(t, directory, testID, testChainID, "format version 4")
}

func TestOpenRefusesPathThatIsNotADirectory(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	for _, path := range []string{"", file, filepath.Join(file, "data")} {
		if _, err := Open(t.Context(), slog.Default(), path, testID, testChainID); err == nil {
			t.Errorf("Open(%q) succeeded, expected an error", path)
		}
	}
}

func TestOpenRecoversFromCrashDuringCreation(t *testing.T) {
	for _, size := range []int{0, 100, 2 * pageSize, 4 * pageSize} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, FileName+temporarySuffix), readFixture(t)[:size], 0o600))
		require.NoError(t, openStore(t, directory).Write(Record{testBucket, []byte("key"), []byte("value")}))
		if entries, err := os.ReadDir(directory); err != nil || len(entries) != 3 {
			t.Errorf("directory has %v, %v; expected only %s, %s and %s", entries, err, FileName, RoundDirectoryName, TranscriptDirectoryName)
		}
	}
}

func TestOpenRestrictsExistingModes(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, FileName)
	writeDatabaseFile(t, directory, readFixture(t))
	require.NoError(t, errors.Join(os.Chmod(directory, 0o777), os.Chmod(path, 0o644)))
	openStore(t, directory)
	for path, expected := range map[string]os.FileMode{directory: 0o750, path: 0o600} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != expected {
			t.Errorf("Stat(%s) = %v, %v; expected mode %v", path, info, err, expected)
		}
	}
}

func TestOpenKeepsModeOfSharedDirectory(t *testing.T) {
	directory, expected := t.TempDir(), os.ModeDir|os.ModeSticky|0o777
	require.NoError(t, os.Chmod(directory, expected))
	openStore(t, directory)
	if info, err := os.Stat(directory); err != nil || info.Mode() != expected {
		t.Errorf("Stat(%s) = %v, %v; expected mode %v", directory, info, err, expected)
	}
}

func TestOpenKeepsModeOfDirectoryWithOtherFiles(t *testing.T) {
	directory, expected := t.TempDir(), os.ModeDir|0o775
	require.NoError(t, errors.Join(os.Chmod(directory, expected), os.Mkdir(filepath.Join(directory, "other-service"), 0o700)))
	openStore(t, directory)
	if info, err := os.Stat(directory); err != nil || info.Mode() != expected {
		t.Errorf("Stat(%s) = %v, %v; expected mode %v", directory, info, err, expected)
	}
}

func TestOpenRestrictsDirectoryOfASpare(t *testing.T) {
	directory, expected := t.TempDir(), os.ModeDir|0o750
	require.NoError(t, os.Chmod(directory, 0o777))
	for _, name := range []string{"spare", "confirm-takeover"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	openStore(t, directory)
	if info, err := os.Stat(directory); err != nil || info.Mode() != expected {
		t.Errorf("Stat(%s) = %v, %v; expected mode %v", directory, info, err, expected)
	}
}

func TestRelativeDirectoryIsResolvedAsByTheKernel(t *testing.T) {
	root := t.TempDir()
	release, link := filepath.Join(root, "releases", "v1"), filepath.Join(root, "current")
	physical, lexical := filepath.Join(root, "releases", "data"), filepath.Join(root, "data")
	require.NoError(t, errors.Join(os.MkdirAll(release, 0o700), os.Mkdir(physical, 0o700), os.Symlink(release, link)))
	writeDatabaseFile(t, physical, readFixture(t))
	t.Chdir(link)
	for _, path := range []string{"../data", link + "/../data"} {
		store := openStore(t, path)
		requireFixtureContent(t, store)
		require.NoError(t, store.Close())
	}
	require.NoError(t, os.Rename(physical, lexical))
	if _, err := Open(t.Context(), slog.Default(), "../data", testID, testChainID); err == nil || !strings.Contains(err.Error(), lexical) {
		t.Errorf("Open returned %v, expected an error that names %s", err, lexical)
	}
}

func TestOpenRefusesOtherUsersFileInSharedDirectory(t *testing.T) {
	require.E2E(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root, to create a file of another user")
	}
	const otherUserID = 65534
	directory, private := t.TempDir(), t.TempDir()
	path := filepath.Join(directory, FileName)
	writeDatabaseFile(t, directory, readFixture(t))
	require.NoError(t, errors.Join(os.Chmod(directory, os.ModeSticky|0o777), os.Lchown(path, otherUserID, 0)))
	requireRefusal(t, directory, testID, testChainID, "belongs to user 65534")

	writeDatabaseFile(t, private, readFixture(t))
	require.NoError(t, errors.Join(os.Remove(path), os.Symlink(filepath.Join(private, FileName), path), os.Lchown(path, otherUserID, 0)))
	requireRefusal(t, directory, testID, testChainID, "belongs to user 65534")
}
