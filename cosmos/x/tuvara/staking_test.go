package tuvara_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/math"
	database "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func newDelegation(index int, power int64) sdk.Msg {
	return stakingtypes.NewMsgDelegate(deriveAccount(index).String(), formatOperator(index), convertPower(power))
}

func newUndelegation(index int, power int64) sdk.Msg {
	return stakingtypes.NewMsgUndelegate(deriveAccount(index).String(), formatOperator(index), convertPower(power))
}

func (n *testNode) jailValidator(ctx sdk.Context, index int) {
	require.NoError(n.t, n.StakingKeeper.Jail(ctx, deriveConsensusAddress(index)))
}

func (n *testNode) advanceToAnnouncement() *chainstate.Committee {
	for range 20 {
		if epoch := n.readStatus().FindUndecidedEpoch(); epoch != nil {
			return n.readCommittee(epoch.Number)
		}
		n.commitHonestBlocks(1)
	}
	n.t.Fatalf("no epoch is announced; the status is %+v", n.readStatus())
	return nil
}

func TestDelegationAndJailingAfterTheFreezeChangeNoSeat(t *testing.T) {
	drawMembers := func(action func(*testNode, sdk.Context)) []chainstate.Member {
		node := startNode(t, newTestParams(), unevenPowers, nil)
		for node.readStatus().SelectionHeight == 0 {
			node.commitHonestBlocks(1)
		}
		node.commitBlock(func(ctx sdk.Context) { action(node, ctx) })
		return node.advanceToAnnouncement().Members
	}
	expected := drawMembers(func(*testNode, sdk.Context) {})
	actual := drawMembers(func(node *testNode, ctx sdk.Context) {
		require.NoError(t, node.runMessage(ctx, newDelegation(0, 150)))
		node.jailValidator(ctx, 6)
	})
	if !slices.Equal(actual, expected) {
		t.Errorf("the members are %v, expected %v", actual, expected)
	}
}

func TestOldCommitteeContinuesWhileJailingsLeaveTooFewCandidates(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	node.commitBlock(func(ctx sdk.Context) {
		for index := range 4 {
			node.jailValidator(ctx, index)
		}
	})
	node.commitHonestBlocks(10)
	if status := node.readStatus(); status.SettledHeight != node.height-1 || status.SelectionProblem == nil || status.SelectionProblem.Code != chainstate.TooFewCandidates {
		t.Errorf("the status is %+v, expected all values and too few candidates", status)
	}
}

func TestFormerValidatorsLeaveTheRegistry(t *testing.T) {
	node := startNode(t, newTestParams(), slices.Repeat([]int64{100}, 9), nil)
	const jailed, tombstoned, removed = 0, 1, 2
	node.commitBlock(func(ctx sdk.Context) {
		node.jailValidator(ctx, jailed)
		node.jailValidator(ctx, tombstoned)
		require.NoError(t, node.SlashingKeeper.Tombstone(ctx, deriveConsensusAddress(tombstoned)))
		require.NoError(t, node.runMessage(ctx, newUndelegation(removed, 100)))
	})
	expectUnregistered := func(expected ...int) {
		t.Helper()
		node.commitHonestBlocks(30)
		for index := range 9 {
			if account := node.readAccount(index); account.IsRegistered() == slices.Contains(expected, index) {
				t.Errorf("validator %d has %+v, expected exactly %v to be unregistered", index, account, expected)
			}
		}
	}
	expectUnregistered(tombstoned)
	node.blockTime = node.blockTime.Add(unbondingTime)
	expectUnregistered(jailed, tombstoned, removed)

	register := &tuvara.MsgRegister{ValidatorAddress: strings.ToUpper(formatOperator(jailed)), Registration: chaintest.SignRegistration(t, jailed, formatOperator(jailed))}
	expectError(t, node.sendMessage(register), "expected a bonded validator")
	require.NoError(t, node.sendMessage(slashingtypes.NewMsgUnjail(formatOperator(jailed))))
	require.NoError(t, node.sendMessage(register))
	expectUnregistered(tombstoned, removed)
}

