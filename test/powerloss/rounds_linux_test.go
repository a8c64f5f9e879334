//go:build e2e

package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	keptEpoch, prunedEpoch = 2, 1
	// pruningMarker is written to the standard output before the deletion of prunedEpoch.
	pruningMarker = "pruning"
)

// roundBatchSizes fill a data page round by round, overflow the head, cause a checkpoint, and continue after it.
var roundBatchSizes = []uint64{1, 1, 30, 1, 1, 5, 40, 1100, 1, 1}

func buildSignature(round uint64) []byte {
	digest := sha512.Sum384(binary.BigEndian.AppendUint64(nil, round))
	return bytes.Repeat(digest[:], 2)
}

// writeRounds confirms the last round of each batch to output. It ends like a killed process.
func writeRounds(directory string, output io.Writer) error {
	database, err := openStore(directory)
	if err != nil {
		return err
	}
	rounds, last := database.GetRounds(), uint64(0)
	err = rounds.Write(prunedEpoch, roundfile.Record{Round: 1, Value: buildSignature(1)})
	for _, size := range roundBatchSizes {
		var records []roundfile.Record
		for range size {
			last++
			records = append(records, roundfile.Record{Round: last, Value: buildSignature(last)})
		}
		if err := errors.Join(err, rounds.Write(keptEpoch, records...)); err != nil {
			return err
		}
		fmt.Fprint(output, last)
	}
	fmt.Fprint(output, pruningMarker)
	return rounds.Delete(prunedEpoch)
}

// checkRounds requires each confirmed round, and the right value of each other one that is listed.
func checkRounds(directory string, confirmedRound uint64, isPruning bool) error {
	database, err := store.Open(context.Background(), slog.New(slog.DiscardHandler), directory, testID, testChainID)
	if err != nil {
		return err
	}
	defer database.Close()
	rounds := database.GetRounds()
	for round := uint64(1); round <= max(confirmedRound, rounds.ListHighestRounds()[keptEpoch]); round++ {
		value, err := rounds.Get(keptEpoch, round)
		if err != nil || (!bytes.Equal(value, buildSignature(round)) && (value != nil || round <= confirmedRound)) {
			return fmt.Errorf("round %d is %.8x with error %w", round, value, err)
		}
	}
	if value, err := rounds.Get(prunedEpoch, 1); err != nil || (value == nil && confirmedRound > 0 && !isPruning) {
		return fmt.Errorf("the round of epoch %d is %.8x with error %w", prunedEpoch, value, err)
	}
	return nil
}

// stateSet skips the states that were checked under the same expectation.
type stateSet map[[sha256.Size]byte]bool

func (s stateSet) isSeen(files map[string][]byte) bool {
	digest := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		fmt.Fprint(digest, name, len(files[name]))
		digest.Write(files[name])
	}
	key := [sha256.Size]byte(digest.Sum(nil))
	wasSeen := s[key]
	s[key] = true
	return wasSeen
}

func TestPowerLossAtEachCallKeepsConfirmedRounds(t *testing.T) {
	disk, seen := newFileSystem(createDevice(t).directory), stateSet{}
	confirmedRound, isPruning := uint64(0), false
	var syncCounts []int
	syncCount := 0
	for _, call := range traceTask(t, disk.root, roundsTask) {
		switch isOutput := call.name == "write" && strings.HasPrefix(call.path, "pipe:"); {
		case isOutput && string(call.data) == pruningMarker:
			isPruning = true
		case isOutput:
			var err error
			confirmedRound, err = strconv.ParseUint(string(call.data), 10, 64)
			require.NoError(t, err)
			syncCounts, syncCount = append(syncCounts, syncCount), 0
			clear(seen)
		case !disk.applyCall(call):
			continue
		case strings.HasSuffix(call.name, "sync"):
			syncCount++
		}
		disk.visitPowerLosses(t, seen.isSeen, func(description, directory string) {
			if err := checkRounds(directory, confirmedRound, isPruning); err != nil {
				t.Fatalf("power loss after round %d and %s of %s, with %s: %v", confirmedRound, call.name, call.path, description, err)
			}
		})
	}
	// The first batch also creates the files, and only one that overflows the head needs a second sync.
	if expected := []int{1, 1, 1, 1, 1, 2, 2, 1, 1}; len(syncCounts) == 0 || !slices.Equal(syncCounts[1:], expected) {
		t.Errorf("the batches took %v syncs, expected %v after the first", syncCounts, expected)
	}
}

