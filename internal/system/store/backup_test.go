package store

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
)

// writeStep writes one record of each kind.
func writeStep(store *Store, step uint64) error {
	value := []byte(strings.Repeat("v", 5000))
	return errors.Join(
		store.Write(
			Record{Bucket: TranscriptBucket, Key: append(encodeNumber(1), encodeNumber(step)...), Value: value},
			Record{Bucket: testBucket, Key: encodeNumber(step), Value: value},
		),
		store.GetRounds().Write(1, roundfile.Record{Round: step, Value: buildOlderRound(1, step).Value}),
	)
}

func requireSteps(t *testing.T, directory string, stepCount uint64) {
	t.Helper()
	store := openStore(t, directory)
	transcript, err := store.ReadTranscript(1, func(string) Selection { return SelectRecord })
	if err != nil || transcript.HasLoss || uint64(len(transcript.Records)) < stepCount {
		t.Fatalf("the transcript has %d records, HasLoss %t and the error %v; expected at least %d", len(transcript.Records), transcript.HasLoss, err, stepCount)
	}
	for step := uint64(1); step <= stepCount; step++ {
		value, err := store.Get(testBucket, encodeNumber(step))
		signature, roundError := store.GetRounds().Get(1, step)
		if err := errors.Join(err, roundError); err != nil || value == nil || string(signature) != string(buildOlderRound(1, step).Value) {
			t.Fatalf("step %d of %d has %d bytes, the round %x and the error %v", step, stepCount, len(value), signature, err)
		}
	}
}

func TestBackupDuringWritesHoldsAllEarlierOnes(t *testing.T) {
	source := t.TempDir()
	store := openStore(t, source)
	require.NoError(t, writeStep(store, 1))
	var stepCount atomic.Uint64
	stepCount.Store(1)
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	defer func() {
		cancel()
		require.NoError(t, group.Wait())
	}()
	for _, repeat := range []func() error{store.AnswerBackupRequest, func() error {
		defer stepCount.Add(1)
		return writeStep(store, stepCount.Load()+1)
	}} {
		group.Go(func() (err error) {
			for ticks := time.Tick(time.Millisecond); err == nil && ctx.Err() == nil; <-ticks {
				err = repeat()
			}
			return err
		})
	}
	for range 5 {
		destination, syncedCount := filepath.Join(t.TempDir(), "backup"), stepCount.Load()
		require.NoError(t, Backup(t.Context(), slog.Default(), source, destination))
		requireSteps(t, destination, syncedCount)
	}
	if leftovers, _ := filepath.Glob(filepath.Join(source, "*backup*")); len(leftovers) > 0 {
		t.Errorf("the data directory still has %v", leftovers)
	}
}

func TestBackupOfStoppedNodeKeepsTokenAndOwnerAndChangesOnlyTheCopy(t *testing.T) {
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	store := openStore(t, source)
	require.NoError(t, errors.Join(writeStep(store, 1), store.Close(), os.WriteFile(filepath.Join(source, TokenFileName), []byte("token"), 0o600)))
	owner := os.Geteuid()
	if owner == 0 && os.Chown(store.path, 12345, 12345) == nil {
		owner = 12345
	}
	added := Record{Bucket: testBucket, Key: []byte("added"), Value: []byte("value")}
	require.NoError(t, Backup(t.Context(), slog.Default(), source, destination+"/", added))
	for _, name := range []string{".", FileName, TokenFileName, RoundDirectoryName + "/1.rounds", TranscriptDirectoryName} {
		info, err := os.Stat(filepath.Join(destination, name))
		require.NoError(t, err)
		if getOwner(info) != owner || info.Mode()&0o077 != 0 {
			t.Errorf("%s has owner %d and mode %s, expected a private file of user %d", name, getOwner(info), info.Mode(), owner)
		}
	}
	for directory, expected := range map[string]string{source: "", destination: "value"} {
		if value, err := openStore(t, directory).Get(added.Bucket, added.Key); err != nil || string(value) != expected {
			t.Errorf("the added record in %s is %q, %v; expected %q", directory, value, err, expected)
		}
	}
}

