package ceremony

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/verifier"
)

// newPartFixture has 22 shares, so the openings of members 1 and 7 have no leaf in common.
func newPartFixture(t *testing.T) *fixture {
	return newWeightedFixture(t, chain.DealersAll, 3, 3, 3, 3, 3, 3, 4)
}

func (f *fixture) deliverCut(dealing *Message, form BodyForm) Output {
	return f.deliverMessages(f.cutDealing(dealing, f.self, form))
}

func (f *fixture) signComplaint(author int, dealing *Message, body []byte) *Message {
	return f.signAs(author, Message{Kind: KindComplaint, Subject: dealing.Hash, Body: body})
}

func (f *fixture) runJobs(jobs []VerifyJob) {
	for ; len(jobs) > 0; jobs = jobs[1:] {
		output := f.HandleResult(f.clock.Instant, jobs[0].Run())
		f.storeOutput(output)
		jobs = append(jobs, output.Jobs...)
	}
}

func (f *fixture) deliverFromOthers(template Message) {
	for author := 2; author <= f.memberCount; author++ {
		f.runJobs(f.deliverMessages(f.signAs(author, template)).Jobs)
	}
}

func (f *fixture) decideValue(stage Stage, entries ...*Message) chain.Hash {
	values := newValueTable(stage, nil, nil)
	value := values.addEntries(entries)
	f.deliverFromOthers(Message{Kind: KindPrevote, Stage: stage, Subject: value})
	f.deliverMessages(f.signAs(2, Message{Kind: KindProposal, Stage: stage, Subject: value, Body: values.getBody(value)}))
	f.deliverFromOthers(Message{Kind: KindPrecommit, Stage: stage, Subject: value})
	return value
}

// runCeremonyWithCheaters has dealer 2 cheat this member, dealer 3 cheat member 7, which complains, and dealer 4 cheat
// member 7 unnoticed. Dealer 5 has a header that cannot be packed. It returns the other members' dealings.
func (f *fixture) runCeremonyWithCheaters(form BodyForm) []*Message {
	entries := []*Message{f.signRealDealing(f.self)}
	f.runJobs([]VerifyJob{f.verification.buildJob(entries[0])})
	for dealer := 2; dealer <= f.memberCount; dealer++ {
		body := f.signRealDealing(dealer).Body
		switch dealer {
		case 2:
			body = dkgtest.CorruptShares(f.session, body, 2)
		case 3, 4:
			body = dkgtest.CorruptShares(f.session, body, 22)
		case 5:
			body = dkgtest.CorruptDealing(f.session, body, dkgtest.ConstantTermAtInfinity)
		}
		entries = append(entries, f.signAs(dealer, Message{Kind: KindDealing, Body: body}))
		f.runJobs(f.deliverCut(entries[dealer-1], form).Jobs)
	}
	f.deliverMessages(f.signComplaint(7, entries[2], dkgtest.VerifyDealing(f.session, 3, entries[2].Body, 7, f.keys[6].EncryptionSecret()).Complaint))
	f.deliverFromOthers(Message{Kind: KindReport, Subject: f.decideValue(StageDealings, entries...)})
	f.decideValue(StageReports, entries[1], entries[2], entries[4])
	f.deliverFromOthers(Message{Kind: KindConfirmation, Subject: chain.Hash(f.outcome.summary.ResultDigest)})
	return entries[1:]
}

func (f *fixture) listVerdicts() (verdicts []verifier.Verdict) {
	for _, evidence := range f.Evidence() {
		encoded, err := evidence.MarshalBinary()
		require.NoError(f.t, err)
		verdict, err := verifier.VerifyEvidence(f.config.ChainID, f.announcement, encoded)
		require.NoError(f.t, err)
		if string(verdict.Violation) != evidence.Kind || verdict.Offender != evidence.Offender {
			f.t.Errorf("the verifier's verdict is %v, expected %s of %s", verdict, evidence.Kind, evidence.Offender)
		}
		verdicts = append(verdicts, verdict)
	}
	slices.SortFunc(verdicts, func(a, b verifier.Verdict) int { return bytes.Compare(a.Offender[:], b.Offender[:]) })
	return verdicts
}

