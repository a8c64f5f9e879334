package transcriptfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

const (
	pageSize     = diskio.PageSize
	headCount    = 2
	firstOffset  = headCount * pageSize
	checksumSize = 4
	headSize     = checksumSize + 8
	prefixSize   = checksumSize + 4
	// A value of at least minDetachedSize bytes follows the index, so it is read only if it is selected.
	minDetachedSize = pageSize
)

var (
	byteOrder     = binary.BigEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// errDamaged means that bytes have a wrong checksum, or lie beyond the end of the file.
	errDamaged = errors.New("a checksum is wrong")
)

// ID separates a file from every other one, also from an earlier one at its path.
type ID [16]byte

// computeChecksum binds data to its file and offset.
func (id ID) computeChecksum(offset int64, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(byteOrder.AppendUint64(id[:], uint64(offset)), checksumTable), checksumTable, data)
}

// openFile encodes and decodes the parts of a file.
type openFile struct {
	*os.File
	id ID
}

func (f openFile) readBytes(offset, size int64) ([]byte, error) {
	data := make([]byte, size)
	_, err := f.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return nil, errDamaged
	}
	return data, err
}

// writeHead states that the first length bytes of the file are synced.
func (f openFile) writeHead(index int, length int64) error {
	page, offset := make([]byte, pageSize), int64(index)*pageSize
	byteOrder.PutUint64(page[checksumSize:], uint64(length))
	byteOrder.PutUint32(page, f.id.computeChecksum(offset, page[checksumSize:headSize]))
	_, err := f.WriteAt(page, offset)
	return err
}

// readHeads returns the length in each head, or 0 for a damaged one.
func (f openFile) readHeads() (lengths [headCount]int64, _ error) {
	for index := range lengths {
		offset := int64(index) * pageSize
		head, err := f.readBytes(offset, headSize)
		if err != nil && !errors.Is(err, errDamaged) {
			return lengths, err
		}
		if err == nil && byteOrder.Uint32(head) == f.id.computeChecksum(offset, head[checksumSize:]) {
			lengths[index] = int64(byteOrder.Uint64(head[checksumSize:]))
		}
	}
	return lengths, nil
}

// extent is the range of one commit. detachedSize of its bytes are values outside the index.
type extent struct{ start, end, detachedSize int64 }

// writeCommit fills whole pages from offset, so that no later write touches one of them. It does not sync.
func (f openFile) writeCommit(offset int64, records []Record) (extent, error) {
	indexSize := prefixSize
	for _, record := range records {
		indexSize += 2*binary.MaxVarintLen32 + len(record.Key) + checksumSize
		if len(record.Value) < minDetachedSize {
			indexSize += len(record.Value)
		}
	}
	written, index := extent{start: offset}, make([]byte, prefixSize, indexSize)
	var detached [][]byte
	for _, record := range records {
		index = append(binary.AppendUvarint(index, uint64(len(record.Key))), record.Key...)
		index = binary.AppendUvarint(index, uint64(len(record.Value)))
		if len(record.Value) < minDetachedSize {
			index = append(index, record.Value...)
			continue
		}
		index = byteOrder.AppendUint32(index, f.id.computeChecksum(written.start, record.Value))
		detached = append(detached, record.Value)
		written.detachedSize += int64(len(record.Value))
	}
	byteOrder.PutUint32(index[checksumSize:], uint32(len(index)))
	byteOrder.PutUint32(index, f.id.computeChecksum(offset, index[checksumSize:]))
	size := int64(len(index)) + written.detachedSize
	written.end = offset + diskio.AlignToPage(size)
	return written, diskio.WritePages(f.File, offset, slices.Insert(detached, 0, index))
}

// entry locates one record. Its Value is nil if that is detached.
type entry struct {
	Record
	commitOffset, valueOffset, valueSize int64
	checksum                             uint32
}

// readIndex decodes the commit at offset, whose index must end by limit.
func (f openFile) readIndex(offset, limit int64) (entries []entry, _ extent, _ error) {
	prefix, err := f.readBytes(offset, prefixSize)
	if err != nil {
		return nil, extent{}, err
	}
	size := int64(byteOrder.Uint32(prefix[checksumSize:]))
	if size < prefixSize || size > limit-offset {
		return nil, extent{}, errDamaged
	}
	index, err := f.readBytes(offset, size)
	if err != nil {
		return nil, extent{}, err
	}
	if byteOrder.Uint32(index) != f.id.computeChecksum(offset, index[checksumSize:]) {
		return nil, extent{}, errDamaged
	}
	read := extent{start: offset}
	for fields := (fieldReader{remaining: index[prefixSize:]}); len(fields.remaining) > 0; {
		decoded := entry{commitOffset: offset, valueOffset: offset + size + read.detachedSize}
		decoded.Key = string(fields.takeBytes(fields.takeSize()))
		decoded.valueSize = fields.takeSize()
		if decoded.valueSize < minDetachedSize {
			decoded.Value = fields.takeBytes(decoded.valueSize)
		} else if checksum := fields.takeBytes(checksumSize); checksum != nil {
			decoded.checksum = byteOrder.Uint32(checksum)
			read.detachedSize += decoded.valueSize
		}
		if fields.isMalformed {
			return nil, extent{}, errDamaged
		}
		entries = append(entries, decoded)
	}
	read.end = offset + diskio.AlignToPage(size+read.detachedSize)
	return entries, read, nil
}

func (f openFile) readValue(located entry) ([]byte, error) {
	if located.Value != nil {
		return located.Value, nil
	}
	value, err := f.readBytes(located.valueOffset, located.valueSize)
	if err == nil && located.checksum != f.id.computeChecksum(located.commitOffset, value) {
		return nil, errDamaged
	}
	return value, err
}

// fieldReader splits an index. It is malformed only if damage has left the checksum right.
type fieldReader struct {
	remaining   []byte
	isMalformed bool
}

func (r *fieldReader) takeSize() int64 {
	size, length := binary.Uvarint(r.remaining)
	if length <= 0 || size > MaxValueSize {
		r.isMalformed = true
		return 0
	}
	r.remaining = r.remaining[length:]
	return int64(size)
}

func (r *fieldReader) takeBytes(size int64) []byte {
	if size > int64(len(r.remaining)) {
		r.isMalformed = true
		return nil
	}
	field := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return field
}
