package store

import (
	"bytes"
	"strconv"

	"go.etcd.io/bbolt"
)

// editor applies changes to one write transaction.
type editor struct {
	transaction *bbolt.Tx
	// checksumTotal is the sum of all records' checksums, modulo 2^64.
	checksumTotal uint64
	modified      bool
}

// applyChanges also updates the checksum total, by which Open detects a missing
// or stale record. The total is the sequence number of metadataBucket, which is
// inline in the root page that every commit rewrites, so it costs no I/O.
func applyChanges(transaction *bbolt.Tx, changes []change) (modified bool, err error) {
	metadata, err := transaction.CreateBucketIfNotExists([]byte(metadataBucket))
	if err != nil {
		return false, err
	}
	edit := editor{transaction: transaction, checksumTotal: metadata.Sequence()}
	for _, change := range changes {
		if change.value == nil {
			err = edit.deleteRange(change.keyRange)
		} else {
			err = edit.putRecord(Record{Bucket: change.bucket, Key: change.key, Value: change.value})
		}
		if err != nil {
			return false, err
		}
	}
	if !edit.modified {
		return false, nil
	}
	if err := edit.putRecord(Record{metadataBucket, []byte(transactionIDKey), []byte(strconv.Itoa(transaction.ID()))}); err != nil {
		return false, err
	}
	return true, metadata.SetSequence(edit.checksumTotal)
}

func (e *editor) putRecord(record Record) error {
	bucket, err := e.transaction.CreateBucketIfNotExists([]byte(record.Bucket))
	if err != nil {
		return err
	}
	previous, stored := bucket.Get(record.Key), encodeValue(record)
	if bytes.Equal(previous, stored) {
		return nil
	}
	e.checksumTotal += readChecksum(stored) - readChecksum(previous)
	e.modified = true
	return bucket.Put(record.Key, stored)
}

func (e *editor) deleteRange(keys keyRange) error {
	bucket := e.transaction.Bucket([]byte(keys.bucket))
	if bucket == nil {
		return nil
	}
	// A bbolt cursor skips entries if its bucket changes, so collect the keys first.
	var matches [][]byte
	cursor, selected := bucket.Cursor(), keys.getInterval()
	for key, stored := cursor.Seek(keys.key); key != nil && selected.containsKey(key); key, stored = cursor.Next() {
		matches = append(matches, key)
		e.checksumTotal -= readChecksum(stored)
		e.modified = true
	}
	for _, key := range matches {
		if err := bucket.Delete(key); err != nil {
			return err
		}
	}
	return nil
}
