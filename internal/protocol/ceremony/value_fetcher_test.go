package ceremony

import (
	"bytes"
	"slices"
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

func TestListsOfSplitViewAreBoundedUnlessSupported(t *testing.T) {
	f := newVersionedFixture(t, 400, chain.ProtocolVersion2)
	for member := 2; member <= f.memberCount; member++ {
		f.sync.SetConnection(member, true)
	}
	countFetches := func(first, last int, selectValue func(voter int) chain.Hash) (count int) {
		for voter := first; voter <= last; voter++ {
			value := selectValue(voter)
			for _, envelope := range f.deliverMessages(f.signAs(voter, Message{Kind: KindPrevote, Stage: StageDealings, Subject: value})).Envelopes {
				if key := computeValueKey(StageDealings, value); bytes.Equal(envelope.Frame.GetFetchRequest().GetHashes(), key[:]) {
					count++
				}
			}
		}
		return count
	}
	f.runUntil(testStart.Add(f.peers.getHopTime()))
	count := countFetches(2, 201, func(voter int) chain.Hash { return chain.Hash{1, byte(voter)} })
	if limit := f.session.DealingSize() / hashSize / 16; count == 0 || count > limit {
		t.Errorf("fetched %d of 200 lists, expected 1 to %d, which are a sixteenth of the dealings' size", count, limit)
	}
	if count := countFetches(202, 202+f.announcement.FaultLimit(), func(int) chain.Hash { return chain.Hash{2} }); count == 0 {
		t.Error("the list that f+1 members have prevoted was not fetched")
	}
}

func TestLotteryWinnerIsAskedWhileSilentVoterHoldsTheRequest(t *testing.T) {
	f := newVersionedFixture(t, 7, chain.ProtocolVersion2)
	for member := 2; member <= f.memberCount; member++ {
		f.finishSync(member)
	}
	f.deliverFromQuorum(Message{Kind: KindDealing})
	for member := 2; member <= f.memberCount; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindViewChange, Stage: StageDealings, View: 1}))
	}
	missing := f.signAs(7, Message{Kind: KindDealing})
	values := newValueTable(StageDealings, nil, nil)
	value := values.addEntries(append(f.dealings.listHeldEntries(), missing))
	// The exchange waits for this voter, which was asked first.
	f.deliverMessages(f.signAs(2, Message{Kind: KindProposal, Stage: StageDealings, Subject: value, Body: values.getBody(value)}))
	f.deliverMessages(f.signAs(2, Message{Kind: KindPrevote, Stage: StageDealings, Subject: value}))
	ticket := f.session.DrawTicket(3, int(StageDealings), 1, f.keys[2].EncryptionSecret())
	proposal := Message{Kind: KindProposal, Stage: StageDealings, View: 1, Subject: value, Body: slices.Concat(values.getBody(value), ticket[:])}
	if !hasFetchRequest(f.deliverMessages(f.signAs(3, proposal)), 3, missing.Hash) {
		t.Error("the proposer was not asked for the missing dealing")
	}
}
