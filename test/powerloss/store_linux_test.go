//go:build e2e

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	pageSize = 4096
	// tornSize ends a torn write in the middle of a meta page's fields.
	tornSize    = 60
	testChainID = "tuvara-test"
)

var (
	testID          = chain.ValidatorID{1}
	sequenceKey     = []byte("sequence")
	sequenceBuckets = [2]store.Bucket{"first", "second"}
)

func openStore(directory string) (*store.Store, error) {
	return store.Open(context.Background(), slog.Default(), directory, testID, testChainID)
}

// writeSequences stores each sequence number in two buckets, and then confirms it to output.
func writeSequences(directory string, first, last int, output io.Writer) error {
	database, err := openStore(directory)
	if err != nil {
		return err
	}
	for sequence := first; sequence <= last; sequence++ {
		value := fmt.Appendf(nil, "%*d", sequence*1500, sequence)
		err := database.Write(store.Record{Bucket: sequenceBuckets[0], Key: sequenceKey, Value: value}, store.Record{Bucket: sequenceBuckets[1], Key: sequenceKey, Value: value})
		if err != nil {
			return err
		}
		fmt.Fprint(output, sequence)
	}
	return database.Close()
}

// device models a disk that keeps only what a sync has covered.
type device struct {
	directory string
	content   []byte
	unsynced  []systemCall
	// hasEntry means that the directory's entry for the database is durable.
	isRenamed, hasEntry bool
	confirmedSequence   int
}

func applyCalls(content []byte, calls ...systemCall) []byte {
	content = bytes.Clone(content)
	for _, call := range calls {
		content = append(content, make([]byte, max(0, call.position+len(call.data)-len(content)))...)
		copy(content[call.position:], call.data)
	}
	return content
}

// replayCalls checks a power loss after each confirmation, and during each write with each of its outcomes.
func (d *device) replayCalls(t *testing.T, calls []systemCall) {
	for _, call := range calls {
		switch {
		case call.name == "write" && strings.HasPrefix(call.path, "pipe:"):
			var err error
			d.confirmedSequence, err = strconv.Atoi(string(call.data))
			require.NoError(t, err)
			d.checkRestart(t, "after the confirmation", d.content)
		case call.name == "renameat":
			d.isRenamed = true
			d.checkContent(t, "after the rename", d.content)
		case call.name == "openat" || call.name == "mkdirat" || call.name == "unlinkat":
		case call.path == d.directory:
			d.hasEntry = d.hasEntry || d.isRenamed
		case !strings.HasPrefix(call.path, filepath.Join(d.directory, store.FileName)):
		case call.name == "fsync" || call.name == "fdatasync":
			d.content = applyCalls(d.content, d.unsynced...)
			d.unsynced = nil
		default:
			d.unsynced = append(d.unsynced, call)
			for outcome, data := range map[string][]byte{
				"complete": call.data, "torn": call.data[:min(len(call.data), tornSize)], "garbled": bytes.Repeat([]byte{0xa5}, len(call.data)),
			} {
				d.checkRestart(t, fmt.Sprintf("with a %s write at offset %d", outcome, call.position), applyCalls(d.content, systemCall{data: data, position: call.position}))
			}
		}
	}
}

func (d *device) checkRestart(t *testing.T, moment string, content []byte) {
	if d.hasEntry {
		d.checkContent(t, moment, content)
	} else if d.confirmedSequence > 0 {
		t.Fatalf("sequence %d was confirmed before the directory was synced", d.confirmedSequence)
	}
}

func (d *device) checkContent(t *testing.T, moment string, content []byte) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, store.FileName), content, 0o600))
	database, err := openStore(directory)
	if err != nil {
		t.Fatalf("power loss %s, after sequence %d: %v", moment, d.confirmedSequence, err)
	}
	defer database.Close()
	var sequences [2]int
	for index, bucket := range sequenceBuckets {
		value, err := database.Get(bucket, sequenceKey)
		require.NoError(t, err)
		sequences[index], _ = strconv.Atoi(string(bytes.TrimSpace(value))) // An absent value is sequence 0.
	}
	if sequences[0] != sequences[1] || sequences[0] < d.confirmedSequence {
		t.Fatalf("power loss %s: stored sequences are %v, expected equal values of at least %d", moment, sequences, d.confirmedSequence)
	}
}

func (d *device) runWriter(t *testing.T, first, last int) {
	d.replayCalls(t, traceTask(t, d.directory, fmt.Sprint(sequencesTask, " ", first, last)))
	if d.confirmedSequence != last {
		t.Fatalf("the trace ends with sequence %d, expected %d", d.confirmedSequence, last)
	}
}

func createDevice(t *testing.T) *device {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	return &device{directory: directory}
}

func TestPowerLossKeepsConfirmedWritesAndCausesNoRefusal(t *testing.T) {
	disk := createDevice(t)
	disk.runWriter(t, 1, 2)
	disk.runWriter(t, 3, 3)
}

// After a failed write, Linux keeps the page in its cache and marks it clean. Here the real file is that cache.
func TestRestartAfterFailedMetaWriteConfirmsOnlyWhatIsOnTheDevice(t *testing.T) {
	disk := createDevice(t)
	path := filepath.Join(disk.directory, store.FileName)
	writeAndRead := func(sequence int) []byte {
		require.NoError(t, writeSequences(disk.directory, sequence, sequence, io.Discard))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	before, after := writeAndRead(1), writeAndRead(2)
	disk.content = applyCalls(after, systemCall{data: before[:2*pageSize]})
	disk.hasEntry = true
	disk.confirmedSequence = 1
	// Sequence 2 has transaction ID 4, so its commit ends with the failed write of page 0.
	require.NoError(t, os.WriteFile(path, applyCalls(disk.content, systemCall{data: after[:pageSize]}), 0o600))
	disk.runWriter(t, 2, 3)
}
