package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store/storetest"
)

// checkDamagedFile requires that Open either returns ErrCorrupt and leaves the
// file unchanged, or serves exactly the fixture's records, also after a write.
func checkDamagedFile(t testing.TB, directory string, damaged []byte) (refused bool) {
	t.Helper()
	writeDatabaseFile(t, directory, damaged)
	store, err := Open(t.Context(), slog.Default(), directory, testID, testChainID)
	if err != nil {
		if !errors.Is(err, ErrCorrupt) || !bytes.Equal(damaged, readDatabaseFile(t, directory)) {
			t.Fatalf("Open returned %v, expected ErrCorrupt and an unchanged file", err)
		}
		return true
	}
	defer store.Close()
	require.NoError(t, store.Write(Record{"new", []byte("key"), make([]byte, 20_000)}))
	requireFixtureContent(t, store)
	return false
}

func TestTruncatedFileIsRefused(t *testing.T) {
	fixture, directory := readFixture(t), t.TempDir()
	for size := 0; size < len(fixture); size += pageSize / 2 {
		if !checkDamagedFile(t, directory, fixture[:size]) {
			t.Errorf("Open accepted a file truncated to %d of %d bytes", size, len(fixture))
		}
	}
}

func TestOverwrittenPageNeverChangesContent(t *testing.T) {
	require.E2E(t)
	fixture, directory := readFixture(t), t.TempDir()
	pages := slices.Collect(slices.Chunk(fixture, pageSize))
	replacements := append(slices.Clone(pages[metaPageCount:]), make([]byte, pageSize), bytes.Repeat([]byte{0xff}, pageSize))
	refusedCount := 0
	for index := range pages {
		for _, replacement := range replacements {
			// The page ID stays, so an older version of the same leaf is structurally valid.
			damaged := bytes.Clone(fixture)
			copy(damaged[index*pageSize+8:], replacement[8:])
			if checkDamagedFile(t, directory, damaged) {
				refusedCount++
			}
		}
	}
	if refusedCount == 0 {
		t.Error("no damaged file was refused")
	}
}

func TestCyclicPageTreeIsRefused(t *testing.T) {
	directory, refusedCount := t.TempDir(), 0
	for _, damaged := range storetest.ListCyclicVariants(readFixture(t)) {
		if checkDamagedFile(t, directory, damaged) {
			refusedCount++
		}
	}
	if refusedCount == 0 {
		t.Error("no cyclic file was refused")
	}
}

func TestFileWithoutValidMetaPageIsRefused(t *testing.T) {
	damaged := readFixture(t)
	clear(damaged[:metaPageCount*pageSize])
	if !checkDamagedFile(t, t.TempDir(), damaged) {
		t.Error("Open accepted a file with zeroed meta pages")
	}
}

func FuzzOpenDamagedFile(f *testing.F) {
	require.E2E(f)
	fixture := readFixture(f)
	for page := range len(fixture) / pageSize {
		// The fields of the page header and of the first entry.
		for _, offset := range []uint16{0, 8, 10, 12, 16, 20, 24, 28} {
			f.Add(uint8(page), offset, []byte{1})
		}
	}
	f.Fuzz(func(t *testing.T, page uint8, offset uint16, mask []byte) {
		damaged := bytes.Clone(fixture)
		for index, bits := range mask {
			damaged[(int(page)*pageSize+int(offset)+index)%len(damaged)] ^= bits
		}
		checkDamagedFile(t, t.TempDir(), damaged)
	})
}

func TestDamageWhileOpenIsAnError(t *testing.T) {
	fixture := readFixture(t)
	for name, damaged := range map[string][]byte{
		"changed value":        bytes.ReplaceAll(fixture, []byte("007,"), []byte("008,")),
		"zeroed pages":         append(bytes.Clone(fixture[:metaPageCount*pageSize]), make([]byte, len(fixture))...),
		"truncated":            fixture[:metaPageCount*pageSize],
		"truncated to nothing": nil,
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeDatabaseFile(t, directory, fixture)
			store := openStore(t, directory)
			writeDatabaseFile(t, directory, damaged)
			if value, err := store.Get(testBucket, []byte("key-007")); !errors.Is(err, ErrCorrupt) {
				t.Errorf("Get = %q, %v; expected ErrCorrupt", value, err)
			}
			if err := store.Write(Record{testBucket, []byte("key"), []byte("value")}); !errors.Is(err, ErrCorrupt) {
				t.Errorf("Write returned %v, expected ErrCorrupt", err)
			}
			_ = store.Close() // May report the corruption again, but must release the directory.
			require.NoError(t, os.Remove(filepath.Join(directory, FileName)))
			openStore(t, directory)
		})
	}
}

