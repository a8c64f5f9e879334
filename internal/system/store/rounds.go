package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
)

// highestRoundBucket maps an epoch to a round that its file has held, both big-endian.
const highestRoundBucket = Bucket("highest_rounds")

// Rounds holds the signatures of the beacon rounds. A write uses no commit of the database.
//
// A file cannot reveal its own deletion, or its replacement by an older copy. So the database records each epoch's highest
// round at the moments when no round waits for that: at Open, at Close, and when an epoch is deleted.
type Rounds struct {
	*roundfile.Directory
	store *Store
	// recordMutex keeps the record of a deleted epoch from being written again.
	recordMutex sync.Mutex
}

// GetRounds returns the round files of the data directory.
func (s *Store) GetRounds() *Rounds { return s.rounds }

// Write is [roundfile.Directory.Write], but fails if [Store.CheckFile] does. The next start would delete these rounds with a
// deleted database, or lack their epoch in an older one, and the next commit may be an epoch away.
func (r *Rounds) Write(epoch uint64, records ...roundfile.Record) error {
	if err := r.store.CheckFile(); err != nil {
		return err
	}
	return r.Directory.Write(epoch, records...)
}

// Delete durably removes all rounds of an epoch.
func (r *Rounds) Delete(epoch uint64) error {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	records := append(encodeHighestRounds(r.ListHighestRounds()), Record{Bucket: highestRoundBucket, Key: encodeNumber(epoch)})
	if err := r.store.Write(records...); err != nil {
		return err
	}
	return r.Directory.Delete(epoch)
}

func (r *Rounds) recordHighestRounds() error {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	records := encodeHighestRounds(r.ListHighestRounds())
	if len(records) == 0 {
		return nil
	}
	return r.store.Write(records...)
}

func (r *Rounds) close() {
	r.Close()
	_ = r.recordHighestRounds() // Fails if the store is closed or has failed. The next Open records them.
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func encodeHighestRounds(highestRounds map[uint64]uint64) (records []Record) {
	for epoch, round := range highestRounds {
		records = append(records, Record{Bucket: highestRoundBucket, Key: encodeNumber(epoch), Value: encodeNumber(round)})
	}
	return records
}

func (s *Store) openRounds(logger *slog.Logger) error {
	highestRounds := map[uint64]uint64{}
	scanError := s.Scan(highestRoundBucket, nil, func(key, value []byte) error {
		highestRounds[binary.BigEndian.Uint64(key)] = binary.BigEndian.Uint64(value)
		return nil
	})
	id, err := s.Get(metadataBucket, []byte(databaseIDKey))
	if err := errors.Join(scanError, err); err != nil {
		return err
	}
	files, err := s.openRoundFiles(string(id), highestRounds, logger)
	if err != nil {
		return err
	}
	s.rounds = &Rounds{Directory: files, store: s}
	return s.rounds.recordHighestRounds()
}

func (s *Store) openRoundFiles(databaseID string, highestRounds map[uint64]uint64, logger *slog.Logger) (*roundfile.Directory, error) {
	return roundfile.Open(roundfile.Config{
		Path: s.getRoundPath(), ID: databaseID, ValueSize: len(beacon.Signature{}), HighestRounds: highestRounds, Logger: logger,
	})
}

func (s *Store) getRoundPath() string { return filepath.Join(s.GetDirectory(), RoundDirectoryName) }
