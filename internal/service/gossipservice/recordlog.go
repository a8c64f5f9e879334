package gossipservice

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	recordBucket store.Bucket = "address_records"

	// maxSegmentLength keeps a segment of the largest records near 1 MiB, far below [store.MaxValueSize].
	maxSegmentLength = 512
	// minCompactedSize is the least growth, in bytes, that causes a compaction by itself.
	minCompactedSize = 4 << 20
	// minCompactedLength keeps a small table from being rewritten every few commits.
	minCompactedLength = 256
)

var ownRecordKey = []byte("own")

// Scanner reads a bucket in ascending order of key, like [store.Store].
type Scanner interface {
	Scan(bucket store.Bucket, prefix []byte, visit func(key, value []byte) error) error
}

// RecordLog stores each commit as segments under consecutive indexes. With one key per validator, every record of a commit
// would dirty its own database page. The zero value is an empty log.
type RecordLog struct {
	segmentCount, entryCount int
	// size is that of all segments, and compactedSize was that after this process's last compaction, in bytes.
	size, compactedSize int
}

// Load returns all stored entries, and the last one that the node signed or nil.
func (l *RecordLog) Load(disk Scanner) (entries []*addresstable.Entry, own *addresstable.Entry, err error) {
	err = disk.Scan(recordBucket, nil, func(key, value []byte) error {
		var segment wire.GossipSegment
		unmarshalErr := proto.Unmarshal(value, &segment)
		decoded, err := gossip.DecodeRecords(segment.Records)
		err = cmp.Or(unmarshalErr, err)
		switch {
		case err != nil:
			return fmt.Errorf("%w: bucket %s, key %x: %w", store.ErrCorrupt, recordBucket, key, err)
		case bytes.Equal(key, ownRecordKey) && len(decoded) == 1:
			own = decoded[0]
		case bytes.Equal(key, formatSegmentKey(l.segmentCount)):
			entries = append(entries, decoded...)
			l.segmentCount++
			l.size += len(value)
		default:
			return fmt.Errorf("%w: bucket %s has the unexpected key %x", store.ErrCorrupt, recordBucket, key)
		}
		return nil
	})
	l.entryCount = len(entries)
	return entries, own, err
}

// EncodeCommit returns the changes that store commit, which must be written in one transaction. If the log has grown
// too long, they replace all earlier segments with the entries of durable and commit.Replaced.
func (l *RecordLog) EncodeCommit(commit *gossip.Commit, durable *addresstable.Table) (changes []store.Record) {
	if l.entryCount > 2*max(durable.Len()+len(commit.Replaced), minCompactedLength) || l.size > 2*l.compactedSize+minCompactedSize {
		changes = l.compactSegments(append(commit.Replaced.ListEntries(), durable.Entries()...))
	}
	var unstored []*addresstable.Entry // replaced before their first commit
	for _, entry := range commit.Entries {
		if earliest := commit.Replaced[entry.Validator]; earliest != nil && durable.Get(entry.Validator) == nil {
			unstored = append(unstored, earliest)
		}
	}
	changes = append(changes, l.appendSegments(append(unstored, commit.Entries...))...)
	if commit.DeletesOwn {
		changes = append(changes, store.Record{Bucket: recordBucket, Key: ownRecordKey})
	} else if commit.Own != nil {
		changes = append(changes, encodeSegment(ownRecordKey, commit.Own))
	}
	return changes
}

func (l *RecordLog) compactSegments(entries []*addresstable.Entry) []store.Record {
	previousCount := l.segmentCount
	*l = RecordLog{}
	changes := l.appendSegments(entries)
	l.compactedSize = l.size
	for index := l.segmentCount; index < previousCount; index++ {
		changes = append(changes, store.Record{Bucket: recordBucket, Key: formatSegmentKey(index)})
	}
	return changes
}

func (l *RecordLog) appendSegments(entries []*addresstable.Entry) (changes []store.Record) {
	for chunk := range slices.Chunk(entries, maxSegmentLength) {
		segment := encodeSegment(formatSegmentKey(l.segmentCount), chunk...)
		changes = append(changes, segment)
		l.segmentCount++
		l.size += len(segment.Value)
	}
	l.entryCount += len(entries)
	return changes
}

func encodeSegment(key []byte, entries ...*addresstable.Entry) store.Record {
	// A nil value would delete the key. Marshalling fails only on invalid UTF-8, and valid addresses are ASCII.
	value, _ := proto.MarshalOptions{}.MarshalAppend([]byte{}, &wire.GossipSegment{Records: gossip.EncodeRecords(entries)})
	return store.Record{Bucket: recordBucket, Key: key, Value: value}
}

func formatSegmentKey(index int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(index)) }
