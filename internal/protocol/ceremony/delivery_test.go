package ceremony

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// selectNextView returns the next view that has another member as its proposer.
func (f *fixture) selectNextView() (view uint32, proposer int) {
	view = f.dealings.agreement.GetView() + 1
	order := ProposerOrder(f.id, StageDealings, f.memberCount)
	if order[int(view)%f.memberCount] == f.self {
		view++
	}
	return view, order[int(view)%f.memberCount]
}

// proposeInNextView enters the view of selectNextView, and delivers a proposal of items.
func (f *fixture) proposeInNextView(items []chain.Hash) *Message {
	view, proposer := f.selectNextView()
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindViewChange, Stage: StageDealings, View: view}))
	}
	body := transcriptsync.JoinHashes(items)
	proposal := f.signAs(proposer,
		Message{Kind: KindProposal, Stage: StageDealings, View: view, Subject: sha256.Sum256(body), Body: body})
	f.deliverMessages(proposal)
	return proposal
}

func hasFetchRequest(output Output, member int, hash chain.Hash) bool {
	return slices.ContainsFunc(output.Envelopes, func(envelope Envelope) bool {
		return envelope.Recipients[0] == member && bytes.Contains(envelope.Frame.GetFetchRequest().GetHashes(), hash[:])
	})
}

// A request's timeout is as long as a view, so a peer that advertises an item and withholds it must not delay the vote.
func TestProposedItemIsFetchedFromProposerWhileAnotherPeerWithholdsIt(t *testing.T) {
	f := newFixture(t)
	delivered, withheld := f.signAs(2, Message{Kind: KindDealing}), f.signAs(3, Message{Kind: KindDealing})
	f.deliverMessages(delivered)
	_, proposer := f.selectNextView()
	f.finishSync(proposer)
	withholder := 2 + (proposer-1)%3
	if !hasFetchRequest(f.deliverInventory(withholder, withheld.Hash[:]), withholder, withheld.Hash) {
		t.Fatalf("no fetch from member %d, which advertised the dealing", withholder)
	}
	f.proposeInNextView([]chain.Hash{chain.Hash(f.outcome.summary.DealingHash), delivered.Hash, withheld.Hash})
	if !hasFetchRequest(f.runUntil(testStart.Add(f.peers.getHopTime())), proposer, withheld.Hash) {
		t.Errorf("no fetch from proposer %d while member %d withholds the dealing", proposer, withholder)
	}
}

func TestInventoryRebuildIsChargedOnlyForChangedGroup(t *testing.T) {
	f := newFixture(t)
	const viewCount = 320
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindViewChange, Stage: StageDealings, View: viewCount}))
	}
	for view := range uint32(viewCount) {
		f.deliverMessages(f.signAs(2, Message{Kind: KindPrevote, Stage: StageDealings, View: view}))
	}
	payload := &wire.CeremonyFrame_InventoryRequest{InventoryRequest: &wire.InventoryRequest{GroupDigests: []byte{0}}}
	request, rebuildCost := &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload}, viewCount*hashCost
	if cost := f.deliverFrame(2, request).Cost; cost < rebuildCost {
		t.Errorf("cost of sorting %d hashes is %v, expected at least %v", viewCount, cost, rebuildCost)
	}
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}))
	if cost := f.deliverFrame(2, request).Cost; cost >= rebuildCost {
		t.Errorf("cost after one message of another group is %v, expected less than %v", cost, rebuildCost)
	}
}

func TestBackloggedMemberGetsNoAnswer(t *testing.T) {
	f := newFixture(t)
	f.peers.isBacklogged = func(member int) bool { return member == 2 }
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

func TestBatchChecksOneFalseComplaintPerBlockedMember(t *testing.T) {
	f := newFixture(t)
	malformed := f.signAs(3, Message{Kind: KindDealing})
	f.deliverMessages(malformed)
	var complaints []*Message
	for index := range MaxBatchLength {
		complaints = append(complaints, f.signAs(2,
			Message{Kind: KindComplaint, Subject: chain.Hash(f.outcome.summary.DealingHash), Body: []byte{byte(index), byte(index >> 8)}}))
	}
	if cost, limit := f.deliverMessages(complaints...).Cost, MaxBatchLength*decodingCost+2*complaintCheckCost; cost > limit {
		t.Errorf("cost of %d false complaints is %d, expected at most %d", len(complaints), cost, limit)
	}

	_, proof := f.session.VerifyDealing(3, malformed.Body, 2, f.keys[1].EncryptionSecret())
	f.deliverMessages(f.signAs(2, Message{Kind: KindComplaint, Subject: malformed.Hash, Body: proof}))
	if f.transcript.proofs[malformed.Hash] == nil {
		t.Error("the blocked member's valid complaint in a later batch was dropped")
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
	locked := f.proposeInNextView(hashes)
	for member := 2; member <= 3; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindPrevote, Stage: StageDealings, View: locked.View, Subject: locked.Subject}))
	}
	if f.dealings.agreement.IsBlocked(f.clock.Monotonic) {
		t.Error("the member is blocked after its precommit")
	}
	other := f.proposeInNextView(hashes[1:])
	// Without periodic syncs, only the proposal causes a request.
	f.sync = f.newSyncer()
	f.sync.SetConnection(other.Author, true)
	f.dealings.fetcher.sendRequests(f.dealings, fetchChannels{f.sync, f.bodies})
	f.sync.Advance(noSync)
	if envelopes := f.takeOutput().Envelopes; len(envelopes) != 1 || envelopes[0].Frame.GetInventoryRequest() == nil {
		t.Errorf("the member sent %v, expected an inventory request to proposer %d", envelopes, other.Author)
	}
}

func TestOnlyUnfinishedCeremonyCatchesUpAtOnceAfterRestart(t *testing.T) {
	const memberCount = 100
	for _, isFinished := range []bool{false, true} {
		f := newVersionedFixture(t, memberCount, chain.ProtocolVersion2)
		f.restart(testStart.Add(time.Second))
		if isFinished {
			f.outcome.summary.Share = make([]byte, shareSize)
			f.adoptCertificate(&chain.Certificate{Outcome: chain.OutcomeSuccess})
		}
		for member := 2; member <= memberCount; member++ {
			f.finishSync(member)
		}
		if synced := f.sync.GetSynced(); synced.ExceedsFaultLimit() == isFinished || synced.CountMembers() == 0 {
			t.Errorf("synced with %d members at once; isFinished: %t", synced.CountMembers(), isFinished)
		}
	}
}
