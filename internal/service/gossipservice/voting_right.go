package gossipservice

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	// RightBucket holds one encodedRight.
	RightBucket store.Bucket = "voting_right"
	// RightTimeBucket holds its PeerSince, as big-endian Unix microseconds. Without a record, that equals Since.
	RightTimeBucket store.Bucket = "voting_right_time"
	// CandidateBucket holds one record while IsConfirmedCandidate is set.
	CandidateBucket store.Bucket = "confirmed_candidate"
)

var rightKey = []byte("right")

// encodedRight is the stored form of a [standby.StoredRight], in big-endian order. ReplacedVersion and ExpectedReleases may
// follow, with 8 bytes each.
type encodedRight struct {
	State           standby.RightState
	SinceUnixMicros int64
	Release         uint64
}

// LoadRight returns the stored voting right, or nil.
func LoadRight(disk Scanner) (right *standby.StoredRight, err error) {
	err = disk.Scan(RightBucket, nil, func(key, value []byte) error {
		var encoded encodedRight
		size, err := binary.Decode(value, binary.BigEndian, &encoded)
		if err != nil || (len(value)-size)%8 != 0 || encoded.State > standby.RightMissing {
			return newInvalidValueError(RightBucket, key, value)
		}
		right = &standby.StoredRight{VotingRight: standby.VotingRight{State: encoded.State, Since: time.UnixMicro(encoded.SinceUnixMicros)}, Release: encoded.Release}
		if size < len(value) {
			right.ReplacedVersion = binary.BigEndian.Uint64(value[size:])
			for release := range slices.Chunk(value[size+8:], 8) {
				right.ExpectedReleases = append(right.ExpectedReleases, binary.BigEndian.Uint64(release))
			}
		}
		return nil
	})
	if right == nil || err != nil {
		return nil, err
	}
	err = disk.Scan(CandidateBucket, nil, func(_, _ []byte) error {
		right.IsConfirmedCandidate = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	right.PeerSince = right.Since
	return right, disk.Scan(RightTimeBucket, nil, func(key, value []byte) error {
		if len(value) != 8 {
			return newInvalidValueError(RightTimeBucket, key, value)
		}
		right.PeerSince = time.UnixMicro(int64(binary.BigEndian.Uint64(value)))
		return nil
	})
}

func newInvalidValueError(bucket store.Bucket, key, value []byte) error {
	return fmt.Errorf("%w: bucket %s, key %x has the invalid value %x", store.ErrCorrupt, bucket, key, value)
}

// encodeRight returns no record if right is nil.
func encodeRight(right *standby.StoredRight) []store.Record {
	if right == nil {
		return nil
	}
	value, _ := binary.Append(nil, binary.BigEndian, encodedRight{right.State, right.Since.UnixMicro(), right.Release}) // the type has a fixed size
	for _, number := range slices.Concat([]uint64{right.ReplacedVersion}, right.ExpectedReleases) {
		value = binary.BigEndian.AppendUint64(value, number)
	}
	peerSince := binary.BigEndian.AppendUint64(nil, uint64(right.PeerSince.UnixMicro()))
	candidate := store.Record{Bucket: CandidateBucket, Key: rightKey} // a deletion
	if right.IsConfirmedCandidate {
		candidate.Value = []byte{1}
	}
	return []store.Record{candidate, {Bucket: RightBucket, Key: rightKey, Value: value}, {Bucket: RightTimeBucket, Key: rightKey, Value: peerSince}}
}

// GetVotingRight returns this data directory's permission to vote in ceremonies. It does not block.
func (r *Runtime) GetVotingRight() standby.VotingRight {
	return r.votingRight.Load().FollowClockStep(r.clock.Now()) // the machine follows a step only at its next tick
}

// ConfirmTakeover takes the operator's statement that every other process of this validator is off and stays off.
func (r *Runtime) ConfirmTakeover() { r.Apply((*gossip.Machine).ConfirmTakeover) }

// GetTenure returns what this data directory was to its validator at announcedAt. A result that permits a vote is durable.
// It does not block.
func (r *Runtime) GetTenure(announcedAt time.Time) standby.Tenure {
	return r.GetVotingRight().GetTenure(announcedAt)
}
