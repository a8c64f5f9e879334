package chainstate_test

import (
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func buildWeightedParameters(totalWeight int, dealers chain.Dealers) chainstate.Parameters {
	parameters := chaintest.Parameters
	parameters.ProtocolVersion, parameters.CommitteeSize, parameters.Dealers = chain.ProtocolVersion3, totalWeight, dealers
	return parameters
}

func newChainWithStakes(t *testing.T, parameters chainstate.Parameters, stakes ...int64) *chaintest.Chain {
	c := chaintest.NewEmptyChain(t, parameters)
	for index, stake := range stakes {
		require.NoError(t, c.Join(index, stake))
	}
	require.NoError(t, c.ResetSelection(chain.Hash{}))
	c.CommitBlock()
	c.CommitBlock()
	return c
}

func TestParameterChangeSwitchesToVersion3AndEveryBlockKeepsItsValue(t *testing.T) {
	c := newChainWithStakes(t, chaintest.Parameters, 400, 300, 300, 200, 100)
	c.CommitBlock(c.IncludeSuccess)
	advanceToSelection(c)
	require.NoError(t, c.SetParameters(buildWeightedParameters(13, chain.DealersThreshold)))
	if version := c.AdvanceToAnnouncement().Announcement.ProtocolVersion; version != chain.ProtocolVersion2 {
		t.Fatalf("stakes that were frozen before the change give version %d, expected 2", version)
	}
	c.CommitBlock(c.IncludeSuccess)
	announcement := c.AdvanceToAnnouncement().Announcement
	if announcement.ProtocolVersion != chain.ProtocolVersion3 || announcement.Dealers != chain.DealersThreshold ||
		!slices.Equal(announcement.Weights, []int{4, 3, 3, 2, 1}) || !announcement.AnnouncedAt.Equal(c.ReadStatus().Time) {
		t.Fatalf("the announcement is %+v, expected version 3, threshold dealers, a seat per 100 of stake and the block's time", announcement)
	}
	require.NoError(t, exportGenesis(c).Validate())
	c.CommitBlock(c.IncludeSuccess)
	c.CommitBlock(c.IncludeRounds)
	c.CommitBlock(c.IncludeRounds)
	status := c.ReadStatus()
	if int64(len(c.Values)) != status.Height-1 || c.Values[status.Height-1].Epoch != announcement.Epoch {
		t.Errorf("%d of %d blocks have a value, and the last has %+v; expected all, and epoch %d", len(c.Values), status.Height-1, c.Values[status.Height-1], announcement.Epoch)
	}

	operator, epoch := chaintest.FormatOperator(1), status.FindEpoch(announcement.Epoch)
	expectError(t, c.ProveShares(operator, chaintest.SignShareProofAtThreshold(epoch, announcement.Threshold, 5, 2)), "expected the member's weight 3")
	require.NoError(t, c.ProveShares(operator, chaintest.SignShareProofAtThreshold(epoch, announcement.Threshold, 5, 3)))
	if credits := readCredits(c, operator); credits.ShareCount != 3 {
		t.Errorf("a member of weight 3 has %+v, expected 3 shares", credits)
	}
	genesis := exportGenesis(c)
	members := genesis.Committees[len(genesis.Committees)-1].Members
	members[0].Weight, members[4].Weight = 3, 2
	expectError(t, genesis.Validate(), "members' weights")
}

func TestDominantStakeGivesNoCommitteeUntilItIsReduced(t *testing.T) {
	c := chaintest.NewEmptyChain(t, buildWeightedParameters(13, ""))
	for index, stake := range []int64{500, 200, 200, 200, 200} {
		require.NoError(t, c.Join(index, stake))
	}
	expectError(t, c.ResetSelection(chain.Hash{}), "weight_above_fault_limit is 5, and the limit is 4")
	c.CommitUntil(func(status *chainstate.Status) bool { return status.SelectionProblem != nil })
	if status := c.ReadStatus(); len(status.Epochs) > 0 || status.SelectionProblem.Code != chainstate.WeightAboveFaultLimit {
		t.Fatalf("the status has epochs %v and problem %v, expected only %s", status.Epochs, status.SelectionProblem, chainstate.WeightAboveFaultLimit)
	}
	c.Stakes[chaintest.FormatOperator(0)] = big.NewInt(200)
	if weight := c.AdvanceToAnnouncement().Announcement.TotalWeight(); weight != 13 {
		t.Errorf("the total weight is %d, expected 13", weight)
	}
}

func TestDrawOfTooManyMembersIsAProblem(t *testing.T) {
	const validatorCount = chain.MaxWeightedCommitteeSize + 1
	genesis := chainstate.NewGenesis(chaintest.ChainID, 1, buildWeightedParameters(2*validatorCount, ""))
	stakes := chaintest.Stakes{}
	for index := range validatorCount {
		operator := chaintest.FormatOperator(index)
		stakes[operator] = big.NewInt(1)
		genesis.Accounts = append(genesis.Accounts, chainstate.Account{Operator: operator, Validator: &chain.Validator{ID: chaintest.DeriveSeed(index)}})
	}
	c := (&chaintest.Chain{T: t, Store: chainstate.MemoryStore{}, Stakes: stakes}).Fork()
	require.NoError(t, errors.Join(c.Import(genesis), c.ResetSelection(chain.Hash{})))
	c.CommitBlock()
	c.CommitBlock()
	if problem := c.ReadStatus().SelectionProblem; problem == nil || problem.Code != chainstate.TooManyMembers || problem.Actual != validatorCount {
		t.Errorf("the problem is %v, expected %s with %d", problem, chainstate.TooManyMembers, validatorCount)
	}
}

func TestInvalidProtocolParametersNameFieldAndValue(t *testing.T) {
	for expected, modify := range map[string]func(*chainstate.Parameters){
		"protocol_version is 1":            func(p *chainstate.Parameters) { p.ProtocolVersion = 1 },
		"committee_size is 4097":           func(p *chainstate.Parameters) { p.CommitteeSize = 4097 },
		`dealers is "some"`:                func(p *chainstate.Parameters) { p.Dealers = "some" },
		`dealers is "all", which requires`: func(p *chainstate.Parameters) { p.ProtocolVersion = 2 },
	} {
		parameters := buildWeightedParameters(13, chain.DealersAll)
		modify(&parameters)
		expectError(t, parameters.Validate(), expected)
	}
}
