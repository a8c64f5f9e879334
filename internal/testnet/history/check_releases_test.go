//go:build e2e

package history

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func (b *builder) buildRelease(epoch, round, mark uint64) Call {
	return Call{
		Method: http.MethodPut, Path: fmt.Sprintf("/v1/epochs/%d/release", epoch),
		Request: encodeJSON(b.t, api.ReleaseRequest{Round: round}), Reply: encodeJSON(b.t, api.ReleaseReply{Round: mark}),
	}
}

func (b *builder) releaseRound(second int, epoch, round uint64, nodes ...int) {
	for _, node := range nodes {
		b.addCall(second, node, b.buildRelease(epoch, round, round))
	}
}

func (b *builder) addRound(second, node int, round uint64) {
	b.addCall(second, node, Call{Path: fmt.Sprint("/v1/epochs/1/beacon/public/", round), Reply: encodeJSON(b.t, b.signRound(round))})
}

func (b *builder) addLatestRound(second int, number uint64) {
	round := b.signRound(number)
	latest := api.Round{Epoch: 1, Round: number, Randomness: round.Randomness, Signature: round.Signature}
	b.addCall(second, nonMember, Call{Path: "/v1/beacon/latest", Reply: encodeJSON(b.t, latest)})
}

// startChainPacedEpoch gives a threshold of members their shares and the release of round 1, which three nodes serve.
func (b *builder) startChainPacedEpoch() {
	b.addState(20, 0, api.StateSucceeded)
	b.addState(20, 1, api.StateSucceeded)
	b.addState(20, nonMember, api.StateCertified)
	b.releaseRound(21, 1, 1, 0, 1)
	b.addRound(22, 0, 1)
	b.addRound(22, 1, 1)
	b.addRound(22, nonMember, 1)
}

func releaseOnSecondMember(b *builder) { b.releaseRound(30, 1, 2, 1) }

func startSuccessor(b *builder) {
	b.announceEpoch(100, 2, b.keys[1:])
	b.releaseRound(130, 2, 1, 1, 2)
}

var chainPacedViolationCases = map[string]violationCase{
	"round before its release": {ReleasedRounds, "knows round 2", func(b *builder) {
		b.releaseRound(30, 1, 1e12, 0, nonMember)
		b.addRound(31, nonMember, 2)
		b.releaseRound(32, 1, 2, 1, 2, 3)
	}, releaseOnSecondMember},
	"refused release": {ReleasedRounds, "knows round 2", func(b *builder) {
		b.releaseRound(30, 1, 2, 0)
		b.addCall(30, 1, Call{Path: "/v1/epochs/1/release", Request: []byte(`{"round":2}`), Status: http.StatusUnauthorized})
		b.addLatestRound(31, 2)
	}, func(b *builder) {
		b.addCall(30, 1, Call{Path: "/v1/epochs/1/release", Request: []byte(`{"round":2}`), Error: "connection reset"})
	}},
	"event before the release": {ReleasedRounds, "knows round 2", func(b *builder) {
		b.releaseRound(30, 1, 2, 0, 0)
		b.addRoundEvent(31, 2, time.Time{})
	}, releaseOnSecondMember},
	"round with a time": {StableRounds, "gives round 1 the time", func(b *builder) { b.addRoundEvent(31, 1, toTime(31)) }, nil},
	"mark in a view": {ReleasedRounds, "knows round 2", func(b *builder) {
		b.addState(31, 1, api.StateSucceeded, func(e *api.Epoch) { e.ReleasedRound = 2 })
	}, releaseOnSecondMember},
	"mark in a reply":        {ReleasedRounds, "knows round 2", func(b *builder) { b.addCall(31, 1, b.buildRelease(1, 1, 2)) }, releaseOnSecondMember},
	"mark below the release": {ReleasedRounds, "with mark 1", func(b *builder) { b.addCall(31, 1, b.buildRelease(1, 2, 1)) }, nil},
	"released round is missing": {LiveBeacon, "does not serve round 2", func(b *builder) {
		b.startChainPacedEpoch()
		b.releaseRound(30, 1, 2, 0, 1)
		startSuccessor(b)
		b.addCall(200, nonMember, Call{Path: "/v1/epochs/1/beacon/public/2", Status: http.StatusNotFound})
	}, func(b *builder) { b.addFault(FaultDown, 31, 32, 0) }},
	"served round is unknown after a crash": {StableRounds, "later did not know it", func(b *builder) {
		b.startChainPacedEpoch()
		b.addFault(FaultDown, 24, 25, 0)
		b.addCall(27, 0, Call{Path: "/v1/epochs/1/beacon/public/1", Status: http.StatusNotFound})
	}, func(b *builder) { b.addFault(FaultDiskLost, 24, 25, 0) }},
	"served round is absent after a crash": {StableRounds, "later lacked it", func(b *builder) {
		b.startChainPacedEpoch()
		b.addFault(FaultDown, 24, 25, 0)
		b.addCall(27, 0, Call{Path: "/v1/epochs/1/beacon/public/1", Status: http.StatusServiceUnavailable})
	}, func(b *builder) { b.addFault(FaultDiskLost, 24, 25, 0) }},
	"latest round is stale": {LiveBeacon, "no current round", func(b *builder) {
		b.startChainPacedEpoch()
		b.releaseRound(30, 1, 2, 0, 1)
		b.addLatestRound(50, 1)
	}, func(b *builder) { b.addFault(FaultPaused, 30, 45, 0) }},
	"halted chain is an error": {LiveBeacon, "no current round", func(b *builder) {
		b.startChainPacedEpoch()
		b.addCall(900, nonMember, Call{Path: "/v1/beacon/latest", Status: http.StatusServiceUnavailable})
	}, nil},
	"mesh ends at the successor's epoch_start": {CompleteMesh, "in epoch 1", func(b *builder) {
		b.startChainPacedEpoch()
		b.addCall(120, 1, Call{Path: "/v1/epochs/2", Reply: encodeJSON(b.t, b.describeSuccessor(api.StateCertified))})
		b.addPeers(900, 2, 3, nonMember)
	}, startSuccessor},
	"clock prunes": {StableRounds, "as pruned before", func(b *builder) {
		b.startChainPacedEpoch()
		startSuccessor(b)
		b.announceEpoch(150, 3, b.keys[1:])
		b.addFault(FaultWrongClock, 450, 460, nonMember)
		b.addCall(900, nonMember, Call{Path: "/v1/epochs/1/beacon/public/1", Status: http.StatusGone})
	}, func(b *builder) { b.releaseRound(180, 3, 1, 1, 2) }},
	"active epoch's share is not obtained": {NoExclusion, "still reports certified", func(b *builder) {
		b.startChainPacedEpoch()
		b.addFault(FaultDown, 1, 30, 2)
		b.addState(900, 2, api.StateCertified)
	}, startSuccessor},
}

func TestCheckerReportsEachChainPacedViolation(t *testing.T) {
	runViolationCases(t, chainPacedViolationCases, chain.ChainPaced)
}

func TestHaltedChainViolatesNothing(t *testing.T) {
	b := newBuilderWithPeriod(t, false, chain.ChainPaced)
	b.startChainPacedEpoch()
	b.addLatestRound(900, 1)
	b.addCall(900, nonMember, Call{Path: "/v1/epochs/1/beacon/public/2", Status: http.StatusNotFound})
	result := b.checkHistory()
	require.NoError(t, result.Err())
	if result.AssertionCounts[LiveBeacon] == 0 || result.AssertionCounts[ReleasedRounds] == 0 {
		t.Errorf("assertions are %v, expected some for G9 and G11", result.AssertionCounts)
	}
}
