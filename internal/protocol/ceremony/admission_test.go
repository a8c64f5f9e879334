package ceremony

import (
	"crypto/ed25519"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestInvalidMessageIsNamedAndStoresNothing(t *testing.T) {
	f := newFixture(t)
	foreign := Message{Kind: KindAbort, Author: 2}
	foreign.Sign(chain.Hash{1}, f.keys[1])
	for expected, message := range map[string]Message{
		"kind 11 is unknown":                {Kind: 11, Author: 2},
		"has author 5":                      {Kind: KindAbort, Author: 5},
		"invalid stage 3":                   {Kind: KindPrevote, Author: 2, Stage: 3},
		"or view 7":                         {Kind: KindConfirmation, Author: 2, View: 7},
		"has subject 01":                    {Kind: KindAbort, Author: 2, Subject: chain.Hash{1}},
		"malformed body of 100000 bytes":    {Kind: KindDealing, Author: 2, Body: make([]byte, 100_000)},
		"malformed body of 4 bytes":         {Kind: KindReport, Author: 2, Body: []byte{0, 2, 0, 2}},
		"malformed body of 96 bytes":        {Kind: KindProposal, Author: 2, Stage: 1, Body: make([]byte, 96)},
		"member 2 has an invalid signature": foreign,
	} {
		output, err := f.HandleFrame(toInstant(testStart), 2, f.buildBatchFrame(&message))
		if err == nil || !strings.Contains(err.Error(), expected) || len(output.Records) > 0 {
			t.Errorf("error is %v with %d records, expected %q and none", err, len(output.Records), expected)
		}
	}
}

func TestOversizedBatchIsRefusedBeforeSignatureChecks(t *testing.T) {
	f := newFixture(t)
	messages := slices.Repeat([]*Message{f.signAs(2, Message{Kind: KindAbort})}, MaxBatchLength+1)
	if output, err := f.HandleFrame(toInstant(testStart), 2, f.buildBatchFrame(messages...)); err == nil || output.Cost != eventCost {
		t.Fatalf("error is %v at cost %v, expected an error at cost %v", err, output.Cost, eventCost)
	}
}

func TestDealingFloodCostsOneJobAndBoundedState(t *testing.T) {
	f := newFixture(t)
	jobCount, checkCount := 0, 0
	f.admission.verifySignature = func(ed25519.PublicKey, []byte, []byte) bool { checkCount++; return true }
	for index := range 200 {
		dealing := f.signAs(2, Message{Kind: KindDealing, Body: []byte{byte(index)}})
		jobCount += len(f.deliverMessages(dealing, dealing).Jobs)
	}
	if jobCount != 1 || checkCount != maxViolations+1 {
		t.Errorf("started %d jobs and %d signature checks, expected 1 and %d", jobCount, checkCount, maxViolations+1)
	}
	f.restart(testStart)
	if evidence := f.Evidence(); len(evidence) != maxViolations || evidence[0].Offender != f.keys[1].ID() {
		t.Errorf("evidence after a restart is %v, expected %d violations of member 2", evidence, maxViolations)
	}
}

func TestOnlyOneProofAndNoRevealIsKeptForDealingThatIsNotAgreed(t *testing.T) {
	f := newFixture(t)
	dealing := f.signAs(2, Message{Kind: KindDealing})
	for author := 2; author <= 4; author++ {
		f.deliverMessages(dealing,
			f.signAs(author, Message{Kind: KindComplaint, Subject: dealing.Hash, Body: []byte{1}}),
			f.signAs(author, Message{Kind: KindReveal, Subject: dealing.Hash, Body: make([]byte, 32)}))
	}
	complaints, reveals := f.transcript.byGroup[messageGroup{kind: KindComplaint}], f.transcript.byGroup[messageGroup{kind: KindReveal}]
	if len(complaints) != 1 || len(reveals) != 0 {
		t.Errorf("kept %d complaints and %d reveals, expected 1 and 0", len(complaints), len(reveals))
	}
}

func TestComplaintIsFetchedAgainOnlyAfterItsDealingArrives(t *testing.T) {
	f := newFixture(t)
	dealing := f.signAs(2, Message{Kind: KindDealing})
	complaint := f.signAs(3, Message{Kind: KindComplaint, Subject: dealing.Hash, Body: []byte{1}})
	if f.deliverMessages(complaint); f.admission.isMissing(complaint.Hash) {
		t.Error("the complaint is missing without its dealing")
	}
	if f.deliverMessages(dealing); !f.admission.isMissing(complaint.Hash) {
		t.Error("the complaint is not missing after its dealing has arrived")
	}
}

func TestRelayedViolationsCostNoSignatureCheck(t *testing.T) {
	f := newFixture(t)
	var messages []*Message
	for index := range maxViolations {
		messages = append(messages, f.signAs(3, Message{Kind: KindDealing, Body: []byte{byte(index)}}),
			f.signAs(4, Message{Kind: KindComplaint, Subject: chain.Hash(f.outcome.summary.DealingHash), Body: []byte{1}}))
	}
	if cost := f.deliverMessages(messages...).Cost; cost >= signatureCheckCost || len(f.Evidence()) != maxViolations {
		t.Errorf("relaying %d proofs costs %v, expected %d for less than %v", len(f.Evidence()), cost, maxViolations, signatureCheckCost)
	}
}

func TestUnknownPayloadIsChargedAndIgnored(t *testing.T) {
	f := newFixture(t)
	if output := f.deliverFrame(2, &wire.CeremonyFrame{CeremonyId: f.id[:]}); output.Cost == 0 || len(output.Envelopes) > 0 {
		t.Errorf("output is %+v, expected only a cost", output)
	}
}

func TestParticipantsOfFailedCeremonyOutlastTranscript(t *testing.T) {
	f := newFixture(t)
	f.deliverMessages(f.signAs(2, Message{Kind: KindDealing}), f.signAs(2, Message{Kind: KindReport}))
	f.runUntil(testDeadline)
	maps.DeleteFunc(f.records, func(key string, _ Record) bool { return strings.HasPrefix(key, TranscriptPrefix) })
	f.config.IsArchived = true
	f.restart(testDeadline)
	status := f.Status()
	if member := status.Members[1]; !member.Dealt || !member.Reported || !slices.Equal(status.Absent, listIDs(f.parameters, []int{3, 4})) {
		t.Errorf("member 2 is %+v and %v are absent, expected a dealing, a report and members 3 and 4", member, status.Absent)
	}
}

func TestEvidenceOutlastsTranscript(t *testing.T) {
	f := newFixture(t)
	dealing := f.signAs(2, Message{Kind: KindDealing})
	f.storeOutput(f.HandleResult(toInstant(testStart), f.deliverMessages(dealing).Jobs[0].Run()))
	f.deliverMessages(f.signAs(3, Message{Kind: KindAbort}), f.signAs(3, Message{Kind: KindConfirmation}))
	expected := f.Evidence()
	maps.DeleteFunc(f.records, func(key string, _ Record) bool { return strings.HasPrefix(key, TranscriptPrefix) })
	f.config.IsArchived = true
	f.restart(testStart)
	if evidence := f.Evidence(); len(evidence) != 2 || !reflect.DeepEqual(evidence, expected) {
		t.Fatalf("evidence after pruning is %v, expected the 2 proofs %v", evidence, expected)
	}
}

func TestBatchRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *Message {
			return &Message{
				Kind: Kind(rapid.Uint32().Draw(t, "kind")), Author: rapid.IntRange(0, 1000).Draw(t, "author"),
				Stage: Stage(rapid.Uint32().Draw(t, "stage")), View: rapid.Uint32().Draw(t, "view"),
				Subject: rapid.Make[chain.Hash]().Draw(t, "subject"), Body: rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "body"),
				Signature: rapid.Make[chain.Signature]().Draw(t, "signature"),
			}
		}), 1, 4).Draw(t, "messages")
		if decoded, err := DecodeBatch(EncodeBatch(messages)); err != nil || !reflect.DeepEqual(decoded, messages) {
			t.Fatalf("decoded %v with error %v, expected %v", decoded, err, messages)
		}
	})
}

