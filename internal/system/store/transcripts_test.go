package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func buildTranscriptRecord(epoch uint64) Record {
	return Record{Bucket: TranscriptBucket, Key: append(encodeNumber(epoch), "key"...), Value: []byte("value")}
}

func expectTranscript(t *testing.T, store *Store, epoch uint64, recordCount int, hasLoss bool) {
	t.Helper()
	transcript, err := store.ReadTranscript(epoch, func(string) Selection { return SelectRecord })
	if err != nil || len(transcript.Records) != recordCount || transcript.HasLoss != hasLoss {
		t.Errorf("epoch %d has %+v, %v; expected %d records and HasLoss %t", epoch, transcript, err, recordCount, hasLoss)
	}
}

func TestLossOfTranscriptIsKeptUntilItsDeletion(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	require.NoError(t, errors.Join(store.Write(buildTranscriptRecord(1), buildTranscriptRecord(2)), store.Close()))
	require.NoError(t, os.Remove(store.getTranscriptPaths().GetPath(1)))
	for range 2 {
		store = openStore(t, directory)
		expectTranscript(t, store, 1, 0, true)
		expectTranscript(t, store, 2, 1, false)
		require.NoError(t, store.Close())
	}
	store = openStore(t, directory)
	require.NoError(t, errors.Join(store.DeleteTranscript(1), store.Write(buildTranscriptRecord(1))))
	expectTranscript(t, store, 1, 1, false)
}

func TestTranscriptsBelongToOneDatabase(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	require.NoError(t, errors.Join(store.Write(buildTranscriptRecord(1)), os.Remove(filepath.Join(directory, FileName))))
	if err := store.Write(buildTranscriptRecord(1)); err == nil {
		t.Error("Write has confirmed a record that the next start deletes")
	}
	require.NoError(t, store.Close())
	expectTranscript(t, openStore(t, directory), 1, 0, false)
	if epochs, err := store.getTranscriptPaths().ListEpochs(); err != nil || len(epochs) > 0 {
		t.Errorf("the files of the epochs %v remain, with error %v", epochs, err)
	}
}

func TestFailedAppendFailsLaterOnesAndKeepsEarlierRecords(t *testing.T) {
	if !require.OwnProcess(t) {
		return
	}
	directory := t.TempDir()
	store := openStore(t, directory)
	require.NoError(t, store.Write(buildTranscriptRecord(1)))
	large := Record{Bucket: TranscriptBucket, Key: append(encodeNumber(1), "large"...), Value: make([]byte, 2*growthStep)}
	var err error
	runWithFileSizeLimit(t, growthStep, func() { err = store.Write(large, Record{testBucket, []byte("key"), []byte("value")}) })
	if laterError := store.Write(buildTranscriptRecord(1)); err == nil || laterError == nil {
		t.Errorf("the writes returned %v and %v, expected two errors", err, laterError)
	}
	require.NoError(t, store.Close())
	store = openStore(t, directory)
	expectTranscript(t, store, 1, 1, false)
	if stored := readBucket(t, store, testBucket, ""); len(stored) > 0 {
		t.Errorf("the database has %v of the failed write", stored)
	}
}
