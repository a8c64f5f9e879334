package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// The page layout of bbolt's file format 2, which is in native byte order.
const (
	metaPageCount    = 2
	pageHeaderSize   = 16 // id uint64, flags uint16, entry count uint16, overflow page count uint32
	pageEntrySize    = 16 // branch: offset, key size uint32, child uint64; leaf: flags, offset, key size, value size uint32
	bucketHeaderSize = 16 // root page uint64 (0: a leaf page follows inline), sequence uint64
	branchPageFlag   = 1
	leafPageFlag     = 2
	bucketEntryFlag  = 1
)

// pageEntry has a key and either childPage (branch) or flags and value (leaf).
type pageEntry struct {
	key, value []byte
	flags      uint32
	childPage  uint64
}

// pageReader reads each page of a file at most once, so every walk terminates.
type pageReader struct {
	file    io.ReaderAt
	visited []bool
}

// treeWalk visits the leaf entries of one B+tree and checks their order.
type treeWalk struct {
	pages       *pageReader
	visit       func(pageEntry) error
	previousKey []byte
}

func (r *pageReader) walkTree(rootPage uint64, visit func(pageEntry) error) error {
	return (&treeWalk{pages: r, visit: visit}).walkPage(rootPage, nil)
}

// walkBucket walks the tree of one entry of the root bucket.
func (r *pageReader) walkBucket(entry pageEntry, visit func(pageEntry) error) (sequence uint64, err error) {
	if entry.flags != bucketEntryFlag || len(entry.value) < bucketHeaderSize {
		return 0, fmt.Errorf("%w: root entry %.64q is not a bucket", ErrCorrupt, entry.key)
	}
	sequence = binary.NativeEndian.Uint64(entry.value[8:])
	if rootPage := binary.NativeEndian.Uint64(entry.value); rootPage != 0 {
		return sequence, r.walkTree(rootPage, visit)
	}
	return sequence, (&treeWalk{pages: r, visit: visit}).walkEntries(0, entry.value[bucketHeaderSize:], nil)
}

// readPage returns page id with its overflow pages.
func (r *pageReader) readPage(id uint64) ([]byte, error) {
	var page []byte
	for current, last := id, id; current <= last; current++ {
		if current < metaPageCount || current >= uint64(len(r.visited)) || r.visited[current] {
			return nil, fmt.Errorf("%w: page %d of %d is out of range or referenced twice", ErrCorrupt, current, len(r.visited))
		}
		r.visited[current] = true
		page = append(page, make([]byte, pageSize)...)
		if _, err := r.file.ReadAt(page[len(page)-pageSize:], int64(current)*pageSize); err != nil {
			return nil, err
		}
		last = id + uint64(binary.NativeEndian.Uint32(page[12:]))
	}
	return page, nil
}

func (w *treeWalk) walkPage(id uint64, parentKey []byte) error {
	page, err := w.pages.readPage(id)
	if err != nil {
		return err
	}
	return w.walkEntries(id, page, parentKey)
}

// walkEntries requires that a page below the root starts with parentKey, which
// is how bbolt finds the page's entry in its parent.
func (w *treeWalk) walkEntries(id uint64, page, parentKey []byte) error {
	entries, isLeaf, valid := parsePage(id, page)
	if !valid || (parentKey != nil && (len(entries) == 0 || !bytes.Equal(entries[0].key, parentKey))) {
		return fmt.Errorf("%w: page %d is malformed or does not match its parent", ErrCorrupt, id)
	}
	for _, entry := range entries {
		var err error
		switch {
		case !isLeaf:
			err = w.walkPage(entry.childPage, entry.key)
		case bytes.Compare(entry.key, w.previousKey) <= 0:
			err = fmt.Errorf("%w: key %.64x in page %d is out of order", ErrCorrupt, entry.key, id)
		default:
			w.previousKey = entry.key
			err = w.visit(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func parsePage(id uint64, page []byte) (entries []pageEntry, isLeaf, valid bool) {
	order := binary.NativeEndian
	if len(page) < pageHeaderSize || order.Uint64(page) != id {
		return nil, false, false
	}
	flags, entryCount := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	isLeaf = flags == leafPageFlag
	isBranch := flags == branchPageFlag && entryCount > 0 && id != 0
	if (!isLeaf && !isBranch) || len(page) < pageHeaderSize+entryCount*pageEntrySize {
		return nil, false, false
	}
	entries = make([]pageEntry, entryCount)
	for index := range entries {
		entry, data := &entries[index], page[pageHeaderSize+index*pageEntrySize:]
		var offset, keySize, valueSize uint32
		if isLeaf {
			entry.flags, offset, keySize, valueSize = order.Uint32(data), order.Uint32(data[4:]), order.Uint32(data[8:]), order.Uint32(data[12:])
		} else {
			offset, keySize, entry.childPage = order.Uint32(data), order.Uint32(data[4:]), order.Uint64(data[8:])
		}
		if uint64(offset)+uint64(keySize)+uint64(valueSize) > uint64(len(data)) {
			return nil, false, false
		}
		entry.key, entry.value = data[offset:][:keySize], data[offset:][keySize:][:valueSize]
	}
	return entries, isLeaf, true
}