// FuzzHandleFrame signs whatever it decodes, so that inputs reach the code behind the signature check.
func FuzzHandleFrame(fuzz *testing.F) {
	seed := newFixture(fuzz)
	for kind := KindDealing; kind.IsValid(); kind++ {
		for stage := range Stage(2) {
			fuzz.Add(wire.Marshal(seed.buildBatchFrame(seed.signAs(2, Message{Kind: kind, Stage: stage}))))
		}
	}
	fuzz.Add(wire.Marshal(seed.buildHeldPrevotesFrame(&wire.HeldPrevotes{Stage: 1, Value: seed.id[:], Authors: []byte{3}})))
	sets := []*wire.AuthorSet{{Group: 2, View: 1, Authors: []byte{6}}, {Group: 10, Authors: []byte{1}}}
	fuzz.Add(wire.Marshal(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{AuthorSets: sets}}}))
	fuzz.Add(wire.Marshal(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Id: 1, IsSummary: true, AuthorSets: sets}}}))
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		frame := &wire.CeremonyFrame{}
		if proto.Unmarshal(data, frame) != nil {
			return
		}
		f := newFixture(t)
		frame.CeremonyId = f.id[:]
		if messages, err := DecodeBatch(frame.GetBatch()); err == nil && len(messages) > 0 {
			for index, message := range messages {
				messages[index] = f.signAs(2+message.Author%3, *message)
			}
			frame = f.buildBatchFrame(messages...)
		}
		output, _ := f.HandleFrame(toInstant(testStart), 2, frame)
		f.storeOutput(output)
		expected := f.Transcript()
		f.restart(testStart)
		if restored := f.Transcript(); !reflect.DeepEqual(restored, expected) {
			t.Fatalf("restored transcript %v, expected %v", restored, expected)
		}
	})
}

