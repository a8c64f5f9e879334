// Package transcriptfile stores the records of one ceremony in an append-only file, at one sync per commit.
//
// A file starts with two head pages, and continues with commits, each of whole pages. After its sync a commit writes the
// new length to the older head, without a sync. So a head never names unsynced bytes: an unreadable commit below its length is
// damage, and one above it is the torn write of a power loss, which nobody has seen.
//
// Invariants:
//   - Append is atomic and returns when its records are synced, and no read returns them earlier.
//   - Each checksum covers the file's ID and an offset, so a value is never wrong.
//   - No read omits a synced record before Config.OnLoss has returned.
package transcriptfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

const (
	// MaxValueSize bounds a key and a value, in bytes.
	MaxValueSize = 32 << 20
	// minCompactedSize is what a file may grow by, beyond twice its useful size, before it is rewritten. No ceremony without
	// faults gets there, but a malicious member can replace its view change any number of times.
	minCompactedSize = 4 << 20
	temporarySuffix  = ".new"
)

// Record replaces any earlier one with the same key.
type Record struct {
	Key   string
	Value []byte
}

// Config identifies a file.
type Config struct {
	Path string
	ID   ID
	// OnLoss must durably note that synced records are missing, because the repair that follows erases the signs.
	OnLoss func() error
}

// File is safe for concurrent use. It keeps no descriptor open, and reads nothing before its first use.
type File struct {
	config Config
	// length is the end of the last synced commit. It is 0 until the file is recovered, and after Remove.
	length atomic.Int64

	// mutex guards the remaining fields and all changes of the file.
	mutex sync.Mutex
	// usefulSize is that of the first commit, which is all that a compaction leaves, and of the later detached values.
	usefulSize     int64
	spareHeadIndex int
	isRemoved      bool
}

// Open returns a file that Create has created in an earlier process.
func Open(config Config) *File { return &File{config: config} }

// Create durably replaces whatever is at config.Path with an empty file.
func Create(config Config) (*File, error) {
	f := Open(config)
	if err := f.replaceContent(nil); err != nil {
		return nil, fmt.Errorf("create %s: %w", config.Path, err)
	}
	return f, nil
}

func (f *File) open(path string, flags int) (openFile, error) {
	file, err := diskio.OpenPrivate(path, flags)
	return openFile{file, f.config.ID}, err
}

// Append stores records with one sync. The caller must not call it again after an error.
func (f *File) Append(records []Record) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.appendRecords(keepNewest(slices.Clone(records), func(r Record) string { return r.Key })); err != nil {
		return fmt.Errorf("write %s: %w", f.config.Path, err)
	}
	return nil
}

func (f *File) appendRecords(records []Record) error {
	if f.isRemoved {
		return fs.ErrNotExist
	}
	if f.length.Load() == 0 {
		if _, err := f.recoverRecords(selectNone); err != nil {
			return err
		}
	}
	file, err := f.open(f.config.Path, os.O_RDWR)
	if err != nil {
		return err
	}
	defer file.Close()
	length := f.length.Load()
	if heads, err := file.readHeads(); err != nil || slices.Max(heads[:]) != length {
		return cmp.Or(err, errors.New("the file was replaced, overwritten or damaged while the node ran"))
	}
	if length > minCompactedSize+2*f.usefulSize {
		return f.compactFile(records)
	}
	written, err := file.writeCommit(length, records)
	if err != nil {
		return err
	}
	if err := diskio.SyncData(file.File); err != nil {
		return err
	}
	if err := file.writeHead(f.spareHeadIndex, written.end); err != nil {
		return err
	}
	f.spareHeadIndex = headCount - 1 - f.spareHeadIndex
	f.addUsefulSize(written)
	f.length.Store(written.end)
	return nil
}

func (f *File) addUsefulSize(commit extent) {
	if commit.start == firstOffset {
		f.usefulSize = commit.end
	} else {
		f.usefulSize += commit.detachedSize
	}
}

// compactFile rewrites the file with added and without the replaced records.
func (f *File) compactFile(added []Record) error {
	kept, err := f.recoverRecords(selectAll)
	if err != nil {
		return err
	}
	return f.replaceContent(keepNewest(append(kept, added...), func(r Record) string { return r.Key }))
}

// replaceContent renames a complete file into place, so a crash leaves the old content or the new.
func (f *File) replaceContent(records []Record) error {
	temporaryPath := f.config.Path + temporarySuffix
	file, err := f.open(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	written, err := file.writeCommit(firstOffset, records)
	for index := range headCount {
		err = cmp.Or(err, file.writeHead(index, written.end))
	}
	if err := cmp.Or(err, diskio.SyncData(file.File), file.Close()); err != nil {
		_ = os.Remove(temporaryPath) // The cause may be a full disk. Remove tries again.
		return err
	}
	// Readers take the mutex until the rename is durable.
	f.length.Store(0)
	if err := os.Rename(temporaryPath, f.config.Path); err != nil {
		return err
	}
	if err := diskio.SyncPath(filepath.Dir(f.config.Path)); err != nil {
		return err
	}
	f.addUsefulSize(written)
	f.length.Store(written.end)
	return nil
}

// Remove calls forget, and deletes the file if that succeeds. A read that overlaps it returns all records or, after
// forget, none. The deletion is not synced.
func (f *File) Remove(forget func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := forget(); err != nil {
		return err
	}
	f.isRemoved = true
	f.length.Store(0)
	for _, path := range []string{f.config.Path + temporarySuffix, f.config.Path} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// keepNewest removes from items each one whose key occurs again later.
func keepNewest[Item any](items []Item, getKey func(Item) string) []Item {
	lastIndexes := make(map[string]int, len(items))
	for index, item := range items {
		lastIndexes[getKey(item)] = index
	}
	kept := items[:0]
	for index, item := range items {
		if lastIndexes[getKey(item)] == index {
			kept = append(kept, item)
		}
	}
	return kept
}
