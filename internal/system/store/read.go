package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
)

var errLimitReached = errors.New("record limit reached")

// keyRange selects one key of a bucket, or all keys with a prefix.
type keyRange struct {
	bucket   Bucket
	key      []byte
	isPrefix bool
}

// interval selects the keys from start up to, but not including, end. A nil end is no limit.
type interval struct{ start, end []byte }

func (i interval) containsKey(key []byte) bool {
	return bytes.Compare(key, i.start) >= 0 && (i.end == nil || bytes.Compare(key, i.end) < 0)
}

func (r keyRange) getInterval() interval {
	if !r.isPrefix {
		return interval{start: r.key, end: buildSuccessor(r.key)}
	}
	for index, last := range slices.Backward(r.key) {
		if last < math.MaxUint8 {
			return interval{start: r.key, end: append(bytes.Clone(r.key[:index]), last+1)}
		}
	}
	return interval{start: r.key}
}

// buildSuccessor returns the lowest key above key.
func buildSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// Get returns a copy of the value of key, or nil if it is absent.
func (s *Store) Get(bucket Bucket, key []byte) ([]byte, error) {
	records, err := s.readRecords(bucket, keyRange{key: key}.getInterval(), Ascending, 1)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	return records[0].Value, nil
}

// Scan copies one snapshot of the keys that start with prefix into memory, and
// calls visit for each in key order until it returns an error. visit may keep
// the slices and may call any method of the Store.
func (s *Store) Scan(bucket Bucket, prefix []byte, visit func(key, value []byte) error) error {
	records, err := s.readRecords(bucket, keyRange{key: prefix, isPrefix: true}.getInterval(), Ascending, math.MaxInt)
	if err != nil {
		return err
	}
	return visitInOrder(records, Ascending, func(record Record) error { return visit(record.Key, record.Value) })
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
	if order == Descending {
		return s.readRecords(bucket, interval{end: after}, order, limit)
	}
	return s.readRecords(bucket, interval{start: buildSuccessor(after)}, order, limit)
}

func (s *Store) readRecords(bucket Bucket, keys interval, order Order, limit int) ([]Record, error) {
	return copyRecords(s, bucket, keys, order, limit)
}

func (s *snapshot) readRecords(bucket Bucket, keys interval, order Order, limit int) ([]Record, error) {
	return copyRecords(s, bucket, keys, order, limit)
}

type recordSource interface {
	visitRecords(bucket Bucket, keys interval, order Order, limit int, visit func(key, value []byte)) error
}

func copyRecords(source recordSource, bucket Bucket, keys interval, order Order, limit int) (records []Record, _ error) {
	err := source.visitRecords(bucket, keys, order, limit, func(key, value []byte) {
		records = append(records, Record{Bucket: bucket, Key: bytes.Clone(key), Value: bytes.Clone(value)})
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

// visitRecords reads from the last synced commit, so it does not wait for one in progress. The arguments of visit are valid
// only during its call.
func (s *Store) visitRecords(bucket Bucket, keys interval, order Order, limit int, visit func(key, value []byte)) error {
	current, err := s.acquireSnapshot()
	if err != nil {
		return fmt.Errorf("read %s: %w", s.path, err)
	}
	defer current.readers.Done()
	if err := current.visitRecords(bucket, keys, order, limit, visit); err != nil {
		return fmt.Errorf("read %s: %w", s.path, s.recordFault(err))
	}
	return nil
}

func (s *Store) acquireSnapshot() (*snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return nil, ErrClosed
	}
	if s.fault != nil {
		return nil, s.fault
	}
	s.synced.readers.Add(1)
	return s.synced, nil
}

func (s *snapshot) visitRecords(bucket Bucket, keys interval, order Order, limit int, visit func(key, value []byte)) error {
	root, found := s.buckets[bucket]
	if !found || limit <= 0 {
		return nil
	}
	err := root.visitElements(s.file, keys, order, func(entry element) error {
		value, err := decodeValue(bucket, entry.key, entry.value)
		if err != nil {
			return err
		}
		visit(entry.key, value)
		if limit--; limit == 0 {
			return errLimitReached
		}
		return nil
	})
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

func (s *snapshot) readMetadata() (map[string]string, error) {
	records, err := s.readRecords(metadataBucket, interval{}, Ascending, math.MaxInt)
	metadata := map[string]string{}
	for _, record := range records {
		metadata[string(record.Key)] = string(record.Value)
	}
	return metadata, err
}
