// Package store is a node's durable key-value storage: one bbolt file in a
// locked data directory that belongs to one validator and one chain.
//
// Invariants:
//   - A write is atomic and synced before it returns, and no read returns it earlier.
//   - After one failed commit every write fails, because the kernel may have
//     dropped the dirty pages and a later fsync would not report that.
//   - Open verifies the whole file, and each read verifies a checksum. Corruption
//     is [ErrCorrupt], never a wrong value.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

const (
	// FileName is the database file inside the data directory.
	FileName = "tuvara.db"
	// TokenFileName is the only other file that a node keeps there.
	TokenFileName = "api-token"
	// FormatVersion is the newest database format that this release opens.
	FormatVersion = 2
	// initialFormatVersion is the format of a new database, which older releases open too: see [BuildFormatRecord].
	initialFormatVersion = 1
	// MaxKeySize bounds a key and a bucket name, in bytes.
	MaxKeySize = 1024
	// MaxValueSize bounds a value, in bytes.
	MaxValueSize = 32 << 20
)

var (
	// ErrCorrupt means that the database file is damaged.
	ErrCorrupt = errors.New("database is corrupt")
	// ErrLocked means that another Store has the data directory open.
	ErrLocked = errors.New("locked by another process")
	// ErrClosed is returned by operations after Close.
	ErrClosed = errors.New("store is closed")
)

// Bucket names a key space. It is created on the first write.
type Bucket string

// Record is one change. A nil Value deletes the key; an empty Value is stored.
type Record struct {
	Bucket     Bucket
	Key, Value []byte
}

// Stats describes the commits since Open and the size of the database.
type Stats struct {
	CommitCount uint64
	// CommitTime is the total duration of all commits.
	CommitTime time.Duration
	// RunningCommitTime is the age of the commit in progress, or 0.
	RunningCommitTime time.Duration
	// SizeBytes is the used part of the file, reusable pages included.
	SizeBytes int64
}

// Store is an open database. It is safe for concurrent use and runs no goroutine.
type Store struct {
	path          string
	database      *bbolt.DB
	directoryLock *os.File
	fileIdentity  os.FileInfo
	// commitSlot is held by the one caller that commits or closes.
	commitSlot chan struct{}
	// fault is the first ErrCorrupt after Open. No call enters bbolt after it,
	// because a panic may have left bbolt's locks held.
	fault atomic.Pointer[error]

	mutex sync.Mutex
	// pending collects the writes of the next commit. Its writers block, which bounds it.
	pending *batch
	// unsynced is the batch being committed, or the one whose commit failed.
	unsynced *batch
	closed   bool
	stats    Stats
}

// Stats returns the current counters.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	if s.unsynced != nil {
		stats.RunningCommitTime = time.Since(s.unsynced.startedAt)
	}
	return stats
}

// CheckFile returns an error if the database's path no longer names the open file. A restart would not find what is
// written to such a file, so every commit fails then.
func (s *Store) CheckFile() error {
	current, err := os.Stat(s.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !os.SameFile(current, s.fileIdentity)) {
		return fmt.Errorf("%s was deleted, moved or replaced while the node had it open", FileName)
	}
	return err
}

// Close waits for the commit in progress and releases the data directory.
// Later calls return nil.
func (s *Store) Close() error {
	s.commitSlot <- struct{}{}
	defer func() { <-s.commitSlot }()
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	return errors.Join(s.catchFault(s.database.Close), unlockDirectory(s.directoryLock))
}

// runTransaction calls operation in a transaction, and rolls that back unless
// operation commits it. bbolt's Update is unsuitable: after a panic it walks the
// damaged tree again in a goroutine where nothing can recover.
func (s *Store) runTransaction(writable bool, operation func(*bbolt.Tx) error) error {
	return s.catchFault(func() error {
		transaction, err := s.database.Begin(writable)
		if errors.Is(err, bolterrors.ErrDatabaseNotOpen) {
			return ErrClosed
		} else if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }() // Fails only after Commit.
		return operation(transaction)
	})
}

// catchFault converts a panic or a memory fault, which is how bbolt meets a
// file that was damaged while open, to ErrCorrupt for this and all later calls.
func (s *Store) catchFault(operation func() error) (err error) {
	if fault := s.fault.Load(); fault != nil {
		return *fault
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
		if errors.Is(err, ErrCorrupt) {
			fault := err
			s.fault.CompareAndSwap(nil, &fault)
		}
	}()
	return operation()
}
