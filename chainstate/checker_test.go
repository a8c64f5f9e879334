package chainstate_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// checkedChain checks the package's promises after each block. It keeps its own record of stakes, rounds and releases.
type checkedChain struct {
	*chaintest.Chain
	// trace names what led here.
	trace string
	// rounds has the round of each final block that has one, and released each epoch's highest release so far.
	rounds   map[int64]chainstate.RoundID
	released map[uint64]uint64
	// hasHonestVote is true from an honest validator's vote against the owing committee until that vote has had its effect.
	hasHonestVote   bool
	frozen, drawn   committeeSequence
	announcedNumber uint64

	reassignedCount, replacementCount int
}

// committeeSequence is all that may determine a committee: the stakes at the end of one block, and that block's value.
type committeeSequence struct {
	height    int64
	operators []string
	amounts   []*big.Int
	seed      chain.Hash
	index     uint64
}

func (s committeeSequence) listMembers(parameters chainstate.Parameters) (members []chainstate.Member) {
	drawWeights := chain.DrawSeats
	if parameters.ProtocolVersion == chain.ProtocolVersion2 {
		drawWeights = chain.DrawMembers
	}
	seed := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("tuvara/chainstate/draw/v1\x00"), s.seed[:]...), s.index))
	weights, _ := drawWeights(s.amounts, seed, parameters.CommitteeSize) // An error gives no members.
	for index, weight := range weights {
		if weight > 0 {
			members = append(members, chainstate.Member{Operator: s.operators[index], Weight: weight})
		}
	}
	return members
}

// newCheckedChain takes a result of chaintest.NewChain.
func newCheckedChain(c *chaintest.Chain) *checkedChain {
	checked := &checkedChain{Chain: c, rounds: map[int64]chainstate.RoundID{}, released: map[uint64]uint64{}}
	checked.drawn = checked.captureStakes(0)
	checked.checkCommittee(c.ReadStatus())
	return checked
}

func (c *checkedChain) fork(step string) *checkedChain {
	fork := *c
	fork.Chain = c.Fork()
	fork.trace += " " + step
	fork.rounds = maps.Clone(c.rounds)
	fork.released = maps.Clone(c.released)
	return &fork
}

func (c *checkedChain) reportViolation(format string, arguments ...any) {
	c.T.Helper()
	c.T.Fatalf("block %d after%s: %s", c.ReadStatus().Height, c.trace, fmt.Sprintf(format, arguments...))
}

func (c *checkedChain) captureStakes(height int64) committeeSequence {
	sequence := committeeSequence{height: height}
	for _, operator := range slices.Sorted(maps.Keys(c.Stakes)) {
		account, err := c.GetAccount(operator)
		require.NoError(c.T, err)
		if account.IsCandidate() {
			sequence.operators = append(sequence.operators, operator)
			sequence.amounts = append(sequence.amounts, c.Stakes[operator])
		}
	}
	return sequence
}

// commitCheckedBlock allows rejections, which must change nothing.
func (c *checkedChain) commitCheckedBlock(interval time.Duration, transactions ...func() error) {
	c.T.Helper()
	c.releaseNextBlock()
	c.CommitBlockAfter(interval, func() error {
		for _, transaction := range transactions {
			before := maps.Clone(c.Store)
			if err := transaction(); errors.Is(err, chainstate.ErrStorage) || err != nil && !reflect.DeepEqual(before, c.Store) {
				c.reportViolation("a transaction fails with %q and changes the state, or finds it damaged", err)
			}
		}
		return nil
	})
	status := c.ReadStatus()
	c.checkValues(status)
	c.checkRounds(status)
	c.checkCommittee(status)
	c.checkRegistry(status)
	if status.ValueWait.TimeoutTally.VoterCount == 0 {
		c.hasHonestVote = false
	}
}

// releaseNextBlock records the release of a final block's round before its execution, as by sidecar.Driver.ReleaseBlock.
func (c *checkedChain) releaseNextBlock() {
	status := *c.ReadStatus()
	status.Height++
	if rounds := status.ListMissingRounds(1 << 20); len(rounds) > 0 {
		id := rounds[len(rounds)-1]
		c.checkRound(status.Height, id)
		c.released[id.Epoch] = status.GetReleasedRound(id.Epoch)
	}
}

// checkValues requires for each settled block the verified value of the round that it had.
func (c *checkedChain) checkValues(status *chainstate.Status) {
	if int64(len(c.Values)) != status.SettledHeight {
		c.reportViolation("%d blocks have a value, expected %d", len(c.Values), status.SettledHeight)
	}
	for height := status.SettledHeight; c.Values[height].InclusionHeight == status.Height; height-- {
		value := c.Values[height]
		c.checkRound(height, value.RoundID)
		if value.Value != chaintest.SignRound(value.RoundID).Randomness() || height >= status.Height {
			c.reportViolation("block %d has %+v, expected its round's value in a later block", height, value)
		}
	}
}

