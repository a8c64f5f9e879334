package app

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// finalityDepth selects the block whose time proves that block H is final. CometBFT's time of block H+2 is the median
// time of the precommits for H+1, and an honest validator signs those only after it has committed H. The times of H and
// H+1 can precede that commit by the whole length of a halt, during which the beacon publishes rounds.
const finalityDepth = 2

// RoundID names one round of one epoch's beacon.
type RoundID struct {
	Epoch uint64 `json:"epoch"`
	Round uint64 `json:"round"`
}

// RoundRequest assigns a round to the blocks after the previous request's, up to LastHeight.
type RoundRequest struct {
	RoundID
	DueTime    time.Time
	LastHeight int64
}

// BlockRandomness is a value that nobody knew before block Height was final. Blocks that share a round get different
// values, which become known together.
type BlockRandomness struct {
	Height int64 `json:"height"`
	RoundID
	Value chain.Hash `json:"value"`
}

// getMaxRoundDelay returns how long after the block's time the round that assignRound chooses can be due.
func (s *State) getMaxRoundDelay() time.Duration {
	return s.Parameters.ClockMargin + s.Parameters.BeaconPeriod
}

// assignRound gives the blocks that were final at this block's time the first round that was still secret then.
func (s *State) assignRound() {
	request := RoundRequest{LastHeight: s.Height - finalityDepth}
	for _, epoch := range s.ListAdoptedEpochs() {
		schedule := beacon.Schedule{Start: epoch.Announcement.EpochStart, Period: s.Parameters.BeaconPeriod}
		// An epoch has only the rounds that are due before its successor starts.
		if request.Round == 0 || !request.DueTime.Before(schedule.Start) {
			request.Epoch = epoch.Announcement.Epoch
			request.Round = schedule.GetCurrentRound(s.Time.Add(s.Parameters.ClockMargin)) + 1
			request.DueTime = schedule.GetDueTime(request.Round)
		}
	}
	if request.Round == 0 {
		return // The first request will cover the blocks before the first key.
	}
	if last := len(s.Requests) - 1; last >= 0 && s.Requests[last].RoundID == request.RoundID {
		s.Requests = s.Requests[:last]
	}
	s.Requests = append(s.Requests, request)
}

// applyRound accepts only the signature of the oldest requested round. That signature is unique, so a proposer can
// delay a block's randomness but cannot change it.
func (s *State) applyRound(payload []byte) error {
	if expected := len(beacon.Signature{}); len(payload) != expected {
		return fmt.Errorf("round payload has %d bytes, expected %d", len(payload), expected)
	}
	if len(s.Requests) == 0 {
		return errors.New("no block waits for a round")
	}
	request := s.Requests[0]
	randomness, err := verifier.VerifyRound(s.getEpoch(request.Epoch).Certificate.GroupKey, request.Round, beacon.Signature(payload))
	if err != nil {
		return err
	}
	for height := int64(len(s.Randomness)) + 1; height <= request.LastHeight; height++ {
		value := sha256.Sum256(binary.BigEndian.AppendUint64(randomness[:], uint64(height)))
		s.Randomness = append(s.Randomness, BlockRandomness{Height: height, RoundID: request.RoundID, Value: value})
		s.RandomnessHash = sha256.Sum256(slices.Concat(s.RandomnessHash[:], value[:]))
	}
	s.Requests = s.Requests[1:]
	return nil
}