func TestFailedBackupNamesTheCauseAndLeavesNothing(t *testing.T) {
	for cause, prepare := range map[string]func(t *testing.T, source, destination string) context.Context{
		"no readable database": func(t *testing.T, _, _ string) context.Context { return t.Context() },
		"file already exists": func(t *testing.T, source, destination string) context.Context {
			require.NoError(t, errors.Join(openStore(t, source).Close(), os.Mkdir(destination, 0o700)))
			return t.Context()
		},
		`format version "1"`: func(t *testing.T, source, _ string) context.Context {
			writeDatabaseFile(t, source, readFixture(t))
			return t.Context()
		},
		"database is corrupt": func(t *testing.T, source, _ string) context.Context {
			store := openStore(t, source)
			require.NoError(t, errors.Join(writeStep(store, 1), store.Close()))
			writeDatabaseFile(t, source, []byte(strings.ReplaceAll(string(readDatabaseFile(t, source)), "vvvv", "vvvw")))
			return t.Context()
		},
		"another backup": func(t *testing.T, source, _ string) context.Context {
			openStore(t, source)
			lock, err := diskio.LockDirectory(filepath.Join(source, RoundDirectoryName))
			require.NoError(t, err)
			t.Cleanup(func() { lock.Close() })
			return t.Context()
		},
		"context canceled": func(t *testing.T, source, _ string) context.Context {
			openStore(t, source)
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			return ctx
		},
	} {
		t.Run(cause, func(t *testing.T) {
			source, destination := t.TempDir(), filepath.Join(t.TempDir(), "backup")
			if err := Backup(prepare(t, source, destination), slog.Default(), source, destination); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("the error is %v, expected %q", err, cause)
			}
			for _, pattern := range []string{destination + ".*", destination + "/*", source + "/*backup*"} {
				if leftovers, _ := filepath.Glob(pattern); len(leftovers) > 0 {
					t.Errorf("the backup left %v", leftovers)
				}
			}
		})
	}
}

func TestNodeDeletesTheCopyOfAKilledBackup(t *testing.T) {
	directory := t.TempDir()
	store, copyPath := openStore(t, directory), filepath.Join(directory, backupCopyName)
	require.NoError(t, os.WriteFile(filepath.Join(directory, backupRequestName), nil, 0o600))
	require.NoError(t, errors.Join(store.AnswerBackupRequest(), store.AnswerBackupRequest()))
	require.NoError(t, os.Chtimes(copyPath, time.Time{}, time.Now().Add(-2*backupTimeout)))
	require.NoError(t, store.AnswerBackupRequest())
	if _, err := os.Stat(copyPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the copy's status is %v, expected it to be deleted", err)
	}
}

func TestBackupResolvesItsDestinationAsTheKernelDoes(t *testing.T) {
	source, parent, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, errors.Join(openStore(t, source).Close(), os.Mkdir(parent+"/child", 0o700), os.Symlink(parent+"/child", link)))
	for _, destination := range []string{link + "/../with space", source + "/inside"} {
		require.NoError(t, Backup(t.Context(), slog.Default(), source, destination))
		_, err := os.Stat(destination + "/" + FileName)
		require.NoError(t, err)
	}
	destination := filepath.Join(source, TranscriptDirectoryName, "1.transcript")
	if err := Backup(t.Context(), slog.Default(), source, destination); err == nil || !strings.Contains(err.Error(), "belong to the node") {
		t.Errorf("the backup to %s has the error %v, expected a refusal", destination, err)
	}
}

func TestBackupKeepsTheGroupsAccessToTheToken(t *testing.T) {
	for _, mode := range []os.FileMode{0o600, 0o640} {
		source, destination := t.TempDir(), filepath.Join(t.TempDir(), "backup")
		path := filepath.Join(source, TokenFileName)
		require.NoError(t, errors.Join(openStore(t, source).Close(), os.WriteFile(path, nil, mode), os.Chmod(path, mode)))
		require.NoError(t, Backup(t.Context(), slog.Default(), source, destination))
		info, err := os.Stat(filepath.Join(destination, TokenFileName))
		require.NoError(t, err)
		if info.Mode() != mode {
			t.Errorf("the token has mode %s, expected %s", info.Mode(), mode)
		}
	}
}

func TestCopyDoesNotFillTheDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "copy")
	err := writeCopy(path, strings.NewReader("content"), 1<<62)
	if _, statError := os.Stat(path); !errors.Is(err, syscall.ENOSPC) || statError == nil {
		t.Errorf("the errors of the copy and of its status are %v and %v, expected ENOSPC and no file", err, statError)
	}
}
