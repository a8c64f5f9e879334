package store

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// countMajorFaults removes the file from memory, and returns the number of page faults in operation that wait for a disk.
func countMajorFaults(t *testing.T, store *Store, operation func() error) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, store.database.Info().Data, uintptr(store.Stats().SizeBytes), unix.MADV_DONTNEED); errno != 0 {
		t.Fatal(errno)
	}
	require.NoError(t, diskio.DropCachedPages(store.file))
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	require.NoError(t, operation())
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return after.Majflt - before.Majflt
}

func TestNoOperationWaitsForTheDiskInAPageFault(t *testing.T) {
	store := openStore(t, t.TempDir())
	var records []Record
	for index := range 10_000 {
		records = append(records, Record{testBucket, fmt.Appendf(nil, "%04d", index), make([]byte, 300)})
	}
	require.NoError(t, store.Write(records...))
	for name, operation := range map[string]func(prefix []byte) error{
		"Scan": func(prefix []byte) error {
			return store.Scan(testBucket, append(prefix, '1'), func(_, _ []byte) error { return nil })
		},
		"Write":        func(prefix []byte) error { return store.Write(Record{testBucket, append(prefix, '3'), prefix}) },
		"DeletePrefix": func(prefix []byte) error { return store.DeletePrefix(testBucket, append(prefix, '5')) },
	} {
		for index := range 10 {
			// The first call may load the test's own code.
			if count := countMajorFaults(t, store, func() error { return operation(fmt.Append(nil, index)) }); count > 0 && index > 0 {
				t.Errorf("%s of prefix %d caused %d major page faults, expected 0", name, index, count)
			}
		}
	}
}

func TestResidentMemoryDoesNotGrowWithTheFile(t *testing.T) {
	const recordCount, recordSize = 50, 13_000
	store := openStore(t, t.TempDir())
	for index := range recordCount {
		require.NoError(t, store.Write(Record{testBucket, fmt.Appendf(nil, "%04d", index), make([]byte, recordSize)}))
	}
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	_, mapping, _ := strings.Cut(string(mappings), fmt.Sprintf("\n%x-", store.database.Info().Data))
	_, mapping, _ = strings.Cut(mapping, "Rss:")
	var residentKiB int
	_, err = fmt.Sscan(mapping, &residentKiB)
	if err != nil || residentKiB > 0 {
		t.Errorf("%d KiB of the file are resident, %v; expected 0", residentKiB, err)
	}
}

func TestReadDoesNotUpdateAccessTime(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, store.Write(Record{testBucket, []byte("key"), []byte("value")}))
	require.NoError(t, unix.Utimes(store.path, []unix.Timeval{{Sec: 1}, {Sec: 2}}))
	readBucket(t, store, testBucket, "")
	var status unix.Stat_t
	if err := unix.Stat(store.path, &status); err != nil || status.Atim.Sec != 1 {
		t.Errorf("the access time is %d, %v; expected 1", status.Atim.Sec, err)
	}
}
