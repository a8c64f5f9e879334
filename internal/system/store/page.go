package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sort"
)

// The layout of a page in version 2 of bbolt's file format: a header that starts with the page's ID, an array of
// elements, and their keys and values.
const (
	pageKindOffset      = 8
	elementCountOffset  = 10
	overflowCountOffset = 12
	pageHeaderSize      = 16
	elementSize         = 16
	pageIDSize          = 8
	// bucketHeaderSize covers the ID of a bucket's root page and its sequence number. If the ID is 0, the page follows.
	bucketHeaderSize = 16

	branchPageKind   = 0x01
	leafPageKind     = 0x02
	metaPageKind     = 0x04
	freeListPageKind = 0x10
)

var byteOrder = binary.NativeEndian

// element is an entry of a page. The value of a branch page's element is the ID of a child page.
type element struct{ key, value []byte }

func getPageKind(content []byte) uint16 { return byteOrder.Uint16(content[pageKindOffset:]) }

// decodeElements returns slices of content, which must be a branch page or a leaf page.
func decodeElements(content []byte) ([]element, error) { return decodeElementsInto(nil, content) }

// decodeElementsInto reuses the capacity of buffer.
func decodeElementsInto(buffer []element, content []byte) ([]element, error) {
	if len(content) < pageHeaderSize {
		return nil, fmt.Errorf("%w: a page has %d bytes, expected at least %d", ErrCorrupt, len(content), pageHeaderSize)
	}
	id, kind, count := byteOrder.Uint64(content), getPageKind(content), int(byteOrder.Uint16(content[elementCountOffset:]))
	isBranch := kind == branchPageKind && count > 0
	if (!isBranch && kind != leafPageKind) || pageHeaderSize+count*elementSize > len(content) {
		return nil, fmt.Errorf("%w: page %d of the tree has kind %#x and %d elements", ErrCorrupt, id, kind, count)
	}
	elements := slices.Grow(buffer[:0], count)[:count]
	for index := range elements {
		encoded := content[pageHeaderSize+index*elementSize:]
		getField := func(fieldIndex int) int64 { return int64(byteOrder.Uint32(encoded[4*fieldIndex:])) }
		var keyStart, keyEnd, valueStart, valueEnd int64
		if isBranch {
			keyStart, keyEnd = getField(0), getField(0)+getField(1)
			valueStart, valueEnd = elementSize-pageIDSize, elementSize
		} else {
			keyStart, keyEnd = getField(1), getField(1)+getField(2)
			valueStart, valueEnd = keyEnd, keyEnd+getField(3)
		}
		if max(keyEnd, valueEnd) > int64(len(encoded)) {
			return nil, fmt.Errorf("%w: element %d ends outside page %d", ErrCorrupt, index, id)
		}
		elements[index] = element{key: encoded[keyStart:keyEnd], value: encoded[valueStart:valueEnd]}
	}
	return elements, nil
}

func readExtent(file *os.File, offset int64, size int) ([]byte, error) {
	content := make([]byte, size)
	return content, fillBuffer(file, offset, content)
}

func fillBuffer(file *os.File, offset int64, buffer []byte) error {
	_, err := file.ReadAt(buffer, offset)
	switch {
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: file is truncated, expected at least %d bytes", ErrCorrupt, offset+int64(len(buffer)))
	case errors.Is(err, os.ErrClosed):
		return ErrClosed
	}
	return err
}

// page is the immutable description of one page in use, with its overflow pages.
type page struct {
	offset   int64
	size     int
	checksum uint32
	// firstKey is the page's key in its parent.
	firstKey string
	// children is empty except in a branch page.
	children []page
}

func describePage(offset int64, content []byte) page {
	return page{offset: offset, size: len(content), checksum: crc32.ChecksumIEEE(content)}
}

// readContent reuses the capacity of buffer, which may be nil.
func (p *page) readContent(file *os.File, buffer []byte) ([]byte, error) {
	content := slices.Grow(buffer[:0], p.size)[:p.size]
	err := fillBuffer(file, p.offset, content)
	if err == nil && crc32.ChecksumIEEE(content) != p.checksum {
		err = fmt.Errorf("%w: page %d was damaged or overwritten while the node had it open", ErrCorrupt, p.offset/pageSize)
	}
	return content, err
}

// findChild returns the index of the child that holds key, or would hold it.
func (p *page) findChild(key []byte) int {
	return max(0, sort.Search(len(p.children), func(index int) bool { return p.children[index].firstKey > string(key) })-1)
}

// selectChildren returns the children that can hold keys of the interval, and siblingCount more on each side.
func (p *page) selectChildren(keys interval, siblingCount int) []page {
	first, last := p.findChild(keys.start), len(p.children)-1
	if keys.end != nil {
		last = p.findChild(keys.end)
	}
	return p.children[max(0, first-siblingCount):min(len(p.children), last+1+siblingCount)]
}

// visitElements calls visit for the leaf elements of the interval, in order, until it returns an error. All leaves share
// one buffer, so an element is valid only during its call.
func (p *page) visitElements(file *os.File, keys interval, order Order, visit func(element) error) error {
	var content []byte
	var elements []element
	return p.visitLeaves(keys, order, func(leaf page) (err error) {
		if content, err = leaf.readContent(file, content); err != nil {
			return err
		}
		if elements, err = decodeElementsInto(elements, content); err != nil {
			return err
		}
		return visitInOrder(slices.DeleteFunc(elements, func(entry element) bool { return !keys.containsKey(entry.key) }), order, visit)
	})
}

func (p *page) visitLeaves(keys interval, order Order, visit func(leaf page) error) error {
	if len(p.children) == 0 {
		return visit(*p)
	}
	return visitInOrder(p.selectChildren(keys, 0), order, func(child page) error { return child.visitLeaves(keys, order, visit) })
}

func visitInOrder[Item any](items []Item, order Order, visit func(Item) error) error {
	ordered := slices.All(items)
	if order == Descending {
		ordered = slices.Backward(items)
	}
	for _, item := range ordered {
		if err := visit(item); err != nil {
			return err
		}
	}
	return nil
}
