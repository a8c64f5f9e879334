package store

import (
	"bytes"
	"fmt"
	"iter"

	"go.etcd.io/bbolt"
)

// keyRange selects one key of a bucket, or all keys with a prefix.
type keyRange struct {
	bucket   Bucket
	key      []byte
	isPrefix bool
}

func (r keyRange) containsKey(key []byte) bool {
	return bytes.HasPrefix(key, r.key) && (r.isPrefix || len(key) == len(r.key))
}

func (r keyRange) overlapsRange(other keyRange) bool {
	return r.bucket == other.bucket && (r.containsKey(other.key) || other.containsKey(r.key))
}

// iterateEntries yields the keys and stored forms in the range, in key order.
// They are valid only inside the transaction.
func (r keyRange) iterateEntries(transaction *bbolt.Tx) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) {
		bucket := transaction.Bucket([]byte(r.bucket))
		if bucket == nil {
			return
		}
		cursor := bucket.Cursor()
		key, stored := cursor.Seek(r.key)
		for key != nil && r.containsKey(key) && yield(key, stored) {
			key, stored = cursor.Next()
		}
	}
}

// Get returns a copy of the value of key, or nil if it is absent.
func (s *Store) Get(bucket Bucket, key []byte) ([]byte, error) {
	records, err := s.readRange(keyRange{bucket: bucket, key: key})
	if err != nil || len(records) == 0 {
		return nil, err
	}
	return records[0].Value, nil
}

// Scan copies one snapshot of the keys that start with prefix into memory, and
// calls visit for each in key order until it returns an error. visit may keep
// the slices and may call any method of the Store.
func (s *Store) Scan(bucket Bucket, prefix []byte, visit func(key, value []byte) error) error {
	records, err := s.readRange(keyRange{bucket: bucket, key: prefix, isPrefix: true})
	if err != nil {
		return err
	}
	for _, record := range records {
		if err := visit(record.Key, record.Value); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readRange(keys keyRange) ([]Record, error) {
	var records []Record
	err := s.runTransaction(false, func(transaction *bbolt.Tx) error {
		for key, stored := range keys.iterateEntries(transaction) {
			value, err := decodeValue(keys.bucket, key, stored)
			if err != nil {
				return err
			}
			records = append(records, Record{Bucket: keys.bucket, Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path, err)
	}
	if err := s.waitUntilSynced(keys); err != nil {
		return nil, err
	}
	return records, nil
}

// waitUntilSynced blocks while a commit that changes keys is in progress. bbolt
// shows a commit to readers before its last fdatasync has returned.
func (s *Store) waitUntilSynced(keys keyRange) error {
	s.mutex.Lock()
	unsynced := s.unsynced
	s.mutex.Unlock()
	if unsynced == nil {
		return nil
	}
	for _, change := range unsynced.changes {
		if change.overlapsRange(keys) {
			<-unsynced.done
			return unsynced.err
		}
	}
	return nil
}
