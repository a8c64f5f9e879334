package store

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// change stores value under one key, or deletes a range if value is nil.
type change struct {
	keyRange
	value []byte
}

// batch is the changes that share one commit. err is set before done is closed.
type batch struct {
	changes []change
	done    chan struct{}
	err     error
}

// Write applies records atomically and in order, and returns when they are
// synced. Calls that arrive during a commit share the next one. A write that
// changes nothing needs no sync. An invalid record fails only its own call; after
// a failed commit every call fails.
//
// Records of [TranscriptBucket] are an exception: they are synced first, and are atomic only among those of their epoch.
// The database is not written without other records.
func (s *Store) Write(records ...Record) error {
	if slices.ContainsFunc(records, func(record Record) bool { return record.Bucket == TranscriptBucket }) {
		return s.transcripts.writeRecords(records)
	}
	return s.submitRecords(records...)
}

func (s *Store) submitRecords(records ...Record) error {
	return s.submitChanges(convertRecords(records))
}

func convertRecords(records []Record) []change {
	changes := make([]change, len(records))
	for index, record := range records {
		changes[index] = convertRecord(record)
	}
	return changes
}

func convertRecord(record Record) change {
	return change{keyRange{bucket: record.Bucket, key: record.Key}, record.Value}
}

// DeletePrefix deletes all keys of bucket that start with prefix, like one Write.
func (s *Store) DeletePrefix(bucket Bucket, prefix []byte) error {
	return s.submitChanges([]change{{keyRange: keyRange{bucket: bucket, key: prefix, isPrefix: true}}})
}

func (c change) validate() error {
	switch {
	case c.bucket == "" || c.bucket == metadataBucket || len(c.bucket) > MaxKeySize:
		return fmt.Errorf("bucket name %.64q is empty, reserved or longer than %d bytes", c.bucket, MaxKeySize)
	case (len(c.key) == 0 && !c.isPrefix) || len(c.key) > MaxKeySize:
		return fmt.Errorf("key in bucket %q has %d bytes, expected 1 to %d", c.bucket, len(c.key), MaxKeySize)
	case len(c.value) > MaxValueSize:
		return fmt.Errorf("value of key %x in bucket %q has %d bytes, limit %d", c.key, c.bucket, len(c.value), MaxValueSize)
	}
	return nil
}

// submitChanges joins the pending batch. The first of its writers to get the
// commit slot commits it for all of them.
func (s *Store) submitChanges(changes []change) error {
	for _, change := range changes {
		if err := change.validate(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	if s.pending == nil {
		s.pending = &batch{done: make(chan struct{})}
	}
	joined := s.pending
	joined.changes = append(joined.changes, changes...)
	s.mutex.Unlock()

	select {
	case <-joined.done:
	case s.commitSlot <- struct{}{}:
		select {
		case <-joined.done:
		default:
			joined.err = s.commitPending()
			close(joined.done)
		}
		<-s.commitSlot
	}
	return joined.err
}

// commitPending requires the commit slot.
func (s *Store) commitPending() error {
	changes, err := s.takePending()
	if err != nil {
		return err
	}
	if err := s.recordFault(s.commitChanges(changes)); err != nil {
		return fmt.Errorf("write %s: %w", s.path, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsynced = nil
	return nil
}

func (s *Store) takePending() ([]change, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.pending
	s.pending = nil
	if s.closed {
		return nil, ErrClosed
	}
	if s.unsynced != nil {
		return nil, s.unsynced.err
	}
	s.unsynced = taken
	return taken.changes, nil
}

func (s *Store) commitChanges(changes []change) (err error) {
	committed, finish := false, s.meter.StartWrite()
	defer func() { finish(committed && err == nil) }()
	current, err := s.acquireSnapshot()
	if err != nil {
		return err
	}
	defer current.readers.Done()
	if s.previous != nil {
		s.previous.readers.Wait()
	}
	known, err := current.prepareCommit(changes)
	if err != nil {
		return err
	}
	err = s.runTransaction(func(transaction *bbolt.Tx) (err error) {
		committed, err = applyChanges(transaction, changes)
		if err != nil || !committed {
			return err
		}
		return transaction.Commit()
	})
	if err != nil {
		return err
	}
	if !committed {
		return s.checkPath()
	}
	next, err := s.completeCommit(current.metas.getNewest().getTransactionID()+1, known)
	if err := cmp.Or(err, s.checkPath()); err != nil {
		return err
	}
	// bbolt maps each page that it changes, and the kernel its neighbours. The resident set would so grow with the file, by each
	// epoch's records.
	diskio.UnmapPages(s.database.Info().Data, current.metas.getUsedSize())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.previous = current
	s.synced = next
	return nil
}

// completeCommit syncs the copy of the meta page that bbolt has written for transactionID, and loads that commit.
func (s *Store) completeCommit(transactionID uint64, known pageSet) (*snapshot, error) {
	metas, err := readMetas(s.file)
	if err != nil {
		return nil, err
	}
	if storedID := metas.getNewest().getTransactionID(); storedID != transactionID {
		return nil, fmt.Errorf("%w: the newest meta page has transaction ID %d, expected %d", ErrCorrupt, storedID, transactionID)
	}
	metas, err = copyNewestMeta(s.file, metas, s.database.Sync)
	if err != nil {
		return nil, err
	}
	return loadSnapshot(s.file, metas, known)
}