// olderDatabase is the file of an earlier release, with its records as bbolt reads them.
type olderDatabase struct {
	content []byte
	id      chain.ValidatorID
	chainID string
	records []store.Record
}

var olderReleases = []string{"first-release", "second-release", "fourth-release/member"}

func readOlderDatabase(t *testing.T, release string) (older olderDatabase) {
	file, err := os.Open(filepath.Join("..", "upgrade", "testdata", release, "tuvara.db.gz"))
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	older.content, err = io.ReadAll(reader)
	path := filepath.Join(t.TempDir(), store.FileName)
	require.NoError(t, errors.Join(err, os.WriteFile(path, older.content, 0o600)))
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, stored []byte) error {
				const checksumSize = 4
				switch value := bytes.Clone(stored[checksumSize:]); {
				case string(name) != "store.metadata":
					older.records = append(older.records, store.Record{Bucket: store.Bucket(name), Key: bytes.Clone(key), Value: value})
				case string(key) == "validator_id":
					return older.id.UnmarshalText(value)
				case string(key) == "chain_id":
					older.chainID = string(value)
				}
				return nil
			})
		})
	}))
	return older
}

// checkUpgrade opens directory, and requires every record of the earlier release.
func (d olderDatabase) checkUpgrade(directory string) error {
	database, err := store.Open(context.Background(), slog.New(slog.DiscardHandler), directory, d.id, d.chainID)
	if err != nil {
		return err
	}
	defer database.Close()
	roundCount, messageCount := 0, 0
	for _, expected := range d.records {
		value, err := database.Get(expected.Bucket, expected.Key)
		if expected.Bucket == "beacon_rounds" {
			roundCount++
			value, err = database.GetRounds().Get(binary.BigEndian.Uint64(expected.Key), binary.BigEndian.Uint64(expected.Key[8:]))
		}
		if expected.Bucket == "ceremonies" && expected.Key[8] == 't' {
			messageCount++
			value, err = readTranscriptValue(database, binary.BigEndian.Uint64(expected.Key), string(expected.Key[8:]))
		}
		if err != nil || value == nil || !bytes.Equal(value, expected.Value) {
			return fmt.Errorf("key %x of bucket %s is %.8x with error %w, expected %.8x", expected.Key, expected.Bucket, value, err, expected.Value)
		}
	}
	if roundCount == 0 || messageCount == 0 {
		return errors.New("the earlier database has no round or no transcript")
	}
	return nil
}

func TestPowerLossAtEachCallOfTheUpgradeKeepsEveryRecord(t *testing.T) {
	for _, release := range olderReleases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			older, disk, seen := readOlderDatabase(t, release), newFileSystem(createDevice(t).directory), stateSet{}
			path := filepath.Join(disk.root, store.FileName)
			require.NoError(t, os.WriteFile(path, older.content, 0o600))
			disk.entries[path] = &inode{synced: older.content}
			disk.synced[path] = disk.entries[path]
			for _, call := range traceTask(t, disk.root, fmt.Sprint(upgradeTask, " ", older.id, " ", older.chainID)) {
				if !disk.applyCall(call) {
					continue
				}
				// The next start deletes the temporary database unread.
				isSeen := func(files map[string][]byte) bool {
					if _, found := files["/"+store.FileName+".new"]; found {
						files = maps.Clone(files)
						files["/"+store.FileName+".new"] = nil
					}
					return seen.isSeen(files)
				}
				disk.visitPowerLosses(t, isSeen, func(description, directory string) {
					if err := older.checkUpgrade(directory); err != nil {
						t.Fatalf("power loss after %s of %s, with %s: %v", call.name, call.path, description, err)
					}
				})
			}
			if bytes.Equal(disk.synced[path].synced, older.content) {
				t.Error("the trace ends without a durable upgrade")
			}
		})
	}
}