func TestCrashFromResourceLimitIsNoCorruption(t *testing.T) {
	for output, isCorrupt := range map[string]bool{
		"runtime/cgo: pthread_create failed: Resource temporarily unavailable\nSIGABRT: abort": false,
		"runtime: failed to create new OS thread (have 5 already; errno=11)":                   false,
		"fatal error: runtime: cannot allocate memory":                                         false,
		"fatal error: runtime: out of memory":                                                  false,
		"fatal error: out of memory allocating heap arena map":                                 false,
		"SIGQUIT: quit": false,
		"unexpected fault address 0x7f0000000000":      true,
		"panic: the page tree is larger than the file": true,
		"WARNING: DATA RACE\nfatal error: checkptr":    true,
	} {
		if err := classifyCrash(output).getError(); err == nil || errors.Is(err, ErrCorrupt) != isCorrupt {
			t.Errorf("error after %q is %v, expected ErrCorrupt: %t", output, err, isCorrupt)
		}
	}
}

func TestFlippedBitWhileOpenNeverChangesARead(t *testing.T) {
	fixture, directory := readFixture(t), t.TempDir()
	writeDatabaseFile(t, directory, fixture)
	store, content := openStore(t, directory), buildFixtureContent()
	// The step is coprime with the sizes of elements and records, so it reaches each of their fields.
	for offset := metaPageCount * pageSize; offset < len(fixture); offset += 7 {
		_, err := store.file.WriteAt([]byte{fixture[offset] ^ 1}, int64(offset))
		require.NoError(t, err)
		for bucket, expected := range content {
			store.fault = nil
			actual := map[string]string{}
			err := store.Scan(bucket, nil, func(key, value []byte) error {
				actual[string(key)] = string(value)
				return nil
			})
			if !errors.Is(err, ErrCorrupt) && !maps.Equal(actual, expected) {
				t.Fatalf("with a flipped bit at offset %d, Scan of %q returned %d of %d records and %v", offset, bucket, len(actual), len(expected), err)
			}
		}
		store.fault = nil
		if value, err := store.Get(testBucket, []byte("key-040")); !errors.Is(err, ErrCorrupt) && string(value) != content[testBucket]["key-040"] {
			t.Fatalf("with a flipped bit at offset %d, Get = %q, %v", offset, value, err)
		}
		_, err = store.file.WriteAt(fixture[offset:offset+1], int64(offset))
		require.NoError(t, err)
	}
}

func TestCommitDoesNotCopyDamagedPage(t *testing.T) {
	directory := t.TempDir()
	writeDatabaseFile(t, directory, readFixture(t))
	store := openStore(t, directory)
	writeDatabaseFile(t, directory, bytes.ReplaceAll(readDatabaseFile(t, directory), []byte("key-007"), []byte("jey-007")))
	if err := store.Write(Record{testBucket, []byte("key-007"), []byte("value")}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Write returned %v, expected ErrCorrupt", err)
	}
}

func TestOverwrittenFileIsDetectedAndNotChanged(t *testing.T) {
	key := []byte("key")
	for name, operation := range map[string]func(*Store) error{
		"CheckFile": (*Store).CheckFile,
		"Write":     func(store *Store) error { return store.Write(Record{"other", key, key}) },
		"Scan":      func(store *Store) error { return store.Scan(testBucket, nil, func(_, _ []byte) error { return nil }) },
	} {
		directory := t.TempDir()
		store := openStore(t, directory)
		backup := readDatabaseFile(t, directory)
		require.NoError(t, store.Write(Record{testBucket, key, key}))
		writeDatabaseFile(t, directory, backup)
		if err := operation(store); !errors.Is(err, ErrCorrupt) || !bytes.Equal(backup, readDatabaseFile(t, directory)) {
			t.Errorf("%s returned %v, expected ErrCorrupt and an unchanged file", name, err)
		}
	}
}

func TestCloseUnlocksFileAfterFailedRead(t *testing.T) {
	fixture, directory := readFixture(t), t.TempDir()
	writeDatabaseFile(t, directory, fixture)
	store := openStore(t, directory)
	writeDatabaseFile(t, directory, nil)
	if _, err := store.Get(testBucket, []byte("key-007")); err == nil {
		t.Fatal("Get succeeded on an empty file")
	}
	writeDatabaseFile(t, directory, fixture)
	require.NoError(t, store.Close())
	requireFixtureContent(t, openStore(t, directory))
}

func TestCloseUnlocksFileAfterMemoryFaultInCommit(t *testing.T) {
	fixture, directory := readFixture(t), t.TempDir()
	writeDatabaseFile(t, directory, fixture)
	store := openStore(t, directory)
	writeDatabaseFile(t, directory, nil)
	if err := store.runTransaction((*bbolt.Tx).Commit); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("the commit returned %v, expected an error other than ErrCorrupt", err)
	}
	writeDatabaseFile(t, directory, fixture)
	require.NoError(t, store.Close())
	requireFixtureContent(t, openStore(t, directory))
}

