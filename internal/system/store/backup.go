package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// A backup needs the running node only for the database, whose commits overwrite pages. It asks through files in the data directory,
// so the right to read the shares remains that of the file system. Round and transcript files survive a power loss at any point of
// a write, and their heads come first, so a copy from their start to their end is valid at any time.
const (
	// backupRequestName is the file that a backup creates, and that the node deletes once it has written backupCopyName.
	backupRequestName = "backup-request"
	backupCopyName    = FileName + ".backup"

	backupTimeout      = time.Minute
	backupPollInterval = 50 * time.Millisecond
	// backupReserveBytes stay free after each copied file, because a node stops at its first failed write.
	backupReserveBytes = 64 << 20
)

// AnswerBackupRequest copies the database if [Backup] has asked for that. The caller polls it every few seconds.
func (s *Store) AnswerBackupRequest() error {
	requestPath, copyPath := filepath.Join(s.GetDirectory(), backupRequestName), filepath.Join(s.GetDirectory(), backupCopyName)
	if _, err := os.Lstat(requestPath); err != nil {
		// A backup that was killed leaves the copy, which would keep shares past their pruning.
		if info, err := os.Lstat(copyPath); err == nil && time.Since(info.ModTime()) > backupTimeout {
			return os.Remove(copyPath)
		}
		return nil
	}
	_ = os.Remove(copyPath) // Any other failure than a missing file also fails the creation.
	err := s.copyDatabase(copyPath)
	if err != nil {
		_ = os.Remove(copyPath) // The cause may be a full disk.
	}
	return errors.Join(err, os.Remove(requestPath))
}

// copyDatabase delays commits while it writes to the page cache. The backup syncs its own copy.
func (s *Store) copyDatabase(path string) error {
	s.commitSlot <- struct{}{}
	defer func() { <-s.commitSlot }()
	current := s.getIdleSnapshot()
	if current == nil {
		return errors.New("the last commit has failed")
	}
	size := current.metas.getUsedSize()
	return writeCopy(path, io.NewSectionReader(s.file, 0, size), size)
}

