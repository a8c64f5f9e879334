package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"go.etcd.io/bbolt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

const (
	// metadataBucket holds the keys below, as text.
	metadataBucket   = Bucket("store.metadata")
	formatVersionKey = "format_version"
	validatorIDKey   = "validator_id"
	chainIDKey       = "chain_id"
	// databaseIDKey is random. It ties the round files to the announcements and certificates that they belong to.
	databaseIDKey = "database_id"
	// transactionIDKey names the last commit by a release that copies its meta page.
	transactionIDKey = "transaction_id"

	temporarySuffix = ".new"
	// pageSize is fixed so that the file does not depend on the machine.
	pageSize = 4096
	// initialMapSize is address space, not memory. Below it no commit remaps the file.
	initialMapSize = 256 << 20
	// growthStep is how far the sparse file is extended at once, at one fsync each.
	growthStep = 1 << 20
	// fileLockTimeout bounds the wait for a bbolt tool that has the file open.
	fileLockTimeout = time.Second
)

// Open locks directory and opens its database, creating both if needed. It
// refuses, without changing it, a database that is corrupt, has a newer format,
// or belongs to another validator or chain. It upgrades an earlier format. The check and the upgrade stop when ctx ends.
func Open(ctx context.Context, logger *slog.Logger, directory string, id chain.ValidatorID, chainID string) (*Store, error) {
	store, err := openDirectory(ctx, logger, directory, id, chainID)
	if errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w; move %s away and restart to catch up from peers, or restore a backup", err, FileName)
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %q: %w", directory, err)
	}
	return store, nil
}

func openDirectory(ctx context.Context, logger *slog.Logger, directory string, id chain.ValidatorID, chainID string) (*Store, error) {
	if directory == "" {
		return nil, errors.New("path is empty")
	}
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := diskio.CreateDirectory(directory); err != nil {
		return nil, err
	}
	store := &Store{path: filepath.Join(directory, FileName), commitSlot: make(chan struct{}, 1)}
	store.directoryLock, err = diskio.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := store.openDatabase(ctx, logger, id, chainID); err != nil {
		return nil, errors.Join(err, diskio.UnlockAndClose(store.directoryLock))
	}
	if err := store.openEpochFiles(logger); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s *Store) openEpochFiles(logger *slog.Logger) error {
	if err := errors.Join(s.prepareSubdirectories(), s.directoryLock.Sync()); err != nil {
		return err
	}
	if err := s.openTranscripts(logger); err != nil {
		return err
	}
	return s.openRounds(logger)
}

func (s *Store) openDatabase(ctx context.Context, logger *slog.Logger, id chain.ValidatorID, chainID string) error {
	_, err := os.Lstat(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = s.createDatabase(id, chainID)
	} else if err == nil {
		err = s.openExistingFile(ctx, logger, id, chainID)
	}
	if err != nil {
		return err
	}
	if err := s.loadFile(); err != nil {
		_ = diskio.UnlockAndClose(s.file) // Fails if bbolt has closed the file.
		return err
	}
	return nil
}