func TestPartsGiveTheResultOfWholeDealings(t *testing.T) {
	whole, f := newPartFixture(t), newPartFixture(t)
	whole.runCeremonyWithCheaters(FormWhole)
	dealings := f.runCeremonyWithCheaters(FormPart)
	requireSameResult := func(situation string) {
		actual, expected := f.outcome.summary, whole.outcome.summary
		if f.State() != api.StateSucceeded || !bytes.Equal(actual.Share, expected.Share) || !bytes.Equal(actual.ResultDigest, expected.ResultDigest) {
			t.Fatalf("%s the state is %s, or the share or the result differs", situation, f.State())
		}
		if verdicts := f.listVerdicts(); len(verdicts) != 3 || !slices.Equal(verdicts, whole.listVerdicts()) {
			t.Fatalf("%s the evidence proves %v, expected %v", situation, verdicts, whole.listVerdicts())
		}
	}
	requireSameResult("with parts")
	for _, signed := range whole.transcript.listAll() {
		if signed.Author == f.self && (signed.Kind == KindComplaint || signed.Kind == KindReport) && f.transcript.byKey[signed.Hash] == nil {
			t.Errorf("the member signs another %s with parts", signed.Kind)
		}
	}
	f.restart(testStart.Add(time.Second))
	requireSameResult("after a restart with parts")

	for index, dealing := range dealings {
		if served := f.fetchMessages(3, dealing.Hash); len(served) > 0 {
			t.Fatalf("the member serves its part of dealing %d", dealing.Author)
		}
		if jobs := f.deliverCut(dealing, []BodyForm{FormRemainder, FormWhole}[index%2]).Jobs; len(jobs) > 0 {
			t.Fatalf("the completion of dealing %d starts %d jobs, expected none", dealing.Author, len(jobs))
		}
	}
	f.restart(testStart.Add(2 * time.Second))
	requireSameResult("after the completion and a restart")
	for _, dealing := range dealings {
		if served := f.fetchMessages(3, dealing.Hash); len(served) != 1 || !bytes.Equal(served[0].Body, dealing.Body) {
			t.Errorf("the member serves %d messages for dealing %d, expected the whole one", len(served), dealing.Author)
		}
	}
}

func TestArchivedEvidenceFromPartsVerifies(t *testing.T) {
	f := newPartFixture(t)
	f.runCeremonyWithCheaters(FormPart)
	maps.DeleteFunc(f.records, func(key string, _ Record) bool { return key[:1] != ResultPrefix })
	f.config.IsArchived = true
	f.restart(testDeadline)
	if verdicts := f.listVerdicts(); len(verdicts) != 3 {
		t.Errorf("the evidence proves %v, expected 3 invalid dealings", verdicts)
	}
}

func TestCompletionDuringTheBurnStartsNoSecondJob(t *testing.T) {
	f := newPartFixture(t)
	dealing := f.signRealDealing(2)
	jobs := slices.Concat(f.deliverCut(dealing, FormPart).Jobs, f.deliverCut(dealing, FormRemainder).Jobs, f.deliverCut(dealing, FormPart).Jobs)
	if len(jobs) != 1 || len(jobs[0].Run().Shares) != 3 || !f.dealings.items.hasItem(2) {
		t.Errorf("the dealing has %d jobs, expected one with 3 shares, and an item", len(jobs))
	}
}

func TestWrongPartOrRemainderIsBlamedOnItsSender(t *testing.T) {
	f := newPartFixture(t)
	dealing := f.signRealDealing(2)
	requireRefusal := func(valid *Message, others ...*Message) {
		for _, offset := range []int{0, 200, len(valid.Body) / 2, len(valid.Body) - 1} {
			changed := *valid
			changed.Body = slices.Clone(valid.Body)
			changed.Body[offset] ^= 1
			others = append(others, &changed)
		}
		for _, change := range []func(*Message){
			func(m *Message) { m.Body = m.Body[1:] }, func(m *Message) { m.Body = nil },
			func(m *Message) { m.Form = FormWhole }, func(m *Message) { m.Form = FormRemainder + 1 },
		} {
			changed := *valid
			change(&changed)
			others = append(others, &changed)
		}
		for index, wrong := range others {
			output, err := f.HandleFrame(f.clock.Instant, 3, f.buildBatchFrame(wrong))
			if err == nil || len(output.Jobs) > 0 || f.transcript.hasMessage(KindDealing, 2) || len(f.Evidence()) > 0 {
				t.Fatalf("wrong body %d in form %d gives the error %v and %d jobs", index, valid.Form, err, len(output.Jobs))
			}
		}
		f.deliverMessages(valid)
	}
	vote := f.signAs(3, Message{Kind: KindPrevote, Stage: StageDealings, Body: f.cutDealing(dealing, f.self, FormPart).Body, Form: FormPart})
	// The abridged dealing has the signed digest, and no ciphertext.
	abridged := *dealing
	abridged.Body = dkgtest.ExtractPart(f.session, 2, dealing.Body, f.self).Abridge()
	requireRefusal(f.cutDealing(dealing, f.self, FormPart), f.cutDealing(dealing, 7, FormPart), vote, &abridged)
	requireRefusal(f.cutDealing(dealing, f.self, FormRemainder))
	if held := f.transcript.listByAuthor(KindDealing, 2); len(held) != 1 || !bytes.Equal(held[0].Body, dealing.Body) {
		t.Errorf("the member holds %d dealings, expected the whole one", len(held))
	}
}

