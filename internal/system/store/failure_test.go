package store

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

const writerDirectoryVariable = "STORE_TEST_WRITER_DIRECTORY"

// runWithFileSizeLimit makes writes beyond limit fail as on a full disk, which
// needs no privilege. The calling test needs [require.OwnProcess].
func runWithFileSizeLimit(t *testing.T, limit uint64, operation func()) {
	t.Helper()
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: previous.Max}))
	operation()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous))
}

func TestFullDiskFailsAllLaterWritesAndKeepsEarlierOnes(t *testing.T) {
	if !require.OwnProcess(t) {
		return
	}
	directory := t.TempDir()
	writeDatabaseFile(t, directory, readFixture(t))
	store := openStore(t, directory)
	var err error
	runWithFileSizeLimit(t, 2*growthStep, func() {
		err = store.Write(Record{Bucket: "inline", Key: []byte("short")}, Record{testBucket, []byte("large"), make([]byte, 3*growthStep)})
	})
	if err == nil || !strings.Contains(err.Error(), directory) {
		t.Fatalf("Write returned %v, expected an error that names the file", err)
	}
	if err := store.Write(Record{testBucket, []byte("small"), []byte("value")}); err == nil {
		t.Error("Write succeeded after a failed commit")
	}
	if value, err := store.Get(testBucket, []byte("key-001")); err != nil || value == nil {
		t.Errorf("Get of an earlier record = %q, %v; expected its value", value, err)
	}
	require.NoError(t, store.Close())
	requireFixtureContent(t, openStore(t, directory))
}

// writeUntilKilled stores each sequence number under two keys, then prints it.
func writeUntilKilled(t *testing.T, directory string) {
	store := openStore(t, directory)
	for sequence := range 100_000 {
		value := fmt.Appendf(nil, "%*d", 1+sequence*997%9000, sequence)
		require.NoError(t, store.Write(Record{"first", []byte("key"), value}, Record{"second", []byte("key"), value}))
		fmt.Println(sequence)
	}
}

func TestKilledWriterLeavesAtomicAcknowledgedWrites(t *testing.T) {
	if directory := os.Getenv(writerDirectoryVariable); directory != "" {
		writeUntilKilled(t, directory)
		return
	}
	for acknowledged := range 10 {
		directory := t.TempDir()
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), writerDirectoryVariable+"="+directory)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if lines.Text() == strconv.Itoa(acknowledged) {
				require.NoError(t, command.Process.Kill())
			}
		}
		_ = command.Wait() // Reports the signal.

		store := openStore(t, directory)
		first, second := readBucket(t, store, "first", "")["key"], readBucket(t, store, "second", "")["key"]
		if sequence, err := strconv.Atoi(strings.TrimSpace(first)); err != nil || first != second || sequence < acknowledged {
			t.Errorf("stored sequences are %q and %q, expected equal values of at least %d", strings.TrimSpace(first), strings.TrimSpace(second), acknowledged)
		}
	}
}

func TestWriteToDeletedFileFails(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, store.CheckFile())
	require.NoError(t, os.Remove(store.path))
	if err := store.Write(Record{testBucket, []byte("key"), []byte("value")}); err == nil || !strings.Contains(err.Error(), "was deleted") {
		t.Errorf("Write returned %v, expected an error that names the deletion", err)
	}
}
