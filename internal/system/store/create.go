package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// identity is the metadata with which a database is created.
type identity map[string]string

func newIdentity(id chain.ValidatorID, chainID string) identity {
	return identity{formatVersionKey: strconv.Itoa(FormatVersion), validatorIDKey: id.String(), chainIDKey: chainID, databaseIDKey: rand.Text()}
}

func (s *Store) createDatabase(id chain.ValidatorID, chainID string) error {
	if err := s.replaceDatabase(s.path, newIdentity(id, chainID), func(*bbolt.DB) error { return nil }); err != nil {
		return fmt.Errorf("create %s: %w", FileName, err)
	}
	return nil
}

// replaceDatabase builds a database under a temporary name, lets fill add to it, renames it to path and opens it as s.file.
// So a crash leaves either the earlier state or a complete database. The round and transcript files of any other database are deleted first.
func (s *Store) replaceDatabase(path string, metadata identity, fill func(*bbolt.DB) error) error {
	if err := s.prepareSubdirectories(); err != nil {
		return err
	}
	if err := s.removeEpochFiles(); err != nil {
		return err
	}
	temporaryPath := path + temporarySuffix
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := buildDatabase(temporaryPath, metadata, fill); err != nil {
		// The cause may be a full disk, on which the earlier release must still be able to run.
		_ = errors.Join(os.Remove(temporaryPath), s.removeEpochFiles())
		return err
	}
	// The subdirectories' entries must be durable before the rename is.
	if err := errors.Join(s.directoryLock.Sync(), diskio.SyncParent(s.GetDirectory())); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	if filepath.Dir(path) != s.GetDirectory() {
		if err := diskio.SyncParent(path); err != nil {
			return err
		}
	}
	return s.openFile()
}

// buildDatabase syncs the file once, at the end.
func buildDatabase(path string, metadata identity, fill func(*bbolt.DB) error) error {
	var file *os.File
	// In a shared directory, another user may have created the name again.
	database, err := openBolt(path, false, func(path string, flags int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(path, flags|os.O_EXCL, mode)
		return file, err
	})
	if err != nil {
		return err
	}
	var records []Record
	for key, value := range metadata {
		records = append(records, Record{Bucket: metadataBucket, Key: []byte(key), Value: []byte(value)})
	}
	err = addRecords(database, records)
	if err == nil {
		err = fill(database)
	}
	var metas metaPair
	if err == nil {
		metas, err = readMetas(file)
	}
	if err == nil {
		_, err = copyNewestMeta(file, metas, file.Sync)
	}
	return errors.Join(err, database.Close())
}

// addRecords commits only a change, because the repair of a meta page relies on transactionIDKey.
func addRecords(database *bbolt.DB, records []Record) error {
	transaction, err := database.Begin(true)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // Fails only after Commit.
	isModified, err := applyChanges(transaction, convertRecords(records))
	if err != nil || !isModified {
		return err
	}
	return transaction.Commit()
}
