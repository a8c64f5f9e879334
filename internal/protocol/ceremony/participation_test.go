package ceremony

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

func (f *fixture) deliverFailure(signers ...int) {
	failure := &chain.Certificate{Epoch: 1, CeremonyID: f.id, Outcome: chain.OutcomeFailure}
	for _, member := range signers {
		abort := f.signAs(member, Message{Kind: KindAbort})
		failure.Signatures = append(failure.Signatures, chain.MemberSignature{ShareIndex: member, Signature: abort.Signature})
	}
	f.storeOutput(f.HandleCertificate(f.clock.Instant, failure))
}

func (f *fixture) storeAbortPermission() {
	f.outcome.summary.MayAbort = true
	f.records[summaryKey] = f.EncodeSummary()
}

func TestReturningMemberRecordsMessagesOnlyAfterSync(t *testing.T) {
	for _, delay := range []time.Duration{-time.Second, time.Hour} {
		for _, sources := range [][]int{nil, {2}, {2, 3}} {
			f := newFixture(t)
			f.storeAbortPermission()
			for _, restartTime := range []time.Time{testDeadline.Add(delay), testDeadline.Add(2 * time.Hour)} {
				f.restart(restartTime)
				f.runWithAnswers(restartTime.Add(2*time.Minute), sources...)
				progress, expected := f.Status().ProgressAtEnd, len(sources) > f.announcement.FaultLimit()
				if progress == nil || progress[0].Dealt != expected {
					t.Errorf("delay %s, sources %v: the progress is %+v, expected a dealing in it: %t", delay, sources, progress, expected)
				}
			}
		}
	}
}

func TestLaterProcessInfersNoAbsenceFromMissingAbort(t *testing.T) {
	f := newFixture(t)
	f.restart(testDeadline.Add(time.Hour))
	f.deliverFailure(2, 3)
	f.deliverMessages(f.signAs(4, Message{Kind: KindDealing}))
	f.runWithAnswers(f.clock.Wall.Add(time.Minute), 2, 3, 4)
	if progress := f.Status().ProgressAtEnd; !progress[3].Dealt || !progress[3].Connected {
		t.Errorf("the progress is %+v, expected that member 4 has dealt and was present", progress)
	}
}

func TestCancellationRecordsProgressOfRunningMember(t *testing.T) {
	f := newFixture(t)
	expected := f.Status().Members
	f.storeOutput(f.HandleCancellation(f.clock.Instant))
	f.restart(testDeadline)
	if progress := f.Status().ProgressAtEnd; !slices.Equal(progress, expected) {
		t.Errorf("the progress is %+v, expected %+v", progress, expected)
	}
}

func TestLateSignersShareOneSummary(t *testing.T) {
	f := newFixtureOfSize(t, 13)
	f.deliverFailure(2, 3, 4, 5, 6, 7, 8)
	summaryCount := 0
	for member := 9; member <= 13; member++ {
		for _, record := range f.deliverMessages(f.signAs(member, Message{Kind: KindAbort})).Records {
			if record.Key == summaryKey {
				summaryCount++
			}
		}
	}
	f.runUntil(f.clock.Wall.Add(participantsInterval))
	if isCurrent := bytes.Equal(f.records[summaryKey].Value, f.EncodeSummary().Value); summaryCount > 1 || !isCurrent {
		t.Errorf("the signers caused %d summaries at once, and the last is current: %t; expected at most 1 and true", summaryCount, isCurrent)
	}
}
