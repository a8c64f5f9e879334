package roundfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

const (
	// minCheckpointInterval is the number of data pages after a checkpoint at which the next one is due. A large index
	// lengthens it, so that checkpoints take at most a third of the file.
	minCheckpointInterval = 32
	// growthStep is how far a file is extended at once, with zeros, because the sync of a new size waits for the file
	// system's journal.
	growthStep = 16 * pageSize
)

// snapshot is the content of a file after a sync. It is never modified.
type snapshot struct {
	head
	index index
}

// epochFile is the file of one epoch, which exists from its first write.
type epochFile struct {
	path   string
	format format
	synced atomic.Pointer[snapshot]

	// writeMutex guards the remaining fields and all changes of the file.
	writeMutex sync.Mutex
	// spareHeadIndex is the head page that may be overwritten, because the other one is synced and up to date.
	spareHeadIndex uint64
	size           int64
}

func newEpochFile(config Config, epoch uint64) *epochFile {
	f := &epochFile{path: GetPaths(config.Path).GetPath(epoch), format: format{config.ID, epoch, config.ValueSize}}
	f.synced.Store(&snapshot{head: head{headFields: headFields{PageCount: headPageCount, CheckpointStart: headPageCount, CheckpointEnd: headPageCount}}})
	return f
}

func (f *epochFile) openFile(flags int) (*os.File, error) {
	file, err := diskio.OpenPrivate(f.path, flags)
	if err == nil {
		diskio.DisableReadahead(file)
	}
	return file, err
}

// readPage treats a page after the end of the file as damaged.
func (f *epochFile) readPage(file *os.File, pageIndex uint64) (page, error) {
	content := make([]byte, pageSize)
	_, err := file.ReadAt(content, int64(pageIndex)*pageSize)
	if errors.Is(err, io.EOF) {
		return page{kind: damagedPage}, nil
	}
	return f.format.decodePage(pageIndex, content), err
}

// readValue returns nil if round is not listed.
func (f *epochFile) readValue(round uint64) ([]byte, error) {
	synced := f.synced.Load()
	if position, found := synced.findRecord(round); found {
		return bytes.Clone(synced.records[position].Value), nil
	}
	slot, found := synced.index.findSlot(round)
	if !found {
		return nil, nil
	}
	if slot == lostSlot {
		return nil, fmt.Errorf("%w: its record is lost", ErrDamaged)
	}
	value, err := f.readSlot(slot, round)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return value, err
}

func (h head) findRecord(round uint64) (position int, found bool) {
	return slices.BinarySearchFunc(h.records, round, func(r Record, round uint64) int { return cmp.Compare(r.Round, round) })
}

func (f *epochFile) readSlot(slot, round uint64) ([]byte, error) {
	file, err := f.openFile(os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	capacity := uint64(f.format.getPageCapacity())
	stored, err := f.readPage(file, slot/capacity)
	if err != nil {
		return nil, err
	}
	if stored.kind != dataPage || stored.records[slot%capacity].Round != round {
		return nil, fmt.Errorf("%w: page %d has a wrong checksum or is stale", ErrDamaged, slot/capacity)
	}
	return bytes.Clone(stored.records[slot%capacity].Value), nil
}

// writeRecords requires the writeMutex.
func (f *epochFile) writeRecords(records []Record) error {
	next := *f.synced.Load()
	file, err := f.openForWrite(next.Sequence)
	if err != nil {
		return err
	}
	defer file.Close()
	next.records = sortByRound(slices.Concat(next.records, records), func(r Record) uint64 { return r.Round })
	for _, record := range records {
		next.HighestRound = max(next.HighestRound, record.Round)
	}
	if len(next.records) > f.format.getHeadCapacity() {
		// A head may refer only to pages that an earlier sync has covered.
		next, err = f.appendDataPages(file, next)
		if err == nil {
			err = diskio.SyncData(file)
		}
		if err != nil {
			return err
		}
	}
	return f.commitSnapshot(file, next)
}

// openForWrite fails if neither head is that of the last write, because a restart would not find what is written to such a file.
func (f *epochFile) openForWrite(sequence uint64) (*os.File, error) {
	if sequence == 0 {
		return f.createFile()
	}
	file, err := f.openFile(os.O_RDWR)
	if err != nil {
		return nil, err
	}
	newest, _, err := f.readHeads(file)
	if err == nil && newest.Sequence < sequence {
		err = errors.New("the file was replaced or overwritten while the node ran")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *epochFile) createFile() (*os.File, error) {
	file, err := f.openFile(os.O_RDWR | os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := diskio.SyncPath(filepath.Dir(f.path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// commitSnapshot makes next durable with one sync. That sync also covers the pages to which the following head refers.
//
// That head is written at once, without a sync, so that damage to one head loses nothing. This costs no write of the device
// while rounds keep arriving: the next commit replaces the page while it is still in the cache.
func (f *epochFile) commitSnapshot(file *os.File, next snapshot) error {
	next.Sequence++
	if err := f.writeSpareHead(file, next.head); err != nil {
		return err
	}
	next, err := f.appendDataPages(file, next)
	if err != nil {
		return err
	}
	if next.isCheckpointDue() {
		next, err = f.appendCheckpoint(file, next)
	}
	if err != nil {
		return err
	}
	if err := diskio.SyncData(file); err != nil {
		return err
	}
	f.synced.Store(&next)
	f.spareHeadIndex = headPageCount - 1 - f.spareHeadIndex
	return f.writeSpareHead(file, next.head)
}

func (f *epochFile) writeSpareHead(file *os.File, h head) error {
	return f.writePages(file, f.spareHeadIndex, f.format.encodeHead(f.spareHeadIndex, h))
}

// appendDataPages moves the head's lowest records to as many pages as they fill.
func (f *epochFile) appendDataPages(file *os.File, next snapshot) (snapshot, error) {
	capacity, firstPageIndex := f.format.getPageCapacity(), next.PageCount
	moved := next.records[:len(next.records)/capacity*capacity]
	if len(moved) == 0 {
		return next, nil
	}
	pages := make([]byte, 0, len(moved)/capacity*pageSize)
	for records := range slices.Chunk(moved, capacity) {
		pages = append(pages, f.format.encodeData(next.PageCount, records)...)
		next.PageCount++
	}
	next.index = next.index.merge(locateRecords(moved, firstPageIndex*uint64(capacity)))
	next.records = slices.Clone(next.records[len(moved):])
	return next, f.writePages(file, firstPageIndex, pages)
}

func (s snapshot) isCheckpointDue() bool {
	return s.PageCount-s.CheckpointEnd >= max(minCheckpointInterval, 2*s.index.countPages())
}

func (f *epochFile) appendCheckpoint(file *os.File, next snapshot) (snapshot, error) {
	next.CheckpointStart = next.PageCount
	next.PageCount += next.index.countPages()
	next.CheckpointEnd = next.PageCount
	return next, f.writePages(file, next.CheckpointStart, f.format.encodeCheckpoint(next.CheckpointStart, next.index))
}

// writePages writes the zeros that extend the file separately, so that a head stays a unit of its own in the page cache.
func (f *epochFile) writePages(file *os.File, firstPageIndex uint64, pages []byte) error {
	offset := int64(firstPageIndex) * pageSize
	if _, err := file.WriteAt(pages, offset); err != nil {
		return err
	}
	if end := offset + int64(len(pages)); end > f.size {
		padding := make([]byte, (growthStep-end%growthStep)%growthStep)
		if _, err := file.WriteAt(padding, end); err != nil {
			return err
		}
		f.size = end + int64(len(padding))
	}
	return nil
}