// checkRound requires that a block's round was secret when the block got it, and that only an honest vote changes it.
func (c *checkedChain) checkRound(height int64, id chainstate.RoundID) {
	previous, hadRound := c.rounds[height]
	if previous == id {
		return
	}
	if id.Round <= c.released[id.Epoch] {
		c.reportViolation("block %d gets %+v, which is already released", height, id)
	}
	if hadRound && (!c.hasHonestVote || id.Epoch <= previous.Epoch) {
		c.reportViolation("block %d has %+v instead of %+v, without an honest vote or without a later key", height, id, previous)
	}
	if hadRound {
		c.reassignedCount++
	}
	c.rounds[height] = id
}

// checkRounds also requires that each release covers the waiting blocks and no more, and that no two blocks share a round.
func (c *checkedChain) checkRounds(status *chainstate.Status) {
	highest := map[uint64]uint64{}
	for offset, id := range status.ListMissingRounds(1 << 20) {
		c.checkRound(status.SettledHeight+1+int64(offset), id)
		highest[id.Epoch] = max(highest[id.Epoch], id.Round)
	}
	if status.Spans[0].Epoch != 0 && int64(len(c.rounds)) != status.Height {
		c.reportViolation("%d blocks have a round, expected all", len(c.rounds))
	}
	isUsed := map[chainstate.RoundID]bool{}
	for _, id := range c.rounds {
		if isUsed[id] {
			c.reportViolation("two blocks have %+v", id)
		}
		isUsed[id] = true
	}
	for _, epoch := range status.Epochs {
		release := status.GetReleasedRound(epoch.Number)
		if release < highest[epoch.Number] || release > 0 && !isUsed[chainstate.RoundID{Epoch: epoch.Number, Round: release}] {
			c.reportViolation("epoch %d releases round %d, but its final blocks wait for rounds up to %d", epoch.Number, release, highest[epoch.Number])
		}
		c.released[epoch.Number] = max(c.released[epoch.Number], release)
		delete(highest, epoch.Number)
	}
	if len(highest) > 0 {
		c.reportViolation("blocks wait for the pruned epochs %v", highest)
	}
}

// checkCommittee allows three committees: the last one again after a halt, the first of a new sequence once its seed is
// on the chain, and the next of the old sequence if no committee gives values.
func (c *checkedChain) checkCommittee(status *chainstate.Status) {
	if status.SelectionHeight == status.Height {
		c.frozen = c.captureStakes(status.Height)
	}
	epoch := status.FindUndecidedEpoch()
	if value, hasSeed := c.Values[c.frozen.height]; hasSeed && status.SelectionHeight != c.frozen.height {
		c.frozen.seed = value.Value
		if c.frozen.listMembers(status.Parameters) == nil {
			c.frozen = committeeSequence{} // The selection has ended without a committee.
		}
	}
	if epoch == nil || epoch.Number == c.announcedNumber {
		return
	}
	c.announcedNumber = epoch.Number
	value, hasSeed := c.Values[c.frozen.height]
	switch previous := status.FindEpoch(epoch.Number - 1); {
	case previous != nil && previous.Cancelled && previous.HaltDuration > previous.CeremonyDeadline.Sub(previous.CeremonyStart)-status.Parameters.CeremonyTimeout:
	case hasSeed:
		c.drawn, c.frozen = c.frozen, committeeSequence{}
		c.drawn.seed = value.Value
	case c.hasHonestVote || status.Spans[0].Epoch == 0:
		c.drawn.index++
		c.replacementCount++
		// A draw with a weight above f is skipped.
		for c.drawn.index < status.Draw.Index && c.drawn.listMembers(status.Parameters) == nil {
			c.drawn.index++
		}
	default:
		c.reportViolation("epoch %d is announced without a new seed and without an honest vote", epoch.Number)
	}
	if actual, expected := c.ReadCommittee().Members, c.drawn.listMembers(status.Parameters); !slices.Equal(actual, expected) {
		c.reportViolation("epoch %d has members %v, expected %v from the stakes of block %d", epoch.Number, actual, expected, c.drawn.height)
	}
}

// checkRegistry requires that no member has left, and that a new committee has its members' current keys.
func (c *checkedChain) checkRegistry(status *chainstate.Status) {
	for _, epoch := range status.Epochs {
		committee, err := c.GetCommittee(epoch.Number)
		require.NoError(c.T, err)
		isNew := epoch.CeremonyStart.Equal(status.Time.Add(status.Parameters.LeadTime))
		for index, member := range committee.Members {
			account, err := c.GetAccount(member.Operator)
			require.NoError(c.T, err)
			if !epoch.Cancelled && (!account.IsRegistered() || isNew && *account.Validator != committee.Announcement.Members[index]) {
				c.reportViolation("member %d of epoch %d has the account %+v, expected its registered key", index, epoch.Number, account)
			}
		}
	}
}

// newHonestVote is the vote of a validator whose sidecar lacks the oldest round.
func (c *checkedChain) newHonestVote(index int) func() error {
	return func() error {
		err := c.NewVote(index, chainstate.ValueTimeout)()
		c.hasHonestVote = c.hasHonestVote || err == nil
		return err
	}
}
