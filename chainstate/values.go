package chainstate

import (
	"errors"
	"fmt"
	"time"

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

// Span gives RoundID to block FirstHeight, and the following rounds to the following blocks, up to the next span.
// Before the first key, the one span has epoch 0.
type Span struct {
	FirstHeight int64 `json:"first_height"`
	RoundID
}

func (s Span) getRoundID(height int64) RoundID {
	return RoundID{Epoch: s.Epoch, Round: s.Round + uint64(height-s.FirstHeight)}
}

// ValueWait times the committee that owes the oldest value. It ends only when all blocks up to Height have theirs, so a
// committee cannot stay by giving one round per timeout.
type ValueWait struct {
	Height int64 `json:"height"`
	// Duration is the block time since Height, without halts.
	Duration     time.Duration `json:"duration_ns"`
	TimeoutTally Tally         `json:"timeout_tally,omitzero"`
	// IsLost means that the next key also takes the waiting blocks of the newest one. It is true before the first key.
	IsLost bool `json:"is_lost,omitempty"`
}

func (s *Status) getLastSpan() *Span { return &s.Spans[len(s.Spans)-1] }

// assignNextBlocks starts a span with the next block. It replaces one that this block has started, so no span is empty.
func (s *Status) assignNextBlocks(first RoundID) {
	if s.getLastSpan().FirstHeight <= s.Height {
		s.Spans = append(s.Spans, Span{FirstHeight: s.Height + 1})
	}
	s.getLastSpan().RoundID = first
}

// getLastHeight returns the last block of Spans[index], up to Height.
func (s *Status) getLastHeight(index int) int64 {
	if index+1 < len(s.Spans) {
		return s.Spans[index+1].FirstHeight - 1
	}
	return s.Height
}

// ListMissingRounds returns the rounds of the oldest blocks without a value, at most limit.
func (s *Status) ListMissingRounds(limit int) (ids []RoundID) {
	for index, span := range s.Spans {
		for height := span.FirstHeight; span.Epoch != 0 && height <= s.getLastHeight(index) && len(ids) < limit; height++ {
			ids = append(ids, span.getRoundID(height))
		}
	}
	return ids
}

// GetReleasedRound returns the highest round of epoch that a block waits for, or 0. Release it only if block Height is final.
func (s *Status) GetReleasedRound(epoch uint64) (round uint64) {
	for index, span := range s.Spans {
		if span.Epoch == epoch {
			round = max(round, span.getRoundID(s.getLastHeight(index)).Round)
		}
	}
	return round
}

// IncludeRound accepts only the round of the oldest block without a value, from anyone. Its signature is unique, so a
// proposer can delay a value but can neither change nor skip it. The machine does not keep the result.
func (m *Machine) IncludeRound(signature beacon.Signature) (randomness BlockRandomness, err error) {
	err = m.updateStatus(func(status *Status) error {
		oldest := status.Spans[0]
		epoch := status.FindEpoch(oldest.Epoch)
		if epoch == nil || oldest.FirstHeight >= status.Height {
			return errors.New("no final block waits for a round")
		}
		value, err := verifier.VerifyRound(epoch.GroupKey, oldest.Round, signature)
		if err != nil {
			return fmt.Errorf("block %d, epoch %d: %w", oldest.FirstHeight, oldest.Epoch, err)
		}
		randomness = BlockRandomness{Height: oldest.FirstHeight, RoundID: oldest.RoundID, Value: value, InclusionHeight: status.Height}
		status.settleOldestBlock()
		if randomness.Height == status.SelectionHeight {
			status.SelectionSeed = &value
		}
		epoch.renewChallenge(randomness, status.Parameters)
		if status.SettledHeight >= status.ValueWait.Height || status.Spans[0].Epoch != oldest.Epoch {
			return m.restartValueWait(status)
		}
		return nil
	})
	return randomness, err
}

func (s *Status) settleOldestBlock() {
	s.SettledHeight++
	if s.SettledHeight == s.getLastHeight(0) {
		s.Spans = s.Spans[1:]
		return
	}
	s.Spans[0].FirstHeight++
	s.Spans[0].Round++
}

func (m *Machine) restartValueWait(status *Status) error {
	tally := status.ValueWait.TimeoutTally
	status.ValueWait = ValueWait{Height: status.Height}
	return m.deleteVotes(ValueTimeout, tally)
}

// declareLoss gives up the committee that owes the oldest value. A later key takes its blocks at once. Without one, the
// committee keeps them until one is adopted, so its return changes no value.
func (m *Machine) declareLoss(status *Status) error {
	if lostEpoch := status.Spans[0].Epoch; lostEpoch != status.getLastSpan().Epoch {
		return m.reassignBlocks(status, lostEpoch)
	}
	status.ValueWait.IsLost = true
	return nil
}

// reassignBlocks gives the waiting blocks of lostEpoch the next rounds of the newest key, and later blocks the rounds
// after those. None of these is released, so nobody can compare the new value with the old. Other blocks keep their rounds.
func (m *Machine) reassignBlocks(status *Status, lostEpoch uint64) error {
	status.assignNextBlocks(status.getLastSpan().getRoundID(status.Height + 1))
	next := status.getLastSpan()
	for index := range status.Spans {
		span := &status.Spans[index]
		if span.Epoch != lostEpoch {
			continue
		}
		if next.Round == 1 {
			status.FindEpoch(next.Epoch).FirstHeight = span.FirstHeight
		}
		span.RoundID = next.RoundID
		next.Round += uint64(status.getLastHeight(index) - span.FirstHeight + 1)
	}
	return m.restartValueWait(status)
}
