package ceremony

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// listSentMessages returns the messages that an output sends to a member.
func (f *fixture) listSentMessages(output Output, member int) (messages []*Message) {
	for _, envelope := range output.Envelopes {
		if slices.Contains(envelope.Recipients, member) {
			var frame wire.MeshFrame
			require.NoError(f.t, wire.Unmarshal(slices.Concat(envelope.Encode()...), &frame))
			decoded, err := DecodeBatch(frame.GetCeremony().GetBatch())
			require.NoError(f.t, err)
			messages = append(messages, decoded...)
		}
	}
	return messages
}

// deliverFromQuorum delivers a message of each of q-1 other members.
func (f *fixture) deliverFromQuorum(template Message) (output Output) {
	for member := 2; member <= f.announcement.Quorum(); member++ {
		output = f.deliverMessages(f.signAs(member, template))
	}
	return output
}

func (f *fixture) fetchMessages(member int, key chain.Hash) []*Message {
	payload := &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{Hashes: key[:]}}
	return f.listSentMessages(f.deliverFrame(member, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: payload}), member)
}

func TestLeaderlessVoterSendsOnlyItsPrevoteAndServesItsValueAfterRestart(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	sent := f.listSentMessages(f.deliverFromQuorum(Message{Kind: KindDealing}), 4)
	if len(sent) != 1 || sent[0].Kind != KindPrevote {
		t.Fatalf("the ready member sent %v, expected one prevote", sent)
	}
	f.restart(testStart.Add(time.Second))
	served := f.fetchMessages(4, computeValueKey(StageDealings, sent[0].Subject))
	if len(served) != 1 || sha256.Sum256(served[0].Body) != sent[0].Subject {
		t.Errorf("the member served %v, expected the value of its prevote", served)
	}
}

func TestOtherLeaderlessValueAndThenItsDealingsAreFetchedFromVoter(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	f.finishSync(3)
	f.deliverFromQuorum(Message{Kind: KindDealing})
	late := f.signAs(4, Message{Kind: KindDealing})
	body := slices.Concat(f.dealings.values.getBody(f.dealings.buildValue()), late.Hash[:])
	vote := Message{Kind: KindPrevote, Stage: StageDealings, Subject: sha256.Sum256(body)}
	output := f.deliverMessages(f.signAs(3, vote))
	if !hasFetchRequest(output, 3, computeValueKey(StageDealings, vote.Subject)) {
		t.Fatal("no fetch of the value from its voter")
	}
	reply := f.buildBatchFrame(f.signAs(3, Message{Kind: KindProposal, Stage: StageDealings, Subject: vote.Subject, Body: body}))
	reply.GetBatch().FetchId = output.Envelopes[0].Frame.GetFetchRequest().GetId()
	if !hasFetchRequest(f.deliverFrame(3, reply), 3, late.Hash) {
		t.Error("no fetch of the value's missing dealing from its voter")
	}
}

func TestSecondValueIsValidOnlyWithProofsAndMustContainEveryProvenDealing(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	f.deliverFromQuorum(Message{Kind: KindDealing})
	for _, kind := range []Kind{KindPrevote, KindPrecommit} {
		f.deliverFromQuorum(Message{Kind: kind, Stage: StageDealings, Subject: f.dealings.buildValue()})
	}
	f.deliverMessages(f.signAs(4, Message{Kind: KindDealing}))
	agreed, notAgreed := f.transcript.listByAuthor(KindDealing, 3), f.transcript.listByAuthor(KindDealing, 4)
	values := f.reports.values
	if values.isValid(values.addEntries(agreed)) || f.reports.objectsTo(values.addEntries(nil)) {
		t.Error("without a complaint, expected only the empty value to be acceptable")
	}
	for _, dealing := range slices.Concat(agreed, notAgreed) {
		_, proof := f.session.VerifyDealing(dealing.Author, dealing.Body, 2, f.keys[1].EncryptionSecret())
		f.deliverMessages(f.signAs(2, Message{Kind: KindComplaint, Subject: dealing.Hash, Body: proof}))
	}
	if !values.isValid(values.addEntries(agreed)) || values.isValid(values.addEntries(notAgreed)) || !f.reports.objectsTo(values.addEntries(nil)) {
		t.Error("with the complaints, expected only the value with the agreed faulty dealing to be acceptable")
	}
	if served := f.fetchMessages(4, computeProofKey(agreed[0].Hash)); len(served) != 1 || served[0].Subject != agreed[0].Hash {
		t.Errorf("the member served %v, expected the complaint", served)
	}
}

func TestLotteryProposalNeedsItsAuthorsWinningTicket(t *testing.T) {
	f := newVersionedFixture(t, 31, chain.ProtocolVersion2)
	drawTicket := func(member int) dkg.Ticket {
		return f.session.DrawTicket(member, int(StageReports), 1, f.keys[member-1].EncryptionSecret())
	}
	members := map[bool][]int{}
	for member := 2; member <= f.memberCount; member++ {
		isWinner := f.isWinningTicket(drawTicket(member), member)
		members[isWinner] = append(members[isWinner], member)
	}
	winner, otherWinner, loser := members[true][0], members[true][1], members[false][0]
	for _, test := range []struct {
		author, ticketHolder, ticketSize int
		isValid                          bool
	}{
		{winner, winner, 0, false}, {winner, winner, dkg.TicketSize - 1, false}, {winner, otherWinner, dkg.TicketSize, false},
		{loser, loser, dkg.TicketSize, false}, {winner, winner, dkg.TicketSize, true},
	} {
		ticket := drawTicket(test.ticketHolder)
		proposal := f.signAs(test.author, Message{Kind: KindProposal, Stage: StageReports, View: 1, Subject: sha256.Sum256(nil), Body: ticket[:test.ticketSize]})
		_, err := f.HandleFrame(f.clock.Instant, 2, f.buildBatchFrame(proposal))
		if isAdmitted := f.transcript.byKey[proposal.Hash] != nil; isAdmitted != test.isValid || (err == nil) != test.isValid {
			t.Errorf("%+v: isAdmitted is %t and the error is %v", test, isAdmitted, err)
		}
	}
}

func TestDecidedMemberSendsPrecommitQuorumOnceToMemberThatAsksForLaterView(t *testing.T) {
	f := newFixture(t)
	for member := 2; member <= 4; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindPrecommit, Stage: StageDealings, Subject: chain.Hash{1}}))
	}
	for index, expectedCount := range []int{f.announcement.Quorum(), 0} {
		output := f.deliverMessages(f.signAs(3, Message{Kind: KindViewChange, Stage: StageDealings, View: uint32(index + 1)}))
		if count := len(f.listSentMessages(output, 3)); count != expectedCount || len(f.listSentMessages(output, 4)) > 0 {
			t.Errorf("view change %d got %d precommits, expected %d, and none for another member", index+1, count, expectedCount)
		}
	}
}

func TestCertificateOfVersion2SuppliesDealerLists(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	f.adoptCertificate(&chain.Certificate{Outcome: chain.OutcomeSuccess, Qualified: []int{1, 4}, Disqualified: []int{2}})
	status := f.Status()
	if lists := slices.Concat(status.Qualified, status.Disqualified, status.Absent); !slices.Equal(lists, listIDs(f.parameters, []int{1, 4, 2, 3})) || len(status.Absent) != 1 {
		t.Errorf("qualified, disqualified and absent are %v, %v and %v, expected members 1 and 4, 2, and 3", status.Qualified, status.Disqualified, status.Absent)
	}
}
