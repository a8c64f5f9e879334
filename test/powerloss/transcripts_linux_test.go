//go:build e2e

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// commitValueSizes has the sizes of each commit's values. Some fit the index, and some follow it.
var commitValueSizes = [][]int{{100}, {100, 9000, 5000}, {3000, 3000}, {100}, {20000}}

// prunedKey is written to the database with the deletion of the transcript.
var prunedKey = store.Record{Bucket: "markers", Key: []byte("pruned"), Value: []byte{}}

func buildCommit(commitIndex int) (records []store.Record) {
	for index, size := range commitValueSizes[commitIndex] {
		key := fmt.Appendf(binary.BigEndian.AppendUint64(nil, keptEpoch), "%d/%d", commitIndex, index)
		records = append(records, store.Record{Bucket: store.TranscriptBucket, Key: key, Value: bytes.Repeat([]byte{byte(16*commitIndex + index + 1)}, size)})
	}
	return records
}

// writeTranscript confirms each commit to output, and then deletes the transcript. It ends like a killed process.
func writeTranscript(directory string, output io.Writer) error {
	database, err := openStore(directory)
	if err != nil {
		return err
	}
	for commitIndex := range commitValueSizes {
		if err := database.Write(buildCommit(commitIndex)...); err != nil {
			return err
		}
		fmt.Fprint(output, commitIndex+1)
	}
	return database.DeleteTranscript(keptEpoch, prunedKey)
}

// readTranscriptValue returns nil if the key is absent.
func readTranscriptValue(database *store.Store, epoch uint64, key string) ([]byte, error) {
	transcript, err := database.ReadTranscript(epoch, store.SelectRecords(func(stored string) bool { return stored == key }))
	if transcript.HasLoss {
		return nil, errors.New("the store reports a loss, so the member would not vote")
	}
	if len(transcript.Records) == 0 {
		return nil, err
	}
	return transcript.Records[0].Value, err
}

// checkTranscript requires each confirmed commit, all or nothing of the others, and nothing beside prunedKey. The file
// must also take a further commit.
func checkTranscript(directory string, confirmedCount int) error {
	database, err := store.Open(context.Background(), slog.New(slog.DiscardHandler), directory, testID, testChainID)
	if err != nil {
		return err
	}
	defer database.Close()
	marker, err := database.Get(prunedKey.Bucket, prunedKey.Key)
	if err != nil {
		return err
	}
	for commitIndex := range commitValueSizes {
		records, foundCount := buildCommit(commitIndex), 0
		for _, expected := range records {
			value, err := readTranscriptValue(database, keptEpoch, string(expected.Key[8:]))
			if err != nil || (value != nil && !bytes.Equal(value, expected.Value)) {
				return fmt.Errorf("record %s is %.8x with error %w", expected.Key[8:], value, err)
			}
			if value != nil {
				foundCount++
			}
		}
		mayBeAbsent := marker != nil || commitIndex >= confirmedCount
		if (foundCount != 0 || !mayBeAbsent) && (foundCount != len(records) || marker != nil) {
			return fmt.Errorf("commit %d has %d of %d records, and the marker of the deletion is %v", commitIndex, foundCount, len(records), marker != nil)
		}
	}
	return database.Write(buildCommit(0)...)
}

func TestPowerLossAtEachCallKeepsConfirmedTranscript(t *testing.T) {
	disk, seen := newFileSystem(createDevice(t).directory), stateSet{}
	var syncCounts []int
	confirmedCount, syncCount := 0, 0
	for _, call := range traceTask(t, disk.root, transcriptTask) {
		switch {
		case call.name == "write" && strings.HasPrefix(call.path, "pipe:"):
			var err error
			confirmedCount, err = strconv.Atoi(string(call.data))
			require.NoError(t, err)
			syncCounts, syncCount = append(syncCounts, syncCount), 0
			clear(seen)
		case !disk.applyCall(call):
			continue
		case strings.HasSuffix(call.name, "sync"):
			syncCount++
		}
		disk.visitPowerLosses(t, seen.isSeen, func(description, directory string) {
			if err := checkTranscript(directory, confirmedCount); err != nil {
				t.Fatalf("power loss after commit %d and %s of %s, with %s: %v", confirmedCount, call.name, call.path, description, err)
			}
		})
	}
	// The first commit also creates the file.
	if expected := []int{1, 1, 1, 1}; len(syncCounts) == 0 || !slices.Equal(syncCounts[1:], expected) {
		t.Errorf("the commits took %v syncs, expected %v after the first", syncCounts, expected)
	}
}
