package ceremony

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// newFollowerFixture returns member 1 of 7 with its parts of the dealings of members 2 to 6. dealings is indexed by position minus 1.
func newFollowerFixture(t *testing.T) (f *fixture, dealings []*Message) {
	f = newVersionedFixture(t, 7, chain.ProtocolVersion3)
	f.dealings.items.window = time.Minute
	dealings = slices.Clone(f.transcript.listByAuthor(KindDealing, f.self))
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		f.finishSync(dealer)
		dealings = append(dealings, f.signRealDealing(dealer))
	}
	for _, dealing := range dealings[1:6] {
		f.deliverCut(dealing, FormPart)
	}
	return f, dealings
}

// supportValue delivers a value, and the prevotes of voterCount members for it.
func (f *fixture) supportValue(entries []*Message, voterCount int) chain.Hash {
	values := newValueTable(StageDealings, nil, nil)
	value := values.addEntries(entries)
	f.deliverMessages(f.signAs(2, Message{Kind: KindProposal, Stage: StageDealings, Subject: value, Body: values.getBody(value)}))
	for index := range voterCount {
		f.deliverMessages(f.signAs(2+index, Message{Kind: KindPrevote, Stage: StageDealings, Subject: value}))
	}
	return value
}

func (f *fixture) expectPrevote(expected chain.Hash) {
	f.t.Helper()
	if value := f.dealings.leaderlessValue; value != expected {
		f.t.Errorf("the own prevote has the value %s, expected %s", value, expected)
	}
}

func TestPartsAreVotedForAfterFPlusOnePrevotes(t *testing.T) {
	f, dealings := newFollowerFixture(t)
	f.deliverCut(dealings[6], FormPart)
	f.supportValue(dealings, 2)
	f.expectPrevote(chain.Hash{})
	value := f.supportValue(dealings, 3)
	f.expectPrevote(value)
	f.restart(testStart.Add(time.Second))
	if !f.dealings.values.isValid(value) {
		t.Error("the value is invalid after a restart")
	}
}

func TestFollowerAwaitsRunningDealerAndKeepsItsDealing(t *testing.T) {
	f, dealings := newFollowerFixture(t)
	f.supportValue(dealings[:6], 3)
	f.expectPrevote(chain.Hash{})
	f.deliverMessages(dealings[6])
	f.expectPrevote(f.dealings.values.addEntries(dealings))
}

func TestFollowerOmitsFailedDealerOfWhichItHoldsAPart(t *testing.T) {
	f, dealings := newFollowerFixture(t)
	f.deliverCut(dealings[6], FormPart)
	value := f.supportValue(dealings[:6], 3)
	f.runUntil(testStart.Add(2 * failureTimeout))
	f.expectPrevote(value)
}

func TestVouchedPartOfDealerWithTwoDealingsIsNotRequired(t *testing.T) {
	f, dealings := newFollowerFixture(t)
	f.deliverCut(dealings[6], FormPart)
	f.expectPrevote(f.supportValue(dealings, 3))
	shorter := f.dealings.values.addEntries(dealings[:6])
	if !f.dealings.objectsTo(shorter) {
		t.Fatal("a value without the only dealing of member 7 is accepted")
	}
	f.deliverMessages(f.signAs(7, Message{Kind: KindDealing, Body: f.session.Deal(7, [32]byte{1})}))
	if f.dealings.objectsTo(shorter) {
		t.Error("a value without member 7 is refused, although it has signed two dealings")
	}
}

// claimDealers delivers the prevotes of voterCount members for a value, each with a bitmap of dealers.
func (f *fixture) claimDealers(value chain.Hash, voterCount int, dealers ...int) {
	for index := range voterCount {
		frame := f.buildBatchFrame(f.signAs(2+index, Message{Kind: KindPrevote, Stage: StageDealings, Subject: value}))
		frame.GetBatch().PrevotedDealers = f.committee.NewSet(dealers...).Encode()
		f.deliverFrame(2+index, frame)
	}
}

func TestMissingDealingIsVotedForAfterFPlusOneBitmaps(t *testing.T) {
	f, dealings := newFollowerFixture(t)
	value := f.supportValue(dealings, 3)
	for range 2 {
		f.claimDealers(value, 2, 1, 2, 3, 4, 5, 6, 7)
		f.expectPrevote(chain.Hash{})
	}
	f.claimDealers(value, 3, 1, 2, 3, 4, 5, 6, 7)
	f.expectPrevote(value)
	if bitmap := f.dealings.encodeAuthors(value); f.committee.DecodeSet(bitmap).CountMembers() != f.memberCount || !f.dealings.items.isCollecting() {
		t.Errorf("the own bitmap is %x and isCollecting is %t, expected all members and true", bitmap, f.dealings.items.isCollecting())
	}
	f.deliverCut(dealings[6], FormPart)
	if f.dealings.objectsTo(value) || f.dealings.items.isCollecting() {
		t.Error("the member objects to its own value, or is still collecting, after the last part")
	}
}

func TestBitmapDoesNotEndWaitForDealerThatItOmits(t *testing.T) {
	f, dealings := newFollowerFixture(t)
	f.claimDealers(f.supportValue(dealings[:6], 3), 3, 1, 2, 3, 4, 5, 6)
	f.expectPrevote(chain.Hash{})
}

func TestBitmapOfWrongSizeIsBlamedOnItsSender(t *testing.T) {
	f, _ := newFollowerFixture(t)
	frame := f.buildBatchFrame()
	frame.GetBatch().PrevotedDealers = make([]byte, 2)
	if _, err := f.HandleFrame(f.clock.Instant, 2, frame); err == nil {
		t.Error("a bitmap of 2 bytes for 7 members caused no error")
	}
}
