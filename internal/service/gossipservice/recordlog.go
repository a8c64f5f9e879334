package gossipservice

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	recordBucket store.Bucket = "address_records"
	// minCompactedLength keeps a small table from being rewritten every few commits.
	minCompactedLength = 256
)

var ownRecordKey = []byte("own")

// recordLog stores each commit as one value under its index. With one key per validator, every record of a commit
// would dirty its own database page.
type recordLog struct {
	store                    *store.Store
	segmentCount, entryCount int
}

func (l *recordLog) load() (entries []*addresstable.Entry, own gossip.OwnState, err error) {
	err = l.store.Scan(recordBucket, nil, func(key, value []byte) error {
		var segment wire.GossipSegment
		unmarshalErr := proto.Unmarshal(value, &segment)
		decoded, err := gossip.DecodeRecords(segment.Records)
		err = cmp.Or(unmarshalErr, err)
		switch {
		case err != nil:
			return fmt.Errorf("%w: bucket %s, key %x: %w", store.ErrCorrupt, recordBucket, key, err)
		case bytes.Equal(key, ownRecordKey) && len(decoded) == 1:
			own = gossip.OwnState{Record: decoded[0], Advertise: segment.Advertise}
		case bytes.Equal(key, formatSegmentKey(l.segmentCount)):
			entries = append(entries, decoded...)
			l.segmentCount++
		default:
			return fmt.Errorf("%w: bucket %s has the unexpected key %x", store.ErrCorrupt, recordBucket, key)
		}
		return nil
	})
	l.entryCount = len(entries)
	return entries, own, err
}

func (l *recordLog) needsCompaction(tableLength int) bool {
	return l.entryCount > 2*max(tableLength, minCompactedLength)
}

// write syncs commit. If snapshot is not empty, it replaces all earlier segments in the same transaction.
func (l *recordLog) write(commit *gossip.Commit, snapshot []*addresstable.Entry) error {
	var changes []store.Record
	if len(snapshot) > 0 {
		for index := range l.segmentCount {
			changes = append(changes, store.Record{Bucket: recordBucket, Key: formatSegmentKey(index)})
		}
		l.segmentCount, l.entryCount = 0, 0
	}
	segments := map[string]*wire.GossipSegment{
		string(formatSegmentKey(l.segmentCount)): {Records: gossip.EncodeRecords(append(snapshot, commit.Entries...))},
	}
	if commit.Own != nil {
		segments[string(ownRecordKey)] = &wire.GossipSegment{Records: gossip.EncodeRecords([]*addresstable.Entry{commit.Own.Record}), Advertise: commit.Own.Advertise}
	}
	for key, segment := range segments {
		value, err := proto.MarshalOptions{}.MarshalAppend([]byte{}, segment) // a nil value would delete the key
		if err != nil {
			return err
		}
		changes = append(changes, store.Record{Bucket: recordBucket, Key: []byte(key), Value: value})
	}
	l.segmentCount++
	l.entryCount += len(snapshot) + len(commit.Entries)
	return l.store.Write(changes...)
}

func formatSegmentKey(index int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(index)) }
