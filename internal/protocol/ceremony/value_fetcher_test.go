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

func TestLargeValueIsFetchedInGrowingWaves(t *testing.T) {
	f := newVersionedFixture(t, 400, chain.ProtocolVersion2)
	vote := Message{Kind: KindPrevote, Stage: StageDealings, Subject: chain.Hash{1}}
	for member := 2; member <= f.memberCount; member++ {
		f.sync.SetConnection(member, true)
	}
	var output Output
	for voter := 2; voter <= 2+f.announcement.FaultLimit(); voter++ {
		output.Envelopes = append(output.Envelopes, f.deliverMessages(f.signAs(voter, vote)).Envelopes...)
	}
	// A list has at least 267 hashes, so 3 replies fit into the first wave and 30 into the largest.
	for wave, expected := range []int{3, 12, 30, 30} {
		count := 0
		for voter := 2; voter <= f.memberCount; voter++ {
			if hasFetchRequest(output, voter, computeValueKey(StageDealings, vote.Subject)) {
				count++
			}
		}
		// A holder that is busy with a periodic sync gets its request later.
		if count > expected || count < expected*3/4 {
			t.Errorf("wave %d asked %d voters, expected %d", wave, count, expected)
		}
		output = f.runUntil(f.clock.Wall.Add(f.peers.getHopTime()))
	}
}
