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

// Each version replaces all records of the previous one. The sixth finds over 4 MiB and compacts the file, and the seventh
// appends to the new file.
const (
	versionCount        = 7
	replacedRecordCount = 220
	replacedValueSize   = 4000
)

func buildVersion(version int) (records []store.Record) {
	for index := range replacedRecordCount {
		key := fmt.Appendf(binary.BigEndian.AppendUint64(nil, keptEpoch), "replaced/%d", index)
		records = append(records, store.Record{Bucket: store.TranscriptBucket, Key: key, Value: bytes.Repeat([]byte{byte(version)}, replacedValueSize)})
	}
	return records
}

// buildRetainedRecords returns the records that precede version 1, and that nothing replaces.
func buildRetainedRecords() []store.Record { return buildCommit(1) }

// writeVersions confirms each version to output. It ends like a killed process.
func writeVersions(directory string, output io.Writer) error {
	database, err := openStore(directory)
	if err != nil {
		return err
	}
	if err := database.Write(buildRetainedRecords()...); err != nil {
		return err
	}
	for version := 1; version <= versionCount; version++ {
		if err := database.Write(buildVersion(version)...); err != nil {
			return err
		}
		fmt.Fprint(output, version)
	}
	return nil
}

// checkVersion requires the retained records, and all of confirmedVersion or all of the next one. The file must also take a
// further commit.
func checkVersion(directory string, confirmedVersion int) error {
	database, err := store.Open(context.Background(), slog.New(slog.DiscardHandler), directory, testID, testChainID)
	if err != nil {
		return err
	}
	defer database.Close()
	requireEither := func(versions ...int) error {
		transcript, err := database.ReadTranscript(keptEpoch, func(string) store.Selection { return store.SelectRecord })
		isStored := func(version int) bool {
			return slices.EqualFunc(transcript.Records, append(buildRetainedRecords(), buildVersion(version)...), func(actual store.TranscriptRecord, expected store.Record) bool {
				return actual.Key == string(expected.Key[8:]) && bytes.Equal(actual.Value, expected.Value)
			})
		}
		if err == nil && (transcript.HasLoss || !slices.ContainsFunc(versions, isStored)) {
			return fmt.Errorf("read %d records with HasLoss %v, expected one of the versions %v and no loss", len(transcript.Records), transcript.HasLoss, versions)
		}
		return err
	}
	if err := requireEither(confirmedVersion, confirmedVersion+1); err != nil {
		return err
	}
	return errors.Join(database.Write(buildVersion(0)...), requireEither(0))
}

func TestPowerLossAtEachCallOfCompactionKeepsConfirmedTranscript(t *testing.T) {
	// Earlier versions are plain appends.
	const firstCheckedVersion = versionCount - 2
	disk, seen := newFileSystem(createDevice(t).directory), stateSet{}
	confirmedVersion, compactionCount := 0, 0
	for _, call := range traceTask(t, disk.root, compactionTask) {
		if call.name == "write" && strings.HasPrefix(call.path, "pipe:") {
			var err error
			confirmedVersion, err = strconv.Atoi(string(call.data))
			require.NoError(t, err)
			clear(seen)
		} else if !disk.applyCall(call) {
			continue
		}
		if confirmedVersion < firstCheckedVersion {
			continue
		}
		if call.name == "renameat" {
			compactionCount++
		}
		disk.visitPowerLosses(t, seen.isSeen, func(description, directory string) {
			if err := checkVersion(directory, confirmedVersion); err != nil {
				t.Fatalf("power loss after version %d and %s of %s, with %s: %v", confirmedVersion, call.name, call.path, description, err)
			}
		})
	}
	if compactionCount != 1 {
		t.Errorf("the writer compacted the file %d times after version %d, expected once", compactionCount, firstCheckedVersion)
	}
}
