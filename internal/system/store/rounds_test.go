package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
)

func writeRound(t *testing.T, store *Store, epoch, round uint64) {
	require.NoError(t, store.GetRounds().Write(epoch, roundfile.Record{Round: round, Value: buildOlderRound(epoch, round).Value}))
}

func TestRoundNeedsNoCommit(t *testing.T) {
	store := openStore(t, t.TempDir())
	store.commitSlot <- struct{}{}
	defer func() { <-store.commitSlot }()
	writeRound(t, store, 1, 1)
	if stats := store.Stats(); stats.CommitCount != 1 || stats.CommitTime == 0 || stats.RunningCommitTime != 0 {
		t.Errorf("the counters are %+v, expected them to show one finished write", stats)
	}
}

func TestRoundWriteFailsAfterDatabaseLoss(t *testing.T) {
	for cause, loseDatabase := range map[string]func(store *Store, backup []byte) error{
		"was deleted":     func(store *Store, _ []byte) error { return os.Remove(store.path) },
		"was overwritten": func(store *Store, backup []byte) error { return os.WriteFile(store.path, backup, 0o600) },
	} {
		store := openStore(t, t.TempDir())
		backup := readDatabaseFile(t, store.GetDirectory())
		require.NoError(t, store.Write(Record{testBucket, []byte("key"), []byte("value")}))
		require.NoError(t, loseDatabase(store, backup))
		err := store.GetRounds().Write(1, roundfile.Record{Round: 1, Value: buildOlderRound(1, 1).Value})
		if ranges := store.GetRounds().ListRanges(1); err == nil || !strings.Contains(err.Error(), cause) || len(ranges) > 0 {
			t.Errorf("Write returned %v and stored the rounds %v, expected an error with %q and no round", err, ranges, cause)
		}
	}
}

func TestDeletedRoundDirectoryIsDamageButPrunedEpochIsNot(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	for _, epoch := range []uint64{1, 2, 3} {
		writeRound(t, store, epoch, 5)
	}
	require.NoError(t, errors.Join(store.GetRounds().Delete(1), store.GetRounds().Delete(2)))
	writeRound(t, store, 3, 6)
	require.NoError(t, errors.Join(store.Close(), os.RemoveAll(filepath.Join(directory, RoundDirectoryName))))
	rounds := openStore(t, directory).GetRounds()
	if _, err := rounds.Get(3, 6); !errors.Is(err, roundfile.ErrDamaged) || len(rounds.ListHighestRounds()) != 1 {
		t.Errorf("Get returned %v and the highest rounds are %v, expected ErrDamaged and only epoch 3", err, rounds.ListHighestRounds())
	}
}

// A network that is reset keeps its chain_id and epoch numbers, but has other keys.
func TestNewDatabaseDoesNotAdoptRoundFiles(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	writeRound(t, store, 1, 1)
	require.NoError(t, errors.Join(store.Close(), os.Remove(store.path)))
	if value, err := openStore(t, directory).GetRounds().Get(1, 1); value != nil || err != nil {
		t.Errorf("Get = %x, %v; expected no round", value, err)
	}
}

func TestOpenRestrictsDirectoryWithRounds(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	writeRound(t, store, 1, 1)
	require.NoError(t, errors.Join(store.Close(), os.Chmod(directory, 0o777), os.Chmod(store.getRoundPath(), 0o777)))
	openStore(t, directory)
	for path, expected := range map[string]os.FileMode{directory: 0o750, store.getRoundPath(): 0o700} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != expected {
			t.Errorf("Stat(%s) = %v, %v; expected mode %v", path, info, err, expected)
		}
	}
}

func TestOpenRefusesOtherUsersRoundDirectoryInSharedDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to create a directory of another user")
	}
	directory := t.TempDir()
	store := openStore(t, directory)
	require.NoError(t, errors.Join(store.Close(), os.Chmod(directory, os.ModeSticky|0o777), os.Chown(store.getRoundPath(), 65534, 0)))
	requireRefusal(t, directory, testID, testChainID, "rounds belongs to user 65534")
}
