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

// RightBucket holds one encodedRight.
const RightBucket store.Bucket = "voting_right"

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
			return fmt.Errorf("%w: bucket %s, key %x has the invalid value %x", store.ErrCorrupt, RightBucket, key, value)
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
	return right, err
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
	return []store.Record{{Bucket: RightBucket, Key: rightKey, Value: value}}
}

// GetVotingRight returns this data directory's permission to vote in ceremonies. It does not block.
func (r *Runtime) GetVotingRight() standby.VotingRight {
	return r.votingRight.Load().FollowClockStep(r.clock.Now()) // the machine follows a step only at its next tick
}

// ConfirmTakeover takes the operator's statement that every other process of this validator is off and stays off.
func (r *Runtime) ConfirmTakeover() { r.Apply((*gossip.Machine).ConfirmTakeover) }
