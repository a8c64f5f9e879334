// Package roundfile stores values of one size by epoch and round, in one file per epoch.
//
// A file starts with two head pages, and continues with pages that are appended and never changed. A head holds the
// newest records and the number of pages in use. A write replaces the older head and syncs once, so a power loss can
// tear only a page that holds no confirmed record alone. Records move from the head to a data page when they fill one.
// From time to time a checkpoint of the index is appended, so that Open reads only the pages after it.
//
// Invariants:
//   - Write returns when its records are synced, and no read returns them earlier.
//   - A page's checksum covers the directory's ID, the epoch and the page's position, so a value is never wrong.
//   - A listed round that cannot be read is [ErrDamaged], until it is written again.
//   - Damage does not lower an epoch's highest round, so a round that it removes from the list leaves a gap.
package roundfile

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

const (
	// maxValueSize leaves a head room for more records than a data page has.
	maxValueSize = 1024
	// maxConcurrentLoads lets the files' syncs at Open share the device's cache flushes.
	maxConcurrentLoads = 32
)

var (
	// ErrDamaged means that a stored round cannot be read, and must be obtained and written again.
	ErrDamaged = errors.New("the stored copy is damaged")
	// ErrClosed is returned by Write and Delete after Close.
	ErrClosed = errors.New("the round files are closed")
)

// Record is the value of one round.
type Record struct {
	Round uint64
	Value []byte
}

// Range is the rounds from First to Last.
type Range struct{ First, Last uint64 }

// Config lists the inputs of Open.
type Config struct {
	// Path is an existing directory that the caller has locked.
	Path string
	// ID separates these files from those of any other directory.
	ID        string
	ValueSize int
	// HighestRounds is any earlier result of ListHighestRounds. It reveals a file that is deleted or older.
	HighestRounds map[uint64]uint64
	Logger        *slog.Logger
}

// Directory is safe for concurrent use. It keeps no file open, and only Get, Write and Delete wait for the disk.
type Directory struct {
	config Config
	// changes counts the running calls of Write and Delete.
	changes sync.WaitGroup
	meter   diskio.WriteMeter

	mutex    sync.Mutex
	files    map[uint64]*epochFile
	isClosed bool
}

// Open reads each file's index as it is on the device, and repairs its heads.
func Open(config Config) (*Directory, error) {
	if config.ValueSize < 1 || config.ValueSize > maxValueSize {
		return nil, fmt.Errorf("value size is %d, expected 1 to %d", config.ValueSize, maxValueSize)
	}
	epochs, err := GetPaths(config.Path).ListEpochs()
	if err != nil {
		return nil, err
	}
	d := &Directory{config: config, files: map[uint64]*epochFile{}}
	for _, epoch := range slices.AppendSeq(epochs, maps.Keys(config.HighestRounds)) {
		d.files[epoch] = newEpochFile(config, epoch)
	}
	for files := range slices.Chunk(slices.Collect(maps.Values(d.files)), maxConcurrentLoads) {
		errs := make([]error, len(files))
		var loads sync.WaitGroup
		for index, file := range files {
			loads.Go(func() { errs[index] = file.load(config.HighestRounds[file.format.epoch], config.Logger) })
		}
		loads.Wait()
		if err := errors.Join(errs...); err != nil {
			return nil, err
		}
	}
	// The process that created a file may have been killed before this sync.
	return d, diskio.SyncPath(config.Path)
}

// GetPaths returns the names of the round files in directory.
func GetPaths(directory string) diskio.EpochFiles {
	return diskio.EpochFiles{Directory: directory, Suffix: ".rounds"}
}

func (d *Directory) findFile(epoch uint64) *epochFile {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.files[epoch]
}

// Get returns the value of a round, or nil if it is not listed.
func (d *Directory) Get(epoch, round uint64) ([]byte, error) {
	file := d.findFile(epoch)
	if file == nil {
		return nil, nil
	}
	value, err := file.readValue(round)
	if err != nil && d.findFile(epoch) == file {
		return nil, fmt.Errorf("read round %d from %s: %w", round, file.path, err)
	}
	return value, nil // A read that Delete overtook has found nothing.
}

// ListRanges returns the rounds of an epoch in ascending order, with a gap between each two ranges.
func (d *Directory) ListRanges(epoch uint64) []Range {
	file := d.findFile(epoch)
	if file == nil {
		return nil
	}
	synced := file.synced.Load()
	return synced.index.merge(locateRecords(synced.records, 0)).listRanges()
}

// ListHighestRounds returns the highest round of each epoch that has one.
func (d *Directory) ListHighestRounds() map[uint64]uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	highestRounds := map[uint64]uint64{}
	for epoch, file := range d.files {
		if highest := file.synced.Load().HighestRound; highest > 0 {
			highestRounds[epoch] = highest
		}
	}
	return highestRounds
}

// GetStats describes the writes since Open.
func (d *Directory) GetStats() diskio.WriteStats { return d.meter.GetStats() }

// Write stores records, in any order, in place of earlier ones of the same rounds. It keeps their values. It syncs once,
// or twice if the head cannot hold them, and never waits for another epoch. After an error it may be repeated.
func (d *Directory) Write(epoch uint64, records ...Record) error {
	for _, record := range records {
		if len(record.Value) != d.config.ValueSize {
			return fmt.Errorf("round %d of epoch %d has %d bytes, expected %d", record.Round, epoch, len(record.Value), d.config.ValueSize)
		}
	}
	return d.changeFile(epoch, func(file *epochFile) error {
		finish := d.meter.StartWrite()
		err := file.writeRecords(records)
		finish(err == nil)
		if err != nil {
			return fmt.Errorf("write %s: %w", file.path, err)
		}
		return nil
	})
}

// Delete durably removes all rounds of an epoch.
func (d *Directory) Delete(epoch uint64) error {
	return d.changeFile(epoch, func(file *epochFile) error {
		// Reads find nothing from now on, and writes wait for the unlink.
		emptied := newEpochFile(d.config, epoch)
		emptied.writeMutex.Lock()
		defer emptied.writeMutex.Unlock()
		d.replaceFile(epoch, emptied)
		if err := os.Remove(file.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.replaceFile(epoch, file)
			return err
		}
		d.replaceFile(epoch, nil)
		return diskio.SyncPath(d.config.Path)
	})
}

func (d *Directory) replaceFile(epoch uint64, file *epochFile) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file == nil {
		delete(d.files, epoch)
	} else {
		d.files[epoch] = file
	}
}

// changeFile calls change with the epoch's current file, whose writeMutex it holds.
func (d *Directory) changeFile(epoch uint64, change func(*epochFile) error) error {
	d.mutex.Lock()
	if d.isClosed {
		d.mutex.Unlock()
		return ErrClosed
	}
	d.changes.Add(1)
	defer d.changes.Done()
	file := d.files[epoch]
	if file == nil {
		file = newEpochFile(d.config, epoch)
		d.files[epoch] = file
	}
	d.mutex.Unlock()

	file.writeMutex.Lock()
	if d.findFile(epoch) != file {
		file.writeMutex.Unlock()
		return d.changeFile(epoch, change)
	}
	defer file.writeMutex.Unlock()
	return change(file)
}

// Close waits for the running writes, and refuses later ones.
func (d *Directory) Close() {
	d.mutex.Lock()
	d.isClosed = true
	d.mutex.Unlock()
	d.changes.Wait()
}