// applyRandomEvent ignores rejections, which are equal on all nodes.
func (n *testNode) applyRandomEvent(ctx sdk.Context, random *rand.Rand) {
	index, power := random.IntN(10), 1+random.Int64N(100)
	operator, consensusAddress := formatOperator(index), deriveConsensusAddress(index)
	validator, _ := n.StakingKeeper.GetValidator(ctx, sdk.ValAddress(deriveAccount(index)))
	var message sdk.Msg
	switch random.IntN(16) {
	case 0:
		message = newUndelegation(index, power)
	case 1:
		message = stakingtypes.NewMsgBeginRedelegate(deriveAccount(index).String(), operator, formatOperator(random.IntN(10)), convertPower(power))
	case 2:
		if validator.IsBonded() && !validator.Jailed {
			require.NoError(n.t, n.SlashingKeeper.Slash(ctx, consensusAddress, math.LegacyNewDecWithPrec(power, 2), power, ctx.BlockHeight()))
			n.jailValidator(ctx, index)
		}
		return
	case 3:
		params, _ := n.StakingKeeper.GetParams(ctx)
		params.MaxValidators = uint32(3 + random.IntN(12))
		message = &stakingtypes.MsgUpdateParams{Authority: authority, Params: params}
	case 4:
		message = &tuvara.MsgLeave{ValidatorAddress: operator}
	case 5:
		message = &tuvara.MsgReplaceKey{ValidatorAddress: operator, Registration: chaintest.SignRegistration(n.t, 100+random.IntN(1000), operator)}
	case 6:
		message = &tuvara.MsgResetSelection{Authority: authority}
	case 7, 8, 9:
		message = &tuvara.MsgRegister{ValidatorAddress: operator, Registration: chaintest.SignRegistration(n.t, index, operator)}
	case 10, 11:
		message = newDelegation(index, power)
	default:
		message = slashingtypes.NewMsgUnjail(operator)
	}
	_ = n.runMessage(ctx, message)
}

// The second node executes optimistically, also proposals that are not decided, and restarts.
func TestRandomStakingEventsStopNoBlockAndSplitNoNodes(t *testing.T) {
	for seed := range uint64(4) {
		first, second := openNode(t, database.NewMemDB(), nil), openNode(t, database.NewMemDB(), nil)
		second.blockTime = first.blockTime
		for _, node := range []*testNode{first, second} {
			node.initChain(node.buildGenesis(newTestParams(), slices.Repeat([]int64{100}, 10)), 1)
			node.commitBlock(nil)
		}
		for step := range uint64(250) {
			newAction := func(node *testNode) func(sdk.Context) {
				return func(ctx sdk.Context) { node.applyRandomEvent(ctx, rand.New(rand.NewPCG(seed, step))) }
			}
			if step%50 == 49 {
				second = openNode(t, second.db, nil)
				first.blockTime = first.blockTime.Add(time.Minute)
				second.blockTime = first.blockTime
			}
			decided, abandoned := first.encodeInclusion(first.buildHonestInclusion()), first.encodeInclusion(tuvara.MsgInclude{})
			if step%7 == 0 {
				decided, abandoned = abandoned, decided
			}
			second.action = newAction(second)
			second.proposeBlock(abandoned)
			if step%2 == 0 {
				second.proposeBlock(decided)
			}
			if expected, actual := first.commitBlock(newAction(first), decided), second.commitBlock(nil, decided); !bytes.Equal(actual.AppHash, expected.AppHash) {
				t.Fatalf("seed %d: the app hashes of block %d differ", seed, first.height)
			}
		}
		status := first.readStatus()
		if status.SettledHeight != first.height-1 || status.Spans[0].Epoch < 5 {
			t.Errorf("seed %d: the status is %+v, expected all values and several epochs", seed, status)
		}
	}
}
