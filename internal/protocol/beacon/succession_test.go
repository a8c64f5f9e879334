package beacon

import (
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