func FuzzRestore(fuzz *testing.F) {
	f := newFixture(fuzz)
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}), f.signAs(3, Message{Kind: KindAbort}))
	for _, record := range f.records {
		fuzz.Add(record.Key, record.Value)
	}
	fuzz.Fuzz(func(t *testing.T, key string, value []byte) {
		restored, err := New(f.config, []Record{{key, value}})
		if err != nil {
			return
		}
		restored.HandleTimer(toInstant(testStart))
		if restored.Shares() != nil {
			t.Fatalf("one record gives a certified share: %v", restored.Status())
		}
		restored.Status()
	})
}

// Member 3 may hold that report without any violation of its author, and then objects to every value without its accusations.
func TestOnlyReportOfBlockedAuthorIsAdmitted(t *testing.T) {
	f := newFixture(t)
	for index := range byte(maxViolations + 1) {
		f.deliverMessages(f.signAs(2, Message{Kind: KindConfirmation, Subject: chain.Hash{index}}))
	}
	for index, expected := range []int{1, 2, 2} {
		f.deliverFrame(3, f.buildBatchFrame(f.signAs(2, Message{Kind: KindReport, Body: []byte{0, byte(1 + index)}})))
		if count := len(f.admission.listAdvertised(messageGroup{kind: KindReport})); count != expected {
			t.Errorf("advertises %d of %d reports, expected %d", count, index+1, expected)
		}
	}
}

func TestMembersPresentAtDeadlineOutlastReconnectionAndRestart(t *testing.T) {
	f := newFixture(t)
	f.HandleConnection(f.clock.Instant, 3, false)
	f.HandleConnection(f.clock.Instant, 4, false)
	f.runUntil(testDeadline)
	expected := f.Status().Members
	f.restart(testDeadline)
	f.deliverMessages(f.signAs(3, Message{Kind: KindDealing}))
	f.runUntil(testDeadline.Add(time.Minute))
	if progress := f.Status().ProgressAtEnd; !slices.Equal(progress, expected) {
		t.Errorf("the progress at the end is %+v, expected %+v", progress, expected)
	}
}

// The records lack the progress at the end, like those of an earlier release.
func TestLaterProcessTakesPresenceFromAborts(t *testing.T) {
	f := newFixture(t)
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}), f.signAs(3, Message{Kind: KindAbort}))
	f.restart(testDeadline.Add(time.Hour))
	f.HandleConnection(f.clock.Instant, 3, false)
	f.runUntil(testDeadline.Add(time.Hour + time.Minute))
	if progress := f.Status().ProgressAtEnd; !progress[2].Connected || progress[3].Connected {
		t.Errorf("the progress at the end is %+v, expected that member 3 was present and member 4 was not", progress)
	}
}

// A retired epoch has no periodic event that would record it.
func TestRetiredEpochRecordsProgressAtEnd(t *testing.T) {
	f := newFixture(t)
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}), f.signAs(3, Message{Kind: KindAbort}), f.signAs(4, Message{Kind: KindAbort}))
	delete(f.records, summaryKey)
	f.restart(testDeadline.Add(time.Hour))
	f.SetRetired(true)
	for member := 2; member <= f.memberCount; member++ {
		f.HandleConnection(f.clock.Instant, member, false)
	}
	for range 10 {
		if f.clock.wakeAt.IsArmed() {
			f.HandleTimer(f.clock.Add(f.clock.wakeAt.GetTime() - f.clock.Monotonic))
		}
	}
	if f.Status().ProgressAtEnd == nil {
		t.Error("no timer recorded the progress at the end")
	}
}

func TestLateCertificateKeepsProgressOfArchivedEpoch(t *testing.T) {
	f := newFixture(t)
	f.HandleCancellation(f.clock.Instant)
	f.HandleTimer(toInstant(testDeadline))
	f.deliverFailure(2, 3)
	progress := f.Status().ProgressAtEnd
	if progress == nil || slices.ContainsFunc(progress, func(member api.MemberProgress) bool { return !member.Connected }) {
		t.Errorf("the progress at the end is %+v, expected that all members were present, as before the certificate", progress)
	}
}

func TestOnlyAuthorPaysForDistantViewChange(t *testing.T) {
	for _, test := range []struct {
		sender    int
		view      uint32
		isCharged bool
	}{{2, 1, false}, {2, 100, true}, {3, 100, false}} {
		f := newFixture(t)
		frame := f.buildBatchFrame(f.signAs(2, Message{Kind: KindViewChange, Stage: StageDealings, View: test.view}))
		if cost := f.deliverFrame(test.sender, frame).Cost; (cost >= distantViewChangeCost) != test.isCharged {
			t.Errorf("%+v: cost is %v, and distantViewChangeCost is %v", test, cost, distantViewChangeCost)
		}
	}
}

func TestDuplicatesAreChargedForDecoding(t *testing.T) {
	f := newFixture(t)
	messages := slices.Repeat([]*Message{f.signAs(2, Message{Kind: KindAbort})}, MaxBatchLength)
	if cost, expected := f.deliverMessages(messages...).Cost, MaxBatchLength*decodingCost; cost < expected {
		t.Errorf("cost is %v, expected at least %v", cost, expected)
	}
}