func TestFalseComplaintsAreJudgedFromAPart(t *testing.T) {
	for _, fault := range dkgtest.ListComplaintFaults() {
		f := newPartFixture(t)
		dealing := f.signRealDealing(2)
		f.deliverCut(dealing, FormPart)
		f.deliverMessages(f.signComplaint(7, dealing, dkgtest.MakeFalseComplaint(f.session, 2, dealing.Body, 7, f.keys[6].EncryptionSecret(), fault)))
		if verdicts := f.listVerdicts(); len(verdicts) != 1 || verdicts[0].Violation != verifier.FalseComplaint {
			t.Errorf("the evidence of complaint %q proves %v, expected a false complaint", fault, verdicts)
		}
	}
}

// A member cannot pass on a part, so others would never learn of a conflict that only a part shows.
func TestPartIsNoConflictUntilItIsWhole(t *testing.T) {
	f := newPartFixture(t)
	var dealings [3]*Message
	for index := range dealings {
		dealings[index] = f.signAs(2, Message{Kind: KindDealing, Body: f.session.Deal(2, [32]byte{byte(index)})})
		f.deliverCut(dealings[index], FormPart)
	}
	first, second := dealings[0], dealings[1]
	if !f.admission.isMissing(first.Hash) {
		t.Fatal("no peer offers the remainder, but the dealing is not fetched by its hash")
	}
	status := &wire.CeremonyFrame_DealingStatus{DealingStatus: &wire.DealingStatus{HeldDealers: []byte{1 << 1}}}
	f.deliverFrame(3, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: status})
	if f.admission.isMissing(first.Hash) || f.transcript.byKey[second.Hash] != nil || f.dealings.items.hasItem(2) {
		t.Fatal("the first part is missing or an item, or the second is admitted")
	}
	if !hasFetchRequest(f.deliverCut(second, FormRemainder), 2, second.Hash) {
		t.Fatal("the remainder of another dealing causes no fetch of that dealing")
	}
	f.deliverMessages(second)
	if f.transcript.hasViolation(2) || !f.admission.isMissing(first.Hash) {
		t.Fatal("a part and a whole dealing are a violation, or the rest of the part is not fetched")
	}
	f.deliverMessages(first)
	if verdicts := f.listVerdicts(); len(verdicts) != 1 || verdicts[0].Violation != verifier.ConflictingSignatures {
		t.Errorf("the evidence proves %v, expected a conflict", verdicts)
	}
}

// A peer can cut a part from the dealing that this member signed before it lost its disk.
func TestPartOfOwnDealingIsNotAdmitted(t *testing.T) {
	f := newPartFixture(t)
	dealing := f.signRealDealing(f.self)
	clear(f.records)
	f.restart(testStart.Add(-time.Second))
	own := dkgtest.ExtractPart(f.session, f.self, dealing.Body, f.self)
	part := *dealing
	part.Form = FormPart
	part.Body = slices.Concat(own.PackHeader(), own.Opening())
	f.deliverMessages(&part)
	if f.transcript.byKey[dealing.Hash] != nil {
		t.Error("the member holds a part of its own dealing, expected only the whole one that it signs")
	}
}

func TestLongBurnIsNeverSpentOnAPart(t *testing.T) {
	f := newPartFixture(t)
	f.config.Burn = maxBurnWithParts * time.Duration(f.config.JobLimit)
	f.restart(testStart.Add(-time.Second))
	f.HandleTimer(toInstant(testStart))
	dealing := f.signRealDealing(2)
	if partJobs, wholeJobs := f.deliverCut(dealing, FormPart).Jobs, f.deliverMessages(dealing).Jobs; len(partJobs) != 0 || len(wholeJobs) != 1 {
		t.Errorf("the part starts %d jobs and the whole dealing %d, expected 0 and 1", len(partJobs), len(wholeJobs))
	}
}