// openFile replaces s.file, unless it fails.
func (s *Store) openFile() error {
	file, err := os.OpenFile(s.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	diskio.DisableAccessTime(file)
	diskio.DisableReadahead(file)
	if err := checkOwner(file); err != nil {
		return errors.Join(err, file.Close())
	}
	if s.file != nil {
		_ = diskio.UnlockAndClose(s.file) // The upgrade has unlinked it.
	}
	s.file = file
	return nil
}

// openExistingFile opens, checks and upgrades the database.
func (s *Store) openExistingFile(ctx context.Context, logger *slog.Logger, id chain.ValidatorID, chainID string) error {
	if err := s.openFile(); err != nil {
		return err
	}
	var report checkReport
	err := recoverFile(logger, s.file, func() error {
		report = checkFile(ctx, logger, s.path)
		return acceptDatabase(report, id, chainID)
	})
	if version := report.Metadata[formatVersionKey]; err == nil && isEarlierFormat(version) {
		logger.Info("upgrading the database; earlier releases cannot open it afterwards", "from_format", version, "to_format", FormatVersion)
		if err = s.upgradeDatabase(ctx, logger, newIdentity(id, chainID)); err != nil {
			err = fmt.Errorf("upgrade %s from format %s to %d: %w", FileName, version, FormatVersion, err)
		}
	}
	if err != nil {
		return errors.Join(err, diskio.UnlockAndClose(s.file))
	}
	return nil
}

// recoverFile calls check on an existing file as it is on the device. If that accepts it, it completes the last commit,
// whose writer may have stopped before the copy of its meta page: a repeated write confirms that commit without a new one.
func recoverFile(logger *slog.Logger, file *os.File, check func() error) error {
	if err := lockFile(file); err != nil {
		return err
	}
	metas, err := readMetas(file)
	if err != nil {
		return err
	}
	// The upgrade replaces such a file. Its meta pages may have no copy, so a power loss during a write of one would lose it.
	if metas.isValid(metas.getCopyPageID()) && hasEarlierFormat(file, metas) {
		return check()
	}
	if err := syncWithDevice(file, metas); err != nil {
		return err
	}
	if !metas.isValid(metas.getCopyPageID()) {
		return repairMeta(logger, file, metas, check)
	}
	if err := check(); err != nil {
		return err
	}
	_, err = copyNewestMeta(file, metas, file.Sync)
	return err
}

func (s *Store) loadFile() (err error) {
	// Also for an existing file: its creator may have been killed just after the rename.
	if err := errors.Join(restrictMode(filepath.Dir(s.path)), restrictMode(s.path), s.directoryLock.Sync()); err != nil {
		return err
	}
	s.fileIdentity, err = s.file.Stat()
	if err != nil {
		return err
	}
	s.database, err = openBolt(s.path, true, func(string, int, os.FileMode) (*os.File, error) { return s.file, nil })
	if err != nil {
		return err
	}
	// bbolt has just committed if the file had no stored free list.
	metas, err := readMetas(s.file)
	if err == nil {
		s.synced, err = loadSnapshot(s.file, metas, nil)
	}
	if err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

// openBolt stores the free list. That costs one page in every commit, and saves mapping the whole file at each start.
func openBolt(path string, syncCommits bool, openFile func(string, int, os.FileMode) (*os.File, error)) (*bbolt.DB, error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{
		OpenFile:        openFile,
		Timeout:         fileLockTimeout,
		PageSize:        pageSize,
		InitialMmapSize: initialMapSize,
		NoSync:          !syncCommits,
		NoGrowSync:      !syncCommits,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", filepath.Base(path), err)
	}
	database.AllocSize = growthStep
	return database, nil
}

// acceptDatabase checks an existing file's report and owner.
func acceptDatabase(report checkReport, id chain.ValidatorID, chainID string) error {
	metadata, err := report.Metadata, report.getError()
	// A newer format may fail this release's verification, so its version takes precedence.
	if version, found := metadata[formatVersionKey]; found && !isSupportedFormat(version) {
		return fmt.Errorf("%s has format version %.16s, but this release supports only up to %d; upgrade tuvara", FileName, version, FormatVersion)
	}
	switch {
	case err != nil:
		return err
	case metadata[formatVersionKey] == "":
		return fmt.Errorf("%w: %s has no format version", ErrCorrupt, FileName)
	case metadata[validatorIDKey] != id.String():
		return fmt.Errorf("belongs to the identity of validator %s, but the key file has id %s", metadata[validatorIDKey], id)
	case metadata[chainIDKey] != chainID:
		return fmt.Errorf("belongs to chain_id %q, but the network file has chain_id %q", metadata[chainIDKey], chainID)
	}
	return nil
}

func isSupportedFormat(version string) bool {
	return isEarlierFormat(version) || version == strconv.Itoa(FormatVersion)
}
