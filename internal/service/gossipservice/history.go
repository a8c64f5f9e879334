package gossipservice

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// HistoryBucket holds one wire.GossipHistory.
const HistoryBucket store.Bucket = "directory_history"

var historyKey = []byte("history")

// LoadHistory returns the stored history. Without one, it derives the history from what an earlier release has stored.
// hasRecords says whether the directory holds any address record.
func LoadHistory(disk Scanner, now time.Time, hasRecords bool) (history standby.History, isStored bool, err error) {
	value, err := readSingleValue(disk, HistoryBucket)
	if err != nil {
		return history, false, err
	}
	if value == nil {
		history, err = migrateVotingRight(disk, now, hasRecords)
		return history, false, err
	}
	var encoded wire.GossipHistory
	if proto.Unmarshal(value, &encoded) != nil || encoded.Origin > uint32(standby.OriginSuccessor) || len(encoded.Periods)%2 != 0 {
		return history, false, newInvalidValueError(HistoryBucket, value)
	}
	history = standby.History{Origin: standby.Origin(encoded.Origin), ClaimedVersion: encoded.ClaimedVersion, FirstVersion: encoded.FirstVersion}
	for times := range slices.Chunk(encoded.Periods, 2) {
		history.Periods = append(history.Periods, standby.Period{Start: time.UnixMicro(times[0]), End: time.UnixMicro(times[1])})
	}
	return history, true, nil
}

// EncodeBackupHistory returns the history of a directory that was never the active one. A node that starts with it waits while
// the original runs, and votes only in later ceremonies, so it cannot contradict a vote that its backup lacks.
func EncodeBackupHistory() []store.Record {
	return encodeHistory(&standby.History{Origin: standby.OriginSuccessor})
}

// encodeHistory returns no record if history is nil.
func encodeHistory(history *standby.History) []store.Record {
	if history == nil {
		return nil
	}
	encoded := &wire.GossipHistory{Origin: uint32(history.Origin), ClaimedVersion: history.ClaimedVersion, FirstVersion: history.FirstVersion}
	for _, period := range history.Periods {
		encoded.Periods = append(encoded.Periods, period.Start.UnixMicro(), period.End.UnixMicro())
	}
	// A nil value would delete the key, and the history of a new directory has no bytes.
	return []store.Record{{Bucket: HistoryBucket, Key: historyKey, Value: append([]byte{}, wire.Marshal(encoded)...)}}
}

// Commit 32be1b4 stored a voting right in these buckets. The second holds its date on the peers' clocks.
const (
	rightBucket     store.Bucket = "voting_right"
	rightTimeBucket store.Bucket = "voting_right_time"
)

// The states of that right.
const (
	rightHeld = iota
	rightUndecided
	rightMissing
)

// storedRight is the start of the value in rightBucket, in big-endian order.
type storedRight struct {
	State uint8
	// SinceUnixMicros is the zero time in a first directory, and in one that lacks the right and is in standby.
	SinceUnixMicros int64
	_               uint64
	// ReplacedVersion is that of the record from which the directory has taken over without signing its own.
	ReplacedVersion uint64
}

// migrateVotingRight keeps the date of a held right, and dates an active directory without it now. Releases before the right
// stored none, and voted in every ceremony.
func migrateVotingRight(disk Scanner, now time.Time, hasRecords bool) (standby.History, error) {
	first := standby.History{Origin: standby.OriginFirst, Periods: []standby.Period{{}}}
	value, err := readSingleValue(disk, rightBucket)
	switch {
	case err != nil || (value == nil && !hasRecords):
		return standby.History{}, err
	case value == nil:
		return first, nil
	}
	var right storedRight
	if _, err := binary.Decode(value, binary.BigEndian, &right); err != nil || right.State > rightMissing {
		return standby.History{}, newInvalidValueError(rightBucket, value)
	}
	since := time.UnixMicro(right.SinceUnixMicros)
	history := standby.History{Origin: standby.OriginSuccessor}
	switch {
	case right.State == rightUndecided:
		return standby.History{}, nil
	case right.State == rightMissing && since.IsZero():
	case right.State == rightMissing:
		history.Periods = []standby.Period{{Start: now}}
	case since.IsZero():
		history = first
	default:
		since, err = selectRightDate(disk, since)
		history.Periods = []standby.Period{{Start: since}}
	}
	if right.ReplacedVersion != 0 {
		history.ClaimedVersion = right.ReplacedVersion + 1
	}
	return history, err
}

// selectRightDate returns the later of since and the date on the peers' clocks.
func selectRightDate(disk Scanner, since time.Time) (time.Time, error) {
	value, err := readSingleValue(disk, rightTimeBucket)
	if err != nil || value == nil {
		return since, err
	}
	if len(value) != 8 {
		return since, newInvalidValueError(rightTimeBucket, value)
	}
	return time.UnixMicro(max(since.UnixMicro(), int64(binary.BigEndian.Uint64(value)))), nil
}

// readSingleValue returns nil only if bucket is empty.
func readSingleValue(disk Scanner, bucket store.Bucket) (found []byte, err error) {
	err = disk.Scan(bucket, nil, func(_, value []byte) error {
		found = append([]byte{}, value...)
		return nil
	})
	return found, err
}

func newInvalidValueError(bucket store.Bucket, value []byte) error {
	return fmt.Errorf("%w: bucket %s has the invalid value %x", store.ErrCorrupt, bucket, value)
}
