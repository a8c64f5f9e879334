package transcriptfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// Selection says what to read of a record.
type Selection uint8

// With SelectKey the record has a nil Value.
const (
	SelectNothing Selection = iota
	SelectKey
	SelectRecord
)

func selectAll(string) Selection  { return SelectRecord }
func selectNone(string) Selection { return SelectNothing }

// Read returns the newest record of each selected key, in the order of their writes. It waits for a running Append only
// on the file's first use, and if it finds damage. Damage costs one value, or all commits from the damaged one on.
func (f *File) Read(selectKey func(key string) Selection) ([]Record, error) {
	if length := f.length.Load(); length > 0 {
		if records, isWhole := f.readWithoutLock(length, selectKey); isWhole {
			return records, nil
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isRemoved {
		return nil, nil
	}
	records, err := f.recoverRecords(selectKey)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", f.config.Path, err)
	}
	return records, nil
}

// readWithoutLock also fails if a compaction or Remove has overtaken it.
func (f *File) readWithoutLock(length int64, selectKey func(string) Selection) (_ []Record, isWhole bool) {
	file, err := f.open(f.config.Path, os.O_RDONLY)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	found, err := file.readContent(length, length, selectKey)
	return found.records, err == nil && !found.hasLoss && found.length == length
}

// recoverRecords reads the file as it is on the device, and repairs it for the next Append. It requires the mutex.
func (f *File) recoverRecords(selectKey func(string) Selection) ([]Record, error) {
	file, err := f.open(f.config.Path, os.O_RDWR)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.restartFile()
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := diskio.RecoverFile(file.File)
	if err != nil {
		return nil, err
	}
	heads, err := file.readHeads()
	if err != nil {
		return nil, err
	}
	syncedLength := max(slices.Max(heads[:]), f.length.Load())
	found, err := file.readContent(syncedLength, size, selectKey)
	if err != nil {
		return nil, err
	}
	if found.length == firstOffset {
		return nil, f.restartFile()
	}
	if found.hasLoss || syncedLength == 0 {
		if err := f.config.OnLoss(); err != nil {
			return nil, err
		}
	}
	if err := f.repairEnd(file, heads, size, found.length); err != nil {
		return nil, err
	}
	for _, commit := range found.commits {
		f.addUsefulSize(commit)
	}
	f.length.Store(found.length)
	return found.records, nil
}

// restartFile replaces a file of which not even the first commit is left.
func (f *File) restartFile() error {
	if err := f.config.OnLoss(); err != nil {
		return err
	}
	return f.replaceContent(nil)
}

// repairEnd removes the bytes after length, which a later commit could otherwise revive, and leaves no head that is
// damaged or names more.
func (f *File) repairEnd(file openFile, heads [headCount]int64, size, length int64) error {
	f.spareHeadIndex = slices.Index(heads[:], slices.Min(heads[:]))
	if size == length && slices.Max(heads[:]) == length && slices.Min(heads[:]) > 0 {
		return nil
	}
	if err := file.Truncate(length); err != nil {
		return err
	}
	// A power loss can garble the head that is being written, so the better one goes last.
	for _, index := range []int{f.spareHeadIndex, headCount - 1 - f.spareHeadIndex} {
		if err := cmp.Or(file.writeHead(index, length), diskio.SyncData(file.File)); err != nil {
			return err
		}
	}
	return nil
}

// content is the readable part of a file.
type content struct {
	records []Record
	commits []extent
	length  int64
	hasLoss bool
}

// readContent reads the commits in the first size bytes. One that starts at or after syncedLength may be torn, and so
// counts only if all of its values are intact.
func (f openFile) readContent(syncedLength, size int64, selectKey func(string) Selection) (content, error) {
	found := content{length: firstOffset}
	var selected []entry
	for found.length < size {
		entries, commit, err := f.readIndex(found.length, size)
		for index := 0; err == nil && commit.start >= syncedLength && index < len(entries); index++ {
			entries[index].Value, err = f.readValue(entries[index])
		}
		if errors.Is(err, errDamaged) || (err == nil && commit.end > size) {
			break
		} else if err != nil {
			return content{}, err
		}
		selected = append(selected, slices.DeleteFunc(entries, func(located entry) bool { return selectKey(located.Key) == SelectNothing })...)
		found.commits = append(found.commits, commit)
		found.length = commit.end
	}
	found.hasLoss = found.length < syncedLength
	for _, located := range keepNewest(selected, func(located entry) string { return located.Key }) {
		if selectKey(located.Key) == SelectKey {
			found.records = append(found.records, Record{Key: located.Key})
			continue
		}
		switch value, err := f.readValue(located); {
		case errors.Is(err, errDamaged):
			found.hasLoss = true
		case err != nil:
			return content{}, err
		default:
			found.records = append(found.records, Record{Key: located.Key, Value: value})
		}
	}
	return found, nil
}
