package ceremony

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// blockMember delivers conflicting confirmations of a member until it is blocked.
func (f *fixture) blockMember(member int) {
	for index := range byte(maxViolations + 1) {
		f.deliverMessages(f.signAs(member, Message{Kind: KindConfirmation, Subject: chain.Hash{1, index}}))
	}
}

func TestOnlyDealingOfBlockedMemberIsRequired(t *testing.T) {
	f := newFixture(t)
	f.deliverMessages(f.signAs(4, Message{Kind: KindDealing}))
	f.deliverFromQuorum(Message{Kind: KindDealing})
	value := f.dealings.values.addEntries(f.dealings.listHeldEntries()[:f.announcement.Quorum()])
	if !f.dealings.objectsTo(value) {
		t.Fatal("the member accepts a value without the dealing of a member without violations")
	}
	f.blockMember(4)
	if !f.dealings.objectsTo(value) {
		t.Error("the member accepts a value without the dealing of a blocked member")
	}
}

func TestRestartKeepsWhatMemberRequires(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	prevoted := f.listSentMessages(f.deliverFromQuorum(Message{Kind: KindDealing}), 4)[0].Subject
	f.restart(testStart.Add(time.Second))
	f.deliverMessages(f.signAs(4, Message{Kind: KindDealing}))
	if f.dealings.objectsTo(prevoted) {
		t.Error("the member requires a dealing that arrived after its first prevote")
	}
}

// A voter serves the first proposal of its value that it held, and a malicious member can be the first to sign one.
func TestVotersValueIsAdmittedWhenBlockedMemberSignedIt(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	f.blockMember(4)
	body := slices.Repeat([]byte{1}, f.announcement.Quorum()*hashSize)
	value := sha256.Sum256(body)
	f.deliverMessages(f.signAs(3, Message{Kind: KindPrevote, Stage: StageDealings, Subject: value}))
	f.deliverFrame(3, f.buildBatchFrame(f.signAs(4, Message{Kind: KindProposal, Stage: StageDealings, Subject: value, Body: body})))
	if len(f.fetchMessages(2, computeValueKey(StageDealings, value))) != 1 {
		t.Error("the member dropped the value that member 3 prevoted and served")
	}
}
