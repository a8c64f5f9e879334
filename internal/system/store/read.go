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
	keys := keyRange{bucket: bucket, key: key}
	records, err := s.readEntries(keys, keys.iterateEntries)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	return records[0].Value, nil
}

// Scan copies one snapshot of the keys that start with prefix into memory, and
// calls visit for each in key order until it returns an error. visit may keep
// the slices and may call any method of the Store.
func (s *Store) Scan(bucket Bucket, prefix []byte, visit func(key, value []byte) error) error {
	keys := keyRange{bucket: bucket, key: prefix, isPrefix: true}
	records, err := s.readEntries(keys, keys.iterateEntries)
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

// Order is a direction in the order of keys.
type Order bool

// The directions.
const (
	Ascending  Order = false
	Descending Order = true
)

// ReadPage returns up to limit records whose keys follow after in order. With a nil after it begins at that order's first key.
func (s *Store) ReadPage(bucket Bucket, after []byte, limit int, order Order) ([]Record, error) {
	return s.readEntries(keyRange{bucket: bucket, isPrefix: true}, func(transaction *bbolt.Tx) iter.Seq2[[]byte, []byte] {
		return func(yield func(key, stored []byte) bool) {
			entries := transaction.Bucket([]byte(bucket))
			if entries == nil {
				return
			}
			cursor := entries.Cursor()
			advance := cursor.Next
			key, stored := cursor.Seek(after)
			if order == Descending {
				advance = cursor.Prev
			}
			if order == Descending && (after == nil || key == nil) {
				key, stored = cursor.Last()
			} else if order == Descending || bytes.Equal(key, after) {
				key, stored = advance()
			}
			for count := 0; count < limit && key != nil && yield(key, stored); count++ {
				key, stored = advance()
			}
		}
	})
}

// readEntries verifies and copies the entries that iterate yields, which must lie in keys.
func (s *Store) readEntries(keys keyRange, iterate func(*bbolt.Tx) iter.Seq2[[]byte, []byte]) ([]Record, error) {
	var records []Record
	err := s.runTransaction(false, func(transaction *bbolt.Tx) error {
		for key, stored := range iterate(transaction) {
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
