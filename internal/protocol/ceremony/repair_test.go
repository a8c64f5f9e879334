package ceremony

import (
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestUnansweredValueIsFetchedFromMoreThanFaultLimitVoters(t *testing.T) {
	f := newVersionedFixture(t, 43, chain.ProtocolVersion2)
	for member := 2; member <= f.memberCount; member++ {
		f.finishSync(member)
		f.deliverMessages(f.signAs(member, Message{Kind: KindDealing}))
	}
	vote := Message{Kind: KindPrevote, Stage: StageDealings, Subject: chain.Hash{1}}
	lastVoter := 2 + f.announcement.FaultLimit()
	var output Output
	for voter := 2; voter <= lastVoter; voter++ {
		output.Envelopes = append(output.Envelopes, f.deliverMessages(f.signAs(voter, vote)).Envelopes...)
	}
	output.Envelopes = append(output.Envelopes, f.runUntil(testStart.Add(f.peers.getHopTime())).Envelopes...)
	for voter := 2; voter <= lastVoter; voter++ {
		if !hasFetchRequest(output, voter, computeValueKey(StageDealings, vote.Subject)) {
			t.Errorf("voter %d was not asked within one hop", voter)
		}
	}
}
