package ceremony

import (
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func (f *fixture) buildHeldPrevotesFrame(held *wire.HeldPrevotes) *wire.CeremonyFrame {
	return &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_HeldPrevotes{HeldPrevotes: held}}
}

func TestLockedMemberCompletesQuorumOnceAtEachMemberThatLeavesTheView(t *testing.T) {
	f := newFixtureOfSize(t, 10)
	value, quorum := chain.Hash{1}, f.announcement.Quorum()
	for member := 2; member <= 1+quorum; member++ {
		f.deliverMessages(f.signAs(member, Message{Kind: KindPrevote, Stage: StageDealings, Subject: value}))
	}
	buildReport := func(value chain.Hash, authors ...int) *wire.CeremonyFrame {
		return f.buildHeldPrevotesFrame(&wire.HeldPrevotes{Stage: uint32(StageDealings), Value: value[:], Authors: f.committee.NewSet(authors...).Encode()})
	}
	buildViewChange := func(member int) *wire.CeremonyFrame {
		return f.buildBatchFrame(f.signAs(member, Message{Kind: KindViewChange, Stage: StageDealings, View: 1}))
	}
	for index, test := range []struct {
		sender int
		frame  *wire.CeremonyFrame
		// expectedCounts holds the number of prevotes for each recipient.
		expectedCounts map[int]int
	}{
		{2, buildReport(value, 2, 3, 4, 9, 10), nil},
		{3, buildReport(value, 2, 3, 4, 5, 6, 9, 10), nil},
		{4, buildReport(chain.Hash{2}, 2, 3, 4, 5), nil},
		{2, buildViewChange(2), nil}, {3, buildViewChange(3), nil}, {4, buildViewChange(4), nil},
		// Now f+1 members ask to leave.
		{5, buildViewChange(5), map[int]int{2: 2, 4: quorum, 5: quorum}},
		{6, buildReport(value, 2, 3, 4, 5, 6, 7), map[int]int{6: 1}},
		{6, buildReport(value), nil}, {6, buildViewChange(6), nil},
	} {
		output := f.deliverFrame(test.sender, test.frame)
		for member := 2; member <= f.memberCount; member++ {
			if count := len(f.listSentMessages(output, member)); count != test.expectedCounts[member] {
				t.Errorf("after frame %d, member %d got %d messages, expected %d", index, member, count, test.expectedCounts[member])
			}
		}
	}
}

func TestMemberReportsItsPrevotesBeforeItsViewChange(t *testing.T) {
	f := newFixture(t)
	f.deliverFromQuorum(Message{Kind: KindDealing})
	value := chain.Hash{1}
	f.deliverFromQuorum(Message{Kind: KindPrevote, Stage: StageDealings, Subject: value})
	for _, envelope := range f.runUntil(testStart.Add(testDeadline.Sub(testStart) / 2)).Envelopes {
		if envelope.Frame.GetBatch() != nil && f.listSentMessages(Output{Envelopes: []Envelope{envelope}}, 2)[0].Kind == KindViewChange {
			break
		}
		if held := envelope.Frame.GetHeldPrevotes(); held != nil {
			if chain.Hash(held.GetValue()) != value || held.GetAuthors()[0] != 0b110 || len(envelope.Recipients) != 3 {
				t.Errorf("members %v got %v, expected that all get the prevotes of members 2 and 3", envelope.Recipients, held)
			}
			return
		}
	}
	t.Error("no report preceded the view change")
}

func TestMalformedHeldPrevotesAreNamed(t *testing.T) {
	f, value := newFixture(t), make([]byte, hashSize)
	for expected, held := range map[string]*wire.HeldPrevotes{
		"stage 3":          {Stage: 3, Value: value},
		"1 bytes of value": {Stage: 1, Value: value[:1]},
		"2 of authors":     {Stage: 1, Value: value, Authors: value[:2]},
	} {
		if _, err := f.HandleFrame(f.clock.Instant, 2, f.buildHeldPrevotesFrame(held)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
