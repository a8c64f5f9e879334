package beacon

import (
	"math"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestNonMembersAgreeOnCauseOnlyIfAllDialedOnesNameIt(t *testing.T) {
	for causes, expectedCause := range map[[4]uint64]uint64{{7, 7, 7, 7}: 7, {7, 7, 7, 2}: 0, {2, 7, 7, 7}: 0, {7, 0, 7, 7}: 0} {
		member := newTestMember(0)
		var links []Link
		member.Machine.peers.ListLinks = func() []Link { return links }
		for index, cause := range causes {
			links = append(links, Link{Peer: chain.ValidatorID{200, byte(index)}, IsOutbound: true})
			statement := Message{Key: Key{1, 5}, Kind: KindLastRound, Successor: 3, IsLowerBound: true, Cause: cause}
			decoded, err := DecodeMessage(statement.EncodeFrame())
			require.NoError(t, err)
			member.HandleMessage(member.now, links[index].GetRoute(), decoded)
		}
		expected := statedEnd{lastRound: 5, successor: 3, isLowerBound: true, cause: expectedCause}
		if end := member.rounds.epochs[0].succession.nonMemberEnd.statedEnd; end != expected {
			t.Errorf("the end with causes %v is %+v, expected %+v", causes, end, expected)
		}
	}
}

func TestCancelledCauseCountsIfPeerNamesUnknownEpoch(t *testing.T) {
	e := newTestMember(0).rounds.epochs[0]
	e.Rounds, e.End, e.IsSuperseded = &RoundSet{}, e.schedule.GetDueTime(20), true
	cancelled := &epochState{}
	cancelled.Number, cancelled.IsCancelled = 2, true
	finder := endFinder{rounds: &roundTable{epochs: []*epochState{e, cancelled}}}
	for other, expectedLimit := range map[statedEnd]uint64{
		unknownEnd:                              math.MaxUint64,
		{lastRound: 5, successor: 2}:            math.MaxUint64,
		{lastRound: 30, successor: 3}:           math.MaxUint64,
		{lastRound: 10, successor: 3}:           5,
		{lastRound: 10, successor: 1, cause: 3}: 5,
	} {
		e.succession.statements = map[chain.ValidatorID]*endStatement{{200}: {statedEnd: other}}
		if limit := finder.getLimit(e, statedEnd{lastRound: 5, successor: 1, cause: 2}); limit != expectedLimit {
			t.Errorf("the limit with statement %+v is %d, expected %d", other, limit, expectedLimit)
		}
	}
}
