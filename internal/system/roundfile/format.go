package roundfile

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A page is a checksum, a kind, a count of entries, and the entries, all big-endian. A head has its fields before the entries.
const (
	pageSize       = 4096
	headPageCount  = 2
	kindOffset     = 4
	countOffset    = 6
	pageHeaderSize = 8
	headFieldsSize = 5 * 8
	roundSize      = 8
	runSize        = 3 * 8
	runsPerPage    = (pageSize - pageHeaderSize) / runSize
)

type pageKind uint16

const (
	// damagedPage is the kind of a page whose checksum is wrong.
	damagedPage pageKind = iota
	headPage
	dataPage
	checkpointPage
)

var (
	byteOrder     = binary.BigEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// headFields are the start of a head page.
type headFields struct {
	// Sequence counts the writes. Two heads with the same sequence lead to the same rounds.
	Sequence uint64
	// PageCount is the used part of the file. Later pages may be torn.
	PageCount    uint64
	HighestRound uint64
	// The pages from CheckpointStart up to, but not including, CheckpointEnd hold the index of all pages before them.
	CheckpointStart, CheckpointEnd uint64
}

// head describes a file after one write.
type head struct {
	headFields
	// records are those that no data page has yet, by ascending round.
	records []Record
}

// format encodes the pages of one file.
type format struct {
	id        string
	epoch     uint64
	valueSize int
}

func (f format) getHeadCapacity() int {
	return (pageSize - pageHeaderSize - headFieldsSize) / (roundSize + f.valueSize)
}

// getPageCapacity is the number of records in every data page. A head holds an eighth more, so that a write of a few
// records needs no sync to make room. For signatures these are 33 and 38.
func (f format) getPageCapacity() int { return f.getHeadCapacity() * 8 / 9 }

func (f format) computeChecksum(pageIndex uint64, page []byte) uint32 {
	context := []byte(f.id)
	for _, number := range []uint64{uint64(f.valueSize), f.epoch, pageIndex} {
		context = byteOrder.AppendUint64(context, number)
	}
	return crc32.Update(crc32.Checksum(context, checksumTable), checksumTable, page[kindOffset:])
}

func (f format) encodePage(pageIndex uint64, kind pageKind, count int, body []byte) []byte {
	page := make([]byte, pageSize)
	byteOrder.PutUint16(page[kindOffset:], uint16(kind))
	byteOrder.PutUint16(page[countOffset:], uint16(count))
	copy(page[pageHeaderSize:], body)
	byteOrder.PutUint32(page, f.computeChecksum(pageIndex, page))
	return page
}

func (f format) encodeHead(pageIndex uint64, h head) []byte {
	fields, _ := binary.Append(make([]byte, 0, pageSize), byteOrder, h.headFields) // Fails only for a type without a fixed size.
	return f.encodePage(pageIndex, headPage, len(h.records), appendRecords(fields, h.records))
}

func (f format) encodeData(pageIndex uint64, records []Record) []byte {
	return f.encodePage(pageIndex, dataPage, len(records), appendRecords(make([]byte, 0, pageSize), records))
}

func (f format) encodeCheckpoint(firstPageIndex uint64, runs []run) (pages []byte) {
	for part := range slices.Chunk(runs, runsPerPage) {
		body, _ := binary.Append(nil, byteOrder, part) // Fails only for a type without a fixed size.
		pages = append(pages, f.encodePage(firstPageIndex+uint64(len(pages)/pageSize), checkpointPage, len(part), body)...)
	}
	return pages
}

func appendRecords(body []byte, records []Record) []byte {
	for _, record := range records {
		body = append(byteOrder.AppendUint64(body, record.Round), record.Value...)
	}
	return body
}

// page is a decoded page. A data page has only records, and a checkpoint's page only runs.
type page struct {
	kind pageKind
	head
	runs []run
}

// decodePage returns records that refer to content.
func (f format) decodePage(pageIndex uint64, content []byte) page {
	if byteOrder.Uint32(content) != f.computeChecksum(pageIndex, content) {
		return page{kind: damagedPage}
	}
	decoded := page{kind: pageKind(byteOrder.Uint16(content[kindOffset:]))}
	count, body := int(byteOrder.Uint16(content[countOffset:])), content[pageHeaderSize:]
	switch {
	case decoded.kind == headPage && count <= f.getHeadCapacity():
		_, _ = binary.Decode(body, byteOrder, &decoded.headFields) // The body is long enough.
		decoded.records = f.decodeRecords(body[headFieldsSize:], count)
	case decoded.kind == dataPage && count == f.getPageCapacity():
		decoded.records = f.decodeRecords(body, count)
	case decoded.kind == checkpointPage && count <= runsPerPage:
		decoded.runs = make([]run, count)
		_, _ = binary.Decode(body, byteOrder, decoded.runs) // The body is long enough.
	default:
		return page{kind: damagedPage}
	}
	return decoded
}

func (f format) decodeRecords(body []byte, count int) []Record {
	records, recordSize := make([]Record, count), roundSize+f.valueSize
	for offset := range records {
		encoded := body[offset*recordSize:][:recordSize]
		records[offset] = Record{Round: byteOrder.Uint64(encoded), Value: encoded[roundSize:]}
	}
	return records
}
