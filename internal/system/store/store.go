// Package store is a node's durable key-value storage: one bbolt file in a
// locked data directory that belongs to one validator and one chain. It also opens that directory's [Rounds] and transcript files.
//
// Invariants:
//   - A write is atomic and synced before it returns, and no read returns it earlier.
//   - A read returns the last synced commit, and never waits for a later one.
//   - After one failed commit every write fails, because the kernel may have
//     dropped the dirty pages and a later fsync would not report that.
//   - Open verifies the whole file as it is on the device, and each read and commit verifies
//     the pages that it uses. Corruption is [ErrCorrupt], never a wrong or absent value.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/transcriptfile"
)

const (
	// FileName is the database file inside the data directory.
	FileName = "tuvara.db"
	// RoundDirectoryName is the directory there with the beacon rounds.
	RoundDirectoryName = "rounds"
	// TranscriptDirectoryName is the directory there with the ceremonies' transcripts.
	TranscriptDirectoryName = "transcripts"
	// TokenFileName is the only other file that a node keeps there.
	TokenFileName = "api-token"
	// TakeoverFileName is the file there with which the operator states that every other process of this validator is off
	// and stays off. The node deletes it, so that it confirms no later takeover.
	TakeoverFileName = "confirm-takeover"
	// spareFileName is a file that earlier releases read there, and that may remain.
	spareFileName = "spare"
	// FormatVersion is the format of every open database. Open upgrades the earlier ones.
	FormatVersion = 3
	// MaxKeySize bounds a key and a bucket name, in bytes.
	MaxKeySize = 1024
	// MaxValueSize bounds a value, in bytes.
	MaxValueSize = transcriptfile.MaxValueSize
)

var (
	// ErrCorrupt means that the database file is damaged.
	ErrCorrupt = errors.New("database is corrupt")
	// ErrLocked means that another Store has the data directory open.
	ErrLocked = diskio.ErrLocked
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

// Stats describes the commits since Open and the size of the database. A write of rounds or to a transcript counts as a commit.
type Stats struct {
	CommitCount uint64
	// CommitTime is the total duration of all commits.
	CommitTime time.Duration
	// RunningCommitTime is the age of the oldest commit in progress, without the pauses of the process, or 0.
	RunningCommitTime time.Duration
	// SizeBytes is the used part of the file, reusable pages included.
	SizeBytes int64
}

// Store is an open database. It is safe for concurrent use and runs no goroutine.
type Store struct {
	path string
	// database performs the commits. It shares file with the snapshots.
	database      *bbolt.DB
	file          *os.File
	directoryLock *os.File
	fileIdentity  os.FileInfo
	rounds        *Rounds
	transcripts   *transcripts
	// meter covers the database and the transcripts.
	meter diskio.WriteMeter

	// commitSlot is held by the one caller that commits or closes. It guards previous and hasPanicked.
	commitSlot chan struct{}
	// previous is the snapshot before synced, whose pages the next commit may overwrite.
	previous *snapshot
	// hasPanicked means that bbolt may hold its locks for ever.
	hasPanicked bool

	mutex sync.Mutex
	// synced is the last commit that has succeeded.
	synced *snapshot
	// fault is the first ErrCorrupt after Open, which all later reads and writes return.
	fault error
	// pending collects the writes of the next commit. Its writers block, which bounds it.
	pending *batch
	// unsynced is the batch being committed, or the one whose commit failed.
	unsynced *batch
	closed   bool
}

// Stats returns the current counters.
func (s *Store) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	own, rounds := s.meter.GetStats(), s.rounds.GetStats()
	return Stats{
		CommitCount: own.Count + rounds.Count, CommitTime: own.Time + rounds.Time,
		RunningCommitTime: max(own.RunningTime, rounds.RunningTime), SizeBytes: s.synced.metas.getUsedSize(),
	}
}

// GetDirectory returns the absolute path of the data directory.
func (s *Store) GetDirectory() string { return filepath.Dir(s.path) }

// CheckFile returns an error if the database's path no longer names the open file, or if that file was overwritten.
// A restart would not find what is written to such a file, so every commit fails then.
func (s *Store) CheckFile() error {
	if err := s.checkPath(); err != nil {
		return err
	}
	current := s.getIdleSnapshot()
	if current == nil {
		return nil
	}
	// A commit changes the meta pages, and has checked them before.
	if err := current.checkMetas(); errors.Is(err, ErrCorrupt) && s.getIdleSnapshot() == current {
		return s.recordFault(err)
	}
	return nil
}

// getIdleSnapshot returns nil during a commit and after a failed one.
func (s *Store) getIdleSnapshot() *snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsynced != nil {
		return nil
	}
	return s.synced
}

func (s *Store) checkPath() error {
	current, err := os.Stat(s.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !os.SameFile(current, s.fileIdentity)) {
		return fmt.Errorf("%s was deleted, moved or replaced while the node had it open", FileName)
	}
	return err
}

// Close waits for the writes in progress and releases the data directory.
// Later calls return nil.
func (s *Store) Close() error {
	if s.transcripts != nil {
		s.transcripts.close()
	}
	if s.rounds != nil {
		s.rounds.close()
	}
	s.commitSlot <- struct{}{}
	defer func() { <-s.commitSlot }()
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	if s.hasPanicked {
		// Only the memory map remains.
		return errors.Join(diskio.UnlockAndClose(s.file), diskio.UnlockAndClose(s.directoryLock))
	}
	return errors.Join(s.database.Close(), diskio.UnlockAndClose(s.directoryLock))
}

// runTransaction calls operation in a write transaction, and rolls that back unless
// operation commits it. bbolt's Update is unsuitable: after a panic it walks the
// damaged tree again in a goroutine where nothing can recover.
//
// A panic or a memory fault becomes an error. It is not ErrCorrupt, because a failed read of an intact file causes one too.
func (s *Store) runTransaction(operation func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			s.hasPanicked = true
			err = fmt.Errorf("the file changed or became unreadable during a commit: %v", cause)
		}
	}()
	transaction, err := s.database.Begin(true)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // Fails only after Commit.
	return operation(transaction)
}

// recordFault returns err, and keeps it for all later calls if it is the first ErrCorrupt.
func (s *Store) recordFault(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fault == nil && errors.Is(err, ErrCorrupt) {
		s.fault = err
	}
	return err
}
