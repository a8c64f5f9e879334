package store

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store/storetest"
)

// metaPageCount is the number of pages at the start of the file that hold no records.
const metaPageCount = 2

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
		"SIGQUIT: quit": false,
		"unexpected fault address 0x7f0000000000":      true,
		"panic: the page tree is larger than the file": true,
	} {
		if err := classifyCrash(output).getError(); err == nil || errors.Is(err, ErrCorrupt) != isCorrupt {
			t.Errorf("error after %q is %v, expected ErrCorrupt: %t", output, err, isCorrupt)
		}
	}
}
