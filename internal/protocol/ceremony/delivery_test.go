package ceremony

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// proposeInNextRound enters the next round with another member as its proposer, and delivers a proposal of items.
func (f *fixture) proposeInNextRound(items []chain.Hash) *Message {
	round := f.dealings.agreement.Round() + 1
	if f.dealings.agreement.Proposer(round) == f.self {
		round++
	}
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindRoundChange, Stage: StageDealings, Round: round}))
	}
	body := transcriptsync.JoinHashes(items)
	proposal := f.signAs(f.dealings.agreement.Proposer(round),
		Message{Kind: KindProposal, Stage: StageDealings, Round: round, Subject: sha256.Sum256(body), Body: body})
	f.deliverMessages(proposal)
	return proposal
}

func hasFetchRequest(output Output, member int, hash chain.Hash) bool {
	return slices.ContainsFunc(output.Envelopes, func(envelope Envelope) bool {
		return envelope.Recipients[0] == member && bytes.Contains(envelope.Frame.GetFetchRequest().GetHashes(), hash[:])
	})
}

// A request's timeout is as long as a round, so a peer that advertises an item and withholds it must not delay the vote.
func TestProposedItemIsFetchedFromProposerWhileAnotherPeerWithholdsIt(t *testing.T) {
	f := newFixture(t)
	delivered, withheld := f.signAs(2, Message{Kind: KindDealing}), f.signAs(3, Message{Kind: KindDealing})
	f.deliverMessages(delivered)
	proposer := f.proposeInNextRound([]chain.Hash{chain.Hash(f.outcome.summary.DealingHash), delivered.Hash, withheld.Hash}).Author
	f.finishSync(proposer)
	withholder := 2 + (proposer-1)%3
	if !hasFetchRequest(f.deliverInventory(withholder, withheld.Hash[:]), withholder, withheld.Hash) {
		t.Fatalf("no fetch from member %d, which advertised the dealing", withholder)
	}
	f.runUntil(testStart.Add(urgentSync.MinInterval))
	f.finishSync(proposer)
	// The fetch may have to follow a periodic inventory request.
	if !hasFetchRequest(f.runUntil(testStart.Add(time.Second)), proposer, withheld.Hash) && !hasFetchRequest(f.finishSync(proposer), proposer, withheld.Hash) {
		t.Errorf("no fetch from proposer %d while member %d withholds the dealing", proposer, withholder)
	}
}

func TestInventoryRebuildIsChargedOnlyForChangedGroup(t *testing.T) {
	f := newFixture(t)
	const roundCount = 320
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindRoundChange, Stage: StageDealings, Round: roundCount}))
	}
	for round := range uint32(roundCount) {
		f.deliverMessages(f.signAs(2, Message{Kind: KindPrevote, Stage: StageDealings, Round: round}))
	}
	payload := &wire.CeremonyFrame_InventoryRequest{InventoryRequest: &wire.InventoryRequest{GroupDigests: []byte{0}}}
	request, rebuildCost := &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload}, roundCount*hashCost
	if cost := f.deliverFrame(2, request).Cost; cost < rebuildCost {
		t.Errorf("cost of sorting %d hashes is %v, expected at least %v", roundCount, cost, rebuildCost)
	}
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}))
	if cost := f.deliverFrame(2, request).Cost; cost >= rebuildCost {
		t.Errorf("cost after one message of another group is %v, expected less than %v", cost, rebuildCost)
	}
}

func TestBackloggedMemberGetsNoAnswer(t *testing.T) {
	f := newFixture(t)
	f.config.IsBacklogged = func(member int) bool { return member == 2 }
	for _, request := range []*wire.CeremonyFrame{
		{Payload: &wire.CeremonyFrame_InventoryRequest{InventoryRequest: &wire.InventoryRequest{}}},
		{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{Hashes: f.outcome.summary.DealingHash}}},
		{Payload: &wire.CeremonyFrame_LivenessCheck{LivenessCheck: &wire.LivenessCheck{}}},
	} {
		request.CeremonyId = f.id[:]
		if backlogged, other := f.deliverFrame(2, request).Envelopes, f.deliverFrame(3, request).Envelopes; len(backlogged) != 0 || len(other) != 1 {
			t.Errorf("%T has %d answers with a backlog and %d without, expected 0 and 1", request.Payload, len(backlogged), len(other))
		}
	}
}

func TestFetchReplyIsTruncated(t *testing.T) {
	f := newFixture(t)
	payload := &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{Hashes: bytes.Repeat(f.outcome.summary.DealingHash, MaxBatchLength)}}
	batch := f.deliverFrame(2, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload}).Envelopes[0].Frame.GetBatch()
	messages, err := DecodeBatch(batch)
	if expected := maxFetchReplySize / f.session.DealingSize(); len(messages) != expected || int(batch.GetUnansweredCount()) != MaxBatchLength-expected {
		t.Errorf("reply has %d messages and %d unanswered hashes (%v), expected %d of %d", len(messages), batch.GetUnansweredCount(), err, expected, MaxBatchLength)
	}
}

func TestBatchChecksOneFalseComplaintPerMutedMember(t *testing.T) {
	f := newFixture(t)
	malformed := f.signAs(3, Message{Kind: KindDealing})
	f.deliverMessages(malformed)
	var complaints []*Message
	for index := range MaxBatchLength {
		complaints = append(complaints, f.signAs(2,
			Message{Kind: KindComplaint, Subject: chain.Hash(f.outcome.summary.DealingHash), Body: []byte{byte(index), byte(index >> 8)}}))
	}
	if cost, limit := f.deliverMessages(complaints...).Cost, MaxBatchLength*messageCost+2*complaintCheckCost; cost > limit {
		t.Errorf("cost of %d false complaints is %d, expected at most %d", len(complaints), cost, limit)
	}

	_, proof := f.session.VerifyDealing(3, malformed.Body, 2, f.keys[1].EncryptionSecret())
	f.deliverMessages(f.signAs(2, Message{Kind: KindComplaint, Subject: malformed.Hash, Body: proof}))
	if f.transcript.proofs[malformed.Hash] == nil {
		t.Error("the muted member's valid complaint in a later batch was dropped")
	}
}

// A proposal does not carry the prevote quorum that justifies it, and only its proposer is sure to hold that quorum.
func TestLockedMemberSyncsWithProposerOfAnotherValue(t *testing.T) {
	f := newFixture(t)
	hashes := []chain.Hash{chain.Hash(f.outcome.summary.DealingHash)}
	for member := 2; member <= 4; member++ {
		dealing := f.signAs(member, Message{Kind: KindDealing})
		f.deliverMessages(dealing)
		hashes = append(hashes, dealing.Hash)
	}
	locked := f.proposeInNextRound(hashes[:3])
	for member := 2; member <= 3; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindPrevote, Stage: StageDealings, Round: locked.Round, Subject: locked.Subject}))
	}
	if member, _ := f.dealings.selectRepair(math.MaxInt32); member != 0 {
		t.Errorf("after a precommit the member syncs with member %d, expected none", member)
	}
	other := f.proposeInNextRound(hashes[1:])
	if member, _ := f.dealings.selectRepair(math.MaxInt32); member != other.Author {
		t.Errorf("the member syncs with member %d, expected proposer %d", member, other.Author)
	}
}