// The kernel fails a read of this file at offset 0 with EIO.
func TestUnreadableMetaPageIsNoCorruption(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc/self/mem")
	}
	if err := verifyFile("/proc/self/mem").getError(); errors.Is(err, ErrCorrupt) || !strings.Contains(fmt.Sprint(err), syscall.EIO.Error()) {
		t.Errorf("the check returned %v, expected EIO", err)
	}
}

func TestDamagedMetaPageUndoesNoWrite(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	for offset := 0; offset < metaSize; offset += 8 {
		expected := strconv.Itoa(offset)
		require.NoError(t, store.Write(Record{testBucket, []byte("key"), []byte(expected)}))
		for pageID := range metaPageCount {
			require.NoError(t, store.Close())
			damaged := readDatabaseFile(t, directory)
			damaged[pageID*pageSize+offset] ^= 0xff
			writeDatabaseFile(t, directory, damaged)
			requireRefusal(t, directory, testID, "other", "belongs to")
			store = openStore(t, directory)
			if actual := readBucket(t, store, testBucket, "")["key"]; actual != expected {
				t.Fatalf("with damage at offset %d of page %d the value is %q, expected %q", offset, pageID, actual, expected)
			}
		}
	}
}

func TestDamagedMetaPageWithoutCopyIsRefused(t *testing.T) {
	for pageID := range metaPageCount {
		damaged := readFixture(t)
		damaged[pageID*pageSize+metaChecksumOffset] ^= 0xff
		if !checkDamagedFile(t, t.TempDir(), damaged) {
			t.Errorf("Open accepted a file of the first release with damage in meta page %d", pageID)
		}
	}
}

func TestTornCopyIsRepairedAfterInterruptedAttemptAtThatCommit(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	metaPages := readDatabaseFile(t, directory)[:metaPageCount*pageSize]
	// These leaves take all free pages, so the attempt's root page lies where the next commit does not write.
	var lost []Record
	for index := range byte(100) {
		lost = append(lost, Record{testBucket, []byte{index}, make([]byte, 500)})
	}
	require.NoError(t, errors.Join(store.Write(lost...), store.Close()))
	writeDatabaseFile(t, directory, slices.Concat(metaPages, readDatabaseFile(t, directory)[len(metaPages):]))

	store = openStore(t, directory)
	require.NoError(t, errors.Join(store.Write(Record{testBucket, []byte("key"), []byte("value")}), store.Close()))
	torn := readDatabaseFile(t, directory)
	torn[store.synced.metas.getCopyPageID()*pageSize+metaChecksumOffset] ^= 0xff
	writeDatabaseFile(t, directory, torn)
	if content := readBucket(t, openStore(t, directory), testBucket, ""); !maps.Equal(content, map[string]string{"key": "value"}) {
		t.Errorf("the bucket has %d records, expected only the confirmed one", len(content))
	}
}

func TestMetaRepairFindsMetadataInRootBucketWithSeveralLeaves(t *testing.T) {
	directory, key := t.TempDir(), []byte("key")
	writeDatabaseFile(t, directory, readFixture(t))
	store := openStore(t, directory)
	isRefused := func(pageID uint64) bool {
		damaged := readDatabaseFile(t, directory)
		clear(damaged[pageID*pageSize:][:pageSize])
		return checkDamagedFile(t, t.TempDir(), damaged)
	}
	// Inline buckets on both sides of metadataBucket split its leaf.
	for _, name := range "azbycxdw" {
		require.NoError(t, store.Write(Record{Bucket(name), key, make([]byte, 900)}))
		if isRefused(0) || isRefused(1) {
			t.Fatalf("after the write to bucket %c, Open refused a meta page that has a copy", name)
		}
	}
	if leafCount := len(store.synced.bucketTree.children); leafCount < 2 {
		t.Fatalf("the root bucket has %d child pages, expected at least 2", leafCount)
	}
}

func TestRepairOfMetaPageIsLogged(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openStore(t, directory).Close())
	damaged := readDatabaseFile(t, directory)
	clear(damaged[pageSize:][:pageSize])
	writeDatabaseFile(t, directory, damaged)
	for _, expectedCount := range []int{1, 0} {
		var output bytes.Buffer
		store, err := Open(t.Context(), slog.New(slog.NewTextHandler(&output, nil)), directory, testID, testChainID)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		if count := strings.Count(output.String(), "page_id=1"); count != expectedCount {
			t.Errorf("the log names the page %d times, expected %d: %s", count, expectedCount, &output)
		}
	}
}
