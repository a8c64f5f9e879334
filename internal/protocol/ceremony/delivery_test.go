package ceremony

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func (f *fixture) deliverInventory(sender int, hash chain.Hash) Output {
	payload := &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Hashes: hash[:]}}
	return f.deliverFrame(sender, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload})
}

// proposeInNextRound enters the next round with another member as its proposer, and delivers a proposal of items.
func (f *fixture) proposeInNextRound(items []chain.Hash) *Message {
	round := f.dealings.agreement.Round() + 1
	if f.dealings.agreement.Proposer(round) == f.self {
		round++
	}
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindRoundChange, Stage: StageDealings, Round: round}))
	}
	body := joinHashes(items)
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

// fetchTimeout is as long as a round, so a peer that advertises an item and withholds it must not delay the vote.
func TestProposedItemIsFetchedFromProposerWhileAnotherPeerWithholdsIt(t *testing.T) {
	f := newFixture(t)
	delivered, withheld := f.signAs(2, Message{Kind: KindDealing}), f.signAs(3, Message{Kind: KindDealing})
	f.deliverMessages(delivered)
	proposer := f.proposeInNextRound([]chain.Hash{chain.Hash(f.summary.DealingHash), delivered.Hash, withheld.Hash}).Author
	others := f.selectMembers(func(member int) bool { return member != f.self && member != proposer })

	if !hasFetchRequest(f.deliverInventory(others[0], withheld.Hash), others[0], withheld.Hash) {
		t.Fatalf("no fetch from member %d, which advertised the dealing first", others[0])
	}
	if hasFetchRequest(f.deliverInventory(others[1], withheld.Hash), others[1], withheld.Hash) {
		t.Errorf("duplicate fetch from member %d, which is not the proposer", others[1])
	}
	if !hasFetchRequest(f.deliverInventory(proposer, withheld.Hash), proposer, withheld.Hash) {
		t.Errorf("no fetch from proposer %d while member %d withholds the dealing", proposer, others[0])
	}
}

// Two peers advertise a message whenever they are asked, and never deliver it. Each may delay it by one fetch timeout,
// wherever the rotating order of peers starts.
func TestTwoPeersCannotWithholdMessageAlternately(t *testing.T) {
	for honest := 2; honest <= 4; honest++ {
		for cursor := range 4 {
			f := newFixture(t)
			f.delivery.syncCursor = cursor
			hash, start := f.signAs(honest, Message{Kind: KindDealing}).Hash, f.now
			withholders := f.selectMembers(func(member int) bool { return member != f.self && member != honest })
			for isRequested := false; !isRequested; {
				if limit := 2 * (fetchTimeout + urgentSyncInterval); f.now.Sub(start) > limit {
					t.Errorf("cursor %d: no fetch from member %d within %v while members %v withhold the message", cursor, honest, limit, withholders)
					break
				}
				for _, member := range append(withholders, honest) {
					isRequested = hasFetchRequest(f.deliverInventory(member, hash), honest, hash) || isRequested
				}
				isRequested = isRequested || hasFetchRequest(f.HandleTimer(toInstant(f.now.Add(urgentSyncInterval))), honest, hash)
			}
		}
	}
}

func TestInventoryRebuildIsChargedWhenDigestsMatch(t *testing.T) {
	f := newFixture(t)
	const roundCount = 320
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindRoundChange, Stage: StageDealings, Round: roundCount}))
	}
	for round := range uint32(roundCount) {
		f.deliverMessages(f.signAs(2, Message{Kind: KindPrevote, Stage: StageDealings, Round: round}))
	}
	// A peer can compute the digest that its own last message produces.
	f.updateInventory()
	digest := f.delivery.inventoryDigest
	f.delivery.inventory = nil

	payload := &wire.CeremonyFrame_InventoryRequest{InventoryRequest: &wire.InventoryRequest{Digest: digest[:]}}
	output := f.deliverFrame(2, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload})
	if expected := time.Duration(roundCount*hashSize) * byteCost; output.Cost < expected {
		t.Errorf("cost of sorting %d hashes is %d, expected at least %d", roundCount, output.Cost, expected)
	}
}

func TestBatchChecksOneFalseComplaintPerMutedMember(t *testing.T) {
	f := newFixture(t)
	malformed := f.signAs(3, Message{Kind: KindDealing})
	f.deliverMessages(malformed)
	var complaints []*Message
	for index := range MaxBatchLength {
		complaints = append(complaints, f.signAs(2,
			Message{Kind: KindComplaint, Subject: chain.Hash(f.summary.DealingHash), Body: []byte{byte(index), byte(index >> 8)}}))
	}
	if cost, limit := f.deliverMessages(complaints...).Cost, (maxOffences+1)*(signatureCheckCost+complaintCheckCost); cost > limit {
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
	hashes := []chain.Hash{chain.Hash(f.summary.DealingHash)}
	for member := 2; member <= 4; member++ {
		dealing := f.signAs(member, Message{Kind: KindDealing})
		f.deliverMessages(dealing)
		hashes = append(hashes, dealing.Hash)
	}
	locked := f.proposeInNextRound(hashes[:3])
	for member := 2; member <= 3; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindPrevote, Stage: StageDealings, Round: locked.Round, Subject: locked.Subject}))
	}
	if peers := f.selectSyncPeers(0); len(peers) != 0 {
		t.Errorf("extra sync peers after a precommit are %v, expected none", peers)
	}
	other := f.proposeInNextRound(hashes[1:])
	if peers := f.selectSyncPeers(0); !slices.Equal(peers, []int{other.Author}) {
		t.Errorf("extra sync peers are %v, expected proposer %d", peers, other.Author)
	}
}
