package app

import (
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// RoundID names one round of one epoch's beacon.
type RoundID struct {
	Epoch uint64 `json:"epoch"`
	Round uint64 `json:"round"`
}

// BlockRandomness is a value that nobody knew before block Height was final. It is public before block InclusionHeight
// is proposed, so it may only decide what was committed by block Height.
type BlockRandomness struct {
	Height int64 `json:"height"`
	RoundID
	Value           chain.Hash `json:"value"`
	InclusionHeight int64      `json:"inclusion_height"`
}

// getRoundID returns the round of a block of an adopted epoch. The block before FirstHeight gives round 0.
func (e *Epoch) getRoundID(height int64) RoundID {
	return RoundID{Epoch: e.Announcement.Epoch, Round: uint64(height - e.FirstHeight + 1)}
}

// findEpochOfBlock returns the epoch of a block above SettledHeight, or nil before the first key.
func (s *State) findEpochOfBlock(height int64) *Epoch {
	return findElement(s.Epochs, func(epoch *Epoch) bool { return epoch.IsAdopted() && epoch.FirstHeight <= height })
}

// listMissingRounds returns the rounds of the oldest blocks without a value, at most limit.
func (s *State) listMissingRounds(limit int) (ids []RoundID) {
	if s.FindNewestAdoptedEpoch() == nil {
		return nil
	}
	for height := s.SettledHeight + 1; height <= s.Height && len(ids) < limit; height++ {
		ids = append(ids, s.findEpochOfBlock(height).getRoundID(height))
	}
	return ids
}

func newRoundTransaction(signature beacon.Signature) []byte {
	return append([]byte{kindRound}, signature[:]...)
}

// applyRound accepts only the round of the oldest block without a value. Its signature is unique, so a proposer can
// delay a value but can neither change nor skip it.
func (s *State) applyRound(payload []byte) (*BlockRandomness, error) {
	if expected := len(beacon.Signature{}); len(payload) != expected {
		return nil, fmt.Errorf("round payload has %d bytes, expected %d", len(payload), expected)
	}
	height := s.SettledHeight + 1
	epoch := s.findEpochOfBlock(height)
	if epoch == nil || height >= s.Height {
		return nil, errors.New("no final block waits for a round")
	}
	id := epoch.getRoundID(height)
	value, err := verifier.VerifyRound(epoch.Certificate.GroupKey, id.Round, beacon.Signature(payload))
	if err != nil {
		return nil, fmt.Errorf("block %d, epoch %d: %w", height, id.Epoch, err)
	}
	s.SettledHeight = height
	return &BlockRandomness{Height: height, RoundID: id, Value: value, InclusionHeight: s.Height}, nil
}
