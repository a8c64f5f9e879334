package store

import (
	"bytes"
	"context"
	"crypto/sha512"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
)

// olderRounds span several batches of the upgrade, and have a gap and a huge number.
var olderRounds = map[uint64][]roundfile.Range{
	1: {{First: 1, Last: upgradeBatchCount + 100}},
	2: {{First: 3, Last: 90}, {First: 1 << 62, Last: 1 << 62}},
}

func buildOlderRound(epoch, round uint64) Record {
	key := append(encodeNumber(epoch), encodeNumber(round)...)
	value := sha512.Sum384(key)
	return Record{Bucket: olderRoundBucket, Key: key, Value: bytes.Repeat(value[:], 2)}
}

func visitOlderRounds(visit func(epoch, round uint64)) {
	for epoch, ranges := range olderRounds {
		for _, rounds := range ranges {
			for round := rounds.First; round <= rounds.Last; round++ {
				visit(epoch, round)
			}
		}
	}
}

// writeOlderDatabase adds olderRounds to the fixture, which keeps its format.
func writeOlderDatabase(t *testing.T, directory string) {
	writeDatabaseFile(t, directory, readFixture(t))
	database, err := openBolt(filepath.Join(directory, FileName), false, nil)
	require.NoError(t, err)
	var records []Record
	visitOlderRounds(func(epoch, round uint64) { records = append(records, buildOlderRound(epoch, round)) })
	slices.SortFunc(records, func(a, b Record) int { return bytes.Compare(a.Key, b.Key) })
	require.NoError(t, errors.Join(addRecords(database, records), database.Close()))
}

func requireOlderContent(t *testing.T, store *Store) {
	t.Helper()
	requireFixtureContent(t, store)
	for epoch, expected := range olderRounds {
		if ranges := store.GetRounds().ListRanges(epoch); !slices.Equal(ranges, expected) {
			t.Fatalf("epoch %d has the rounds %v, expected %v", epoch, ranges, expected)
		}
	}
	visitOlderRounds(func(epoch, round uint64) {
		if value, err := store.GetRounds().Get(epoch, round); err != nil || !bytes.Equal(value, buildOlderRound(epoch, round).Value) {
			t.Fatalf("round %d of epoch %d is %x, %v; expected its value", round, epoch, value, err)
		}
	})
}

func TestUpgradeMovesRoundsAndShrinksTheDatabase(t *testing.T) {
	directory := t.TempDir()
	writeOlderDatabase(t, directory)
	store := openStore(t, directory)
	if size := store.Stats().SizeBytes; size > 200<<10 {
		t.Errorf("the database has %d bytes, expected at most 200 KiB", size)
	}
	kept := readBucket(t, store, olderRoundBucket, "")
	if _, found := kept[string(buildOlderRound(2, 1<<62).Key)]; !found || len(kept) != 1 {
		t.Errorf("the database has %d rounds, expected only the newest", len(kept))
	}
	require.NoError(t, store.Close())
	requireOlderContent(t, openStore(t, directory))
}

func TestUpgradeOnFullDiskLeavesTheEarlierDatabase(t *testing.T) {
	if !require.OwnProcess(t) {
		return
	}
	directory := t.TempDir()
	writeOlderDatabase(t, directory)
	var err error
	runWithFileSizeLimit(t, growthStep, func() { _, err = Open(t.Context(), slog.Default(), directory, testID, testChainID) })
	leftovers, _ := filepath.Glob(filepath.Join(directory, RoundDirectoryName, "*")) // The pattern is valid.
	if version := verifyFile(filepath.Join(directory, FileName)).Metadata[formatVersionKey]; err == nil || version != "1" || len(leftovers) > 0 {
		t.Fatalf("Open returned %v and left format %q and %v, expected an error, format 1 and no round file", err, version, leftovers)
	}
	requireOlderContent(t, openStore(t, directory))
}

func TestUpgradeStopsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	writeOlderDatabase(t, directory)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The first line of the log precedes the upgrade.
	logger := slog.New(slog.NewTextHandler(cancellingWriter(cancel), nil))
	if _, err := Open(ctx, logger, directory, testID, testChainID); !errors.Is(err, context.Canceled) {
		t.Fatalf("Open returned %v, expected %v", err, context.Canceled)
	}
	openStore(t, directory)
}

type cancellingWriter context.CancelFunc

func (cancel cancellingWriter) Write(data []byte) (int, error) {
	cancel()
	return len(data), nil
}

func TestUpgradeKeepsSymbolicLinkToTheDatabase(t *testing.T) {
	directory, other := t.TempDir(), t.TempDir()
	writeDatabaseFile(t, other, readFixture(t))
	require.NoError(t, os.Symlink(filepath.Join(other, FileName), filepath.Join(directory, FileName)))
	require.NoError(t, openStore(t, directory).Close())
	if version := verifyFile(filepath.Join(other, FileName)).Metadata[formatVersionKey]; version != "3" {
		t.Errorf("the link's target has format %q, expected 3", version)
	}
}

func TestUpgradedDatabaseHasACopyOfItsMetaPage(t *testing.T) {
	directory := t.TempDir()
	writeDatabaseFile(t, directory, readFixture(t))
	require.NoError(t, openStore(t, directory).Close())
	for pageID := range metaPageCount {
		damaged := readDatabaseFile(t, directory)
		clear(damaged[pageID*pageSize:][:pageSize])
		if checkDamagedFile(t, t.TempDir(), damaged) {
			t.Errorf("Open refused damage to meta page %d", pageID)
		}
	}
}
