package chaintest

import (
	"fmt"
	"maps"
	"math/big"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// Parameters give a committee of 4 in version 2, whose threshold is 2.
var Parameters = chainstate.Parameters{
	CommitteeSize: 4, RotationBlockCount: 5, LeadTime: time.Minute, CeremonyTimeout: 30 * time.Minute, HaltThreshold: 2 * time.Minute,
	ValueTimeout: 4 * time.Minute, ProtocolVersion: chain.ProtocolVersion2,
}

// GenesisTime is the time at which the clock of testing/synctest starts.
var GenesisTime = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Stakes implements chainstate.Staking. It lists them in Go's random order.
type Stakes map[string]*big.Int

// ListStakes implements chainstate.Staking.
func (s Stakes) ListStakes() (stakes []chainstate.Stake, err error) {
	for operator, amount := range s {
		stakes = append(stakes, chainstate.Stake{Operator: operator, Amount: amount})
	}
	return stakes, nil
}

// GetStake implements chainstate.Staking.
func (s Stakes) GetStake(operator string) (*big.Int, error) {
	if s[operator] == nil {
		return new(big.Int), nil
	}
	return s[operator], nil
}

// GetTotalStake implements chainstate.Staking.
func (s Stakes) GetTotalStake() (*big.Int, error) {
	total := new(big.Int)
	for _, amount := range s {
		total.Add(total, amount)
	}
	return total, nil
}

// Chain calls a machine as a consensus engine does.
type Chain struct {
	*chainstate.Machine
	T      testing.TB
	Store  chainstate.MemoryStore
	Stakes Stakes
	// Values has those that IncludeRounds has settled, by height.
	Values map[int64]chainstate.BlockRandomness
}

// FormatOperator returns the operator that NewChain registers with the key of that index.
func FormatOperator(index int) string { return fmt.Sprint("operator-", index) }

// NewEmptyChain returns a chain without validators, before block 1.
func NewEmptyChain(t testing.TB, parameters chainstate.Parameters) *Chain {
	c := (&Chain{T: t, Store: chainstate.MemoryStore{}, Stakes: Stakes{}, Values: map[int64]chainstate.BlockRandomness{}}).Fork()
	require.NoError(t, c.Import(chainstate.NewGenesis(ChainID, 1, parameters)))
	return c
}

// NewChain returns a chain that has announced epoch 1. Each validator has a stake of 100.
func NewChain(t testing.TB, validatorCount int, parameters chainstate.Parameters) *Chain {
	c := NewEmptyChain(t, parameters)
	for index := range validatorCount {
		require.NoError(t, c.Join(index, 100))
	}
	require.NoError(t, c.ResetSelection(chain.Hash{}))
	c.CommitBlock()
	c.CommitBlock()
	return c
}

// Fork returns an independent copy.
func (c *Chain) Fork() *Chain {
	fork := &Chain{T: c.T, Store: maps.Clone(c.Store), Stakes: maps.Clone(c.Stakes), Values: maps.Clone(c.Values)}
	fork.Machine = chainstate.New(fork.Store, fork.Stakes)
	return fork
}

// Join gives an operator stake, and registers it.
func (c *Chain) Join(index int, stake int64) error {
	operator := FormatOperator(index)
	c.Stakes[operator] = big.NewInt(stake)
	return c.Register(operator, SignRegistration(c.T, index, operator))
}

// ReadStatus is GetStatus.
func (c *Chain) ReadStatus() *chainstate.Status {
	status, err := c.GetStatus()
	require.NoError(c.T, err)
	return status
}

// ReadCommittee returns the committee of the newest epoch.
func (c *Chain) ReadCommittee() *chainstate.Committee {
	epochs := c.ReadStatus().Epochs
	committee, err := c.GetCommittee(epochs[len(epochs)-1].Number)
	require.NoError(c.T, err)
	return committee
}

// CommitBlockAfter commits a block that follows the last one by interval. Each transaction must be accepted.
func (c *Chain) CommitBlockAfter(interval time.Duration, transactions ...func() error) (departedOperators []string) {
	c.T.Helper()
	status := c.ReadStatus()
	if status.Time.IsZero() {
		status.Time = GenesisTime
	}
	require.NoError(c.T, c.BeginBlock(status.Height+1, status.Time.Add(interval)))
	for _, transaction := range transactions {
		require.NoError(c.T, transaction())
	}
	departedOperators, err := c.EndBlock()
	require.NoError(c.T, err)
	return departedOperators
}

// CommitBlock is CommitBlockAfter with the usual interval.
func (c *Chain) CommitBlock(transactions ...func() error) (departedOperators []string) {
	c.T.Helper()
	return c.CommitBlockAfter(time.Second, transactions...)
}

// IncludeOldestRound is a transaction with the round of the oldest block that has no value.
func (c *Chain) IncludeOldestRound() error {
	randomness, err := c.IncludeRound(SignRound(c.ReadStatus().Spans[0].RoundID))
	if err == nil {
		c.Values[randomness.Height] = randomness
	}
	return err
}

// IncludeRounds is a transaction that settles all earlier blocks, if there is a key.
func (c *Chain) IncludeRounds() (err error) {
	for status := c.ReadStatus(); err == nil && status.Spans[0].Epoch != 0 && status.SettledHeight+1 < status.Height; status = c.ReadStatus() {
		err = c.IncludeOldestRound()
	}
	return err
}

// IncludeSuccess is a transaction with the newest epoch's success certificate.
func (c *Chain) IncludeSuccess() error {
	return c.IncludeCertificate(EncodeCertificate(c.T, &c.ReadCommittee().Announcement, chain.OutcomeSuccess))
}

// IncludeFailure is a transaction with the newest epoch's failure certificate.
func (c *Chain) IncludeFailure() error {
	return c.IncludeCertificate(EncodeCertificate(c.T, &c.ReadCommittee().Announcement, chain.OutcomeFailure))
}

// NewVote returns a transaction with the vote of the operator of that index.
func (c *Chain) NewVote(index int, kind chainstate.TimeoutKind) func() error {
	return func() error {
		timeout, _ := c.ReadStatus().GetTimeout(kind) // VoteForTimeout returns the same error.
		timeout.Kind = kind
		return c.VoteForTimeout(FormatOperator(index), timeout)
	}
}

// CommitUntil commits blocks with transactions, at the longest interval that is no halt, until condition holds.
func (c *Chain) CommitUntil(condition func(*chainstate.Status) bool, transactions ...func() error) {
	c.T.Helper()
	for blockCount := 0; !condition(c.ReadStatus()); blockCount++ {
		if blockCount == 200 {
			c.T.Fatalf("the condition is false after %d blocks; the status is %+v", blockCount, c.ReadStatus())
		}
		c.CommitBlockAfter(c.ReadStatus().Parameters.HaltThreshold, transactions...)
	}
}

// AdvanceToAnnouncement commits blocks as honest proposers do.
func (c *Chain) AdvanceToAnnouncement() *chainstate.Committee {
	c.T.Helper()
	c.CommitUntil(func(status *chainstate.Status) bool { return status.FindUndecidedEpoch() != nil }, c.IncludeRounds)
	return c.ReadCommittee()
}

// AdvanceToTimeout commits empty blocks until validators may vote.
func (c *Chain) AdvanceToTimeout(kind chainstate.TimeoutKind) {
	c.T.Helper()
	c.CommitUntil(func(status *chainstate.Status) bool {
		_, err := status.GetTimeout(kind)
		return err == nil
	})
}