// writeCopy creates the file path with the content of source, which has about size bytes.
func writeCopy(path string, source io.Reader, size int64) error {
	freeBytes, err := diskio.ReadFreeBytes(filepath.Dir(path))
	if err != nil {
		return err
	}
	if freeBytes < uint64(size)+backupReserveBytes {
		return fmt.Errorf("%s needs %d bytes and a reserve of %d MiB, but its file system has %d MiB free: %w",
			path, size, backupReserveBytes>>20, freeBytes>>20, syscall.ENOSPC)
	}
	target, err := diskio.OpenPrivate(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// Backup durably creates the data directory destination with everything that was synced in source before the call, whether a node
// runs there or not. It checks the copy as a start does, and writes records to it. destination appears only when it is complete.
func Backup(ctx context.Context, logger *slog.Logger, source, destination string, records ...Record) (err error) {
	resolved, err := resolveDestination(source, destination)
	if err != nil {
		return fmt.Errorf("backup directory %q: %w", destination, err)
	}
	root, err := os.OpenRoot(source)
	if err != nil {
		return fmt.Errorf("data directory: %w", err)
	}
	defer root.Close()
	database, err := root.Stat(FileName)
	if err != nil {
		return fmt.Errorf("data directory %q has no readable database, expected the directory of `tuvara run`: %w", source, err)
	}
	// The node keeps one copy of its database. It locks the data directory, so backups exclude each other on a subdirectory.
	switch lock, err := diskio.LockDirectory(source + "/" + RoundDirectoryName); {
	case err == nil:
		defer diskio.UnlockAndClose(lock)
	case errors.Is(err, diskio.ErrLocked):
		return fmt.Errorf("another backup of data directory %q is running", source)
	}
	partial, err := os.MkdirTemp(filepath.Dir(resolved), filepath.Base(resolved)+".partial-")
	if err != nil {
		return fmt.Errorf("backup directory %q: %w", destination, err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(partial)) }()
	b := backup{source: root, directory: partial}
	if err := b.copyDirectory(ctx); err != nil {
		return fmt.Errorf("copy data directory %q: %w", source, err)
	}
	if err := b.amendCopy(ctx, logger, records); err != nil {
		return fmt.Errorf("copy of data directory %q: %w", source, err)
	}
	owner := database.Sys().(*syscall.Stat_t)
	if err := cmp.Or(b.copyTokenMode(owner), b.finishFiles(owner)); err != nil {
		return err
	}
	if err := os.Rename(partial, resolved); err != nil {
		return err
	}
	return diskio.SyncParent(resolved)
}

// resolveDestination allows a path inside source, which is the only writable one in a container.
func resolveDestination(source, destination string) (string, error) {
	resolved, err := ResolvePath(destination)
	if err != nil {
		return "", err
	}
	if _, err := os.Lstat(resolved); !errors.Is(err, fs.ErrNotExist) {
		return "", cmp.Or(err, fs.ErrExist)
	}
	parent, err := os.Stat(filepath.Dir(resolved))
	if err != nil {
		return "", err
	}
	for _, name := range []string{RoundDirectoryName, TranscriptDirectoryName} {
		if subdirectory, err := os.Stat(source + "/" + name); err == nil && os.SameFile(parent, subdirectory) {
			return "", fmt.Errorf("it is in the subdirectory %q, whose entries belong to the node", name)
		}
	}
	return resolved, nil
}

// backup reads through an os.Root, because root may run it on a directory whose links the node's user controls.
type backup struct {
	source    *os.Root
	directory string
}

// copyDirectory takes the database first, so that no file is older than what the database says of it.
func (b backup) copyDirectory(ctx context.Context) error {
	if err := b.fetchDatabase(ctx); err != nil {
		return err
	}
	names := []string{TokenFileName}
	for _, subdirectory := range []string{RoundDirectoryName, TranscriptDirectoryName} {
		entries, err := fs.ReadDir(b.source.FS(), subdirectory)
		if err := cmp.Or(ignoreMissing(err), os.Mkdir(filepath.Join(b.directory, subdirectory), 0o700)); err != nil {
			return err
		}
		for _, entry := range entries {
			if !entry.IsDir() {
				names = append(names, filepath.Join(subdirectory, entry.Name()))
			}
		}
	}
	for _, name := range names {
		// The token may be elsewhere, and the node may prune an epoch meanwhile.
		if err := cmp.Or(ctx.Err(), ignoreMissing(b.copyFile(name, name))); err != nil {
			return err
		}
	}
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (b backup) fetchDatabase(ctx context.Context) error {
	lock, err := diskio.LockDirectory(b.source.Name())
	if err == nil {
		return errors.Join(b.copyFile(FileName, FileName), diskio.UnlockAndClose(lock))
	}
	if !errors.Is(err, diskio.ErrLocked) {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, backupTimeout, fmt.Errorf("the node has not answered within %s; "+
		"it is still starting, paused, or of a release without backups, or its disk is stalled", backupTimeout))
	defer cancel()
	if err := b.requestCopy(ctx); err != nil {
		return errors.Join(err, ignoreMissing(b.source.Remove(backupRequestName)))
	}
	err = b.copyFile(backupCopyName, FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("the node could not copy its database, and has logged the cause; if its disk is nearly full, stop it for the backup")
	}
	return errors.Join(err, ignoreMissing(b.source.Remove(backupCopyName)))
}

// requestCopy lets the node finish any earlier request first, because that copy may lack later commits.
func (b backup) requestCopy(ctx context.Context) error {
	if err := b.waitForAnswer(ctx); err != nil {
		return err
	}
	request, err := b.source.OpenFile(backupRequestName, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return cmp.Or(request.Close(), b.waitForAnswer(ctx))
}

func (b backup) waitForAnswer(ctx context.Context) error {
	for {
		if _, err := b.source.Lstat(backupRequestName); err != nil {
			return ignoreMissing(err)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(backupPollInterval):
		}
	}
}

func (b backup) copyFile(sourceName, targetName string) error {
	source, err := b.source.Open(sourceName)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	return writeCopy(filepath.Join(b.directory, targetName), source, info.Size())
}

// amendCopy refuses an earlier format, because Open would upgrade the copy, which then could not serve a rollback.
func (b backup) amendCopy(ctx context.Context, logger *slog.Logger, records []Record) error {
	metadata, err := readFileMetadata(filepath.Join(b.directory, FileName))
	if err != nil {
		return err
	}
	if version := metadata[formatVersionKey]; version != strconv.Itoa(FormatVersion) {
		return fmt.Errorf("%s has format version %.16q, expected %d; copy the directory of another release while its node is stopped", FileName, version, FormatVersion)
	}
	var id chain.ValidatorID
	if err := id.UnmarshalText([]byte(metadata[validatorIDKey])); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, validatorIDKey, err)
	}
	copied, err := openDirectory(ctx, logger, b.directory, id, metadata[chainIDKey])
	if err != nil {
		return err
	}
	return errors.Join(copied.Write(records...), copied.Close())
}

func readFileMetadata(path string) (map[string]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	metas, err := readMetas(file)
	if err != nil {
		return nil, err
	}
	current, err := loadSnapshot(file, metas, nil)
	if err != nil {
		return nil, err
	}
	return current.readMetadata()
}

// copyTokenMode lets a chain node in the node's group read the token after a restore.
func (b backup) copyTokenMode(owner *syscall.Stat_t) error {
	info, err := b.source.Stat(TokenFileName)
	if err != nil || info.Sys().(*syscall.Stat_t).Gid != owner.Gid {
		return ignoreMissing(err)
	}
	return os.Chmod(filepath.Join(b.directory, TokenFileName), info.Mode()&0o640)
}

// finishFiles syncs the copy. If root makes it, it gets the database's owner, so that the node can open it.
func (b backup) finishFiles(owner *syscall.Stat_t) error {
	var paths []string
	err := filepath.WalkDir(b.directory, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	})
	// The top directory comes last: its new owner could replace the entries with links.
	for index := len(paths) - 1; index >= 0 && err == nil; index-- {
		if os.Geteuid() == 0 {
			err = os.Lchown(paths[index], int(owner.Uid), int(owner.Gid))
		}
		err = cmp.Or(err, diskio.SyncPath(paths[index]))
	}
	return err
}
