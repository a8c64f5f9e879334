package ceremony

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

func TestSignedBytesMatchDocumentation(t *testing.T) {
	message := Message{Kind: KindPrevote, Stage: StageReports, View: 49, Subject: chain.Hash{3}}
	padding := strings.Repeat("00", 31)
	expected := hex.EncodeToString([]byte("tuvara/prevote/v1\x00")) + "01" + padding + "02" + padding + "00000002" + "00000031" +
		"03" + padding + "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	if actual := hex.EncodeToString(message.SigningBytes(chain.Hash{1}, chain.ValidatorID{2})); actual != expected {
		t.Fatalf("signed bytes are %s, expected %s", actual, expected)
	}
}

func TestProposerOrderMatchesGoldenVector(t *testing.T) {
	if order, expected := ProposerOrder(chain.Hash{1}, StageReports, 7), []int{7, 1, 2, 5, 4, 6, 3}; !slices.Equal(order, expected) {
		t.Fatalf("order is %v, expected %v", order, expected)
	}
}

func (f *fixture) requireAbort(isExpected bool, situation string) {
	f.t.Helper()
	if f.guard.hasSigned(KindAbort) != isExpected {
		f.t.Fatalf("%s: state is %s, and an abort is signed: %v; expected %v", situation, f.State(), !isExpected, isExpected)
	}
}

func (f *fixture) stepClock(step time.Duration) {
	f.storeOutput(f.HandleTimer(timing.Instant{Wall: f.clock.Wall.Add(step), Monotonic: f.clock.Monotonic}))
}

func (f *fixture) setPeerClockOffset(offset time.Duration) {
	f.guard.memberClocks.getOffset = func(int) (time.Duration, bool) { return offset, true }
	f.runUntil(f.clock.Wall.Add(clockReadInterval))
}

func TestRestartedMemberAbortsOnlyAfterSyncWithMajority(t *testing.T) {
	for memberCount, peers := range map[int][]int{4: {2, 3}, 6: {2, 3, 4}, 7: {2, 3, 4}} {
		f := newFixtureOfSize(t, memberCount)
		f.runWithAnswers(testStart.Add(time.Second), peers...)
		f.restart(testDeadline)
		f.runWithAnswers(testDeadline.Add(time.Hour), peers[1:]...)
		f.requireAbort(false, "synced with one member fewer than a majority")
		f.runWithAnswers(testDeadline.Add(time.Hour+3*time.Minute), peers...)
		f.requireAbort(true, "synced with a majority")
	}
}

func TestFailureCertificateIsAssembledFromMajority(t *testing.T) {
	for _, memberCount := range []int{4, 5, 6, 7, 10} {
		f := newFixtureOfSize(t, memberCount)
		for count := 1; count < memberCount; count++ {
			f.deliverMessages(f.signAs(1+count, Message{Kind: KindAbort}))
			if hasFailed := f.State() == api.StateFailed; hasFailed != (2*count > memberCount) {
				t.Errorf("state is %s with the aborts of %d of %d members", f.State(), count, memberCount)
			}
		}
		if count := len(f.Certificate().Signatures); count != memberCount/2+1 {
			t.Errorf("the certificate has %d signatures of %d members, expected a majority", count, memberCount)
		}
	}
}

func TestFailureCertificateWithFPlusOneAbortsIsAdopted(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolVersion, chain.ProtocolVersion2} {
		f := newVersionedFixture(t, 7, version)
		f.deliverFailure(2, 3, 4)
		f.restart(testDeadline)
		if status := f.Status(); status.State != api.StateFailed || !strings.Contains(status.Reason, "3 members aborted") {
			t.Errorf("version %d: state is %s (%s), expected failed with 3 aborts", version, status.State, status.Reason)
		}
	}
}

func TestCatchUpWithFewLinksNeedsRedialTimeAndEveryConnectedMember(t *testing.T) {
	f := newFixtureOfSize(t, 7)
	f.restart(testStart.Add(time.Second))
	for member := 3; member <= f.memberCount; member++ {
		f.HandleConnection(f.clock.Instant, member, false)
	}
	f.runWithAnswers(testStart.Add(timing.RedialTime), 2)
	if !f.guard.isCatchingUp() {
		t.Error("one sync has ended the catch-up before the redial time")
	}
	f.storeOutput(f.HandleConnection(f.clock.Instant, 3, true))
	if f.runWithAnswers(f.clock.Wall.Add(30*time.Second), 2); !f.guard.isCatchingUp() {
		t.Error("the catch-up has ended before the sync with connected member 3")
	}
	if f.finishSync(3); f.guard.isCatchingUp() {
		t.Error("the syncs with all connected members have not ended the catch-up")
	}
}

func TestMemberWithoutAnswersNeverCatchesUp(t *testing.T) {
	f := newFixture(t)
	f.restart(testStart.Add(time.Second))
	if f.runUntil(testDeadline.Add(time.Hour)); !f.guard.isCatchingUp() {
		t.Error("the catch-up has ended without a sync")
	}
}

func TestAbortWaitsForSyncsAfterDeadline(t *testing.T) {
	f := newFixture(t)
	f.runWithAnswers(testDeadline.Add(-time.Second), 2, 3, 4)
	f.runUntil(testDeadline)
	f.finishSync(2)
	f.finishSync(3)
	f.requireAbort(false, "member 4 may still answer")
	if output := f.finishSync(4); !output.MustSync {
		t.Error("the abort is not synced")
	}
	f.requireAbort(true, "synced with all members")
}

func TestMemberWithoutAnswersNeverAborts(t *testing.T) {
	f := newFixture(t)
	f.runWithAnswers(testDeadline.Add(-time.Second), 2, 3, 4)
	f.runUntil(testDeadline.Add(time.Hour))
	f.requireAbort(false, "no member has answered since the deadline")
}

func TestAbortWaitsAfterPauseAndClockStep(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"pause": func(f *fixture) { f.HandleTimer(toInstant(testDeadline)) },
		"clock step": func(f *fixture) {
			f.runUntil(testDeadline)
			f.stepClock(-time.Hour)
			f.stepClock(time.Hour)
		},
	} {
		f := newFixture(t)
		f.runWithAnswers(testStart.Add(30*time.Second), 2, 3, 4)
		interrupt(f)
		f.runWithAnswers(testDeadline.Add(timing.RedialTime-time.Second), 2, 3, 4)
		f.requireAbort(false, "redialing after a "+name)
		f.runWithAnswers(testDeadline.Add(timing.RedialTime+time.Second), 2, 3, 4)
		f.requireAbort(true, "redialed after a "+name)
	}
}

func TestAbortNeedsMedianClock(t *testing.T) {
	f := newFixture(t)
	f.setPeerClockOffset(-time.Minute)
	f.runWithAnswers(testDeadline.Add(time.Minute-time.Second), 2, 3, 4)
	f.requireAbort(false, "the other clocks are before the deadline")
	f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
	f.requireAbort(true, "all clocks have reached the deadline")
}

func TestMemberWithEmptyDiskNeverAborts(t *testing.T) {
	for _, clockError := range []time.Duration{0, 10 * time.Minute} {
		f := newFixture(t)
		clear(f.records)
		f.restart(testDeadline.Add(-clockError))
		f.runWithAnswers(f.clock.Wall.Add(time.Second), 2, 3, 4)
		f.stepClock(clockError)
		f.restart(f.clock.Wall)
		f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
		f.requireAbort(false, "first start with a clock that is behind by "+clockError.String())
		if f.State() != api.StateTimedOut {
			t.Errorf("state is %s, expected timed_out", f.State())
		}
	}
}

func TestMemberThatFindsAnotherInstancesVoteNeverAborts(t *testing.T) {
	f := newFixture(t)
	f.finishSync(2)
	f.deliverMessages(f.signAs(1, Message{Kind: KindPrevote, Stage: StageDealings}))
	f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
	f.requireAbort(false, "another instance has voted")
}

func TestAbortOutlastsBackwardClockStep(t *testing.T) {
	f := newFixture(t)
	f.runWithAnswers(testDeadline, 2, 3, 4)
	f.requireAbort(true, "synced at the deadline")
	f.restart(testStart)
	f.finishSync(2)
	f.finishSync(3)
	if f.guard.isCatchingUp() || f.guard.canSign(KindConfirmation) {
		t.Fatal("the member has not caught up, or can confirm after its abort")
	}
}

func TestStandbySignsNothing(t *testing.T) {
	f := newFixture(t)
	f.finishSync(2)
	f.HandleStandby(toInstant(testStart), true)
	if output := f.runUntil(testDeadline); len(output.Envelopes) > 0 {
		t.Fatalf("output in standby is %v, expected no frame", output)
	}
	f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
	f.requireAbort(false, "in standby")
	if f.guard.canSign(KindReveal) {
		t.Error("the member can sign in standby")
	}
}

// The member may have precommitted on its lost disk. That view is over, so only catch-up can restore the lock.
func TestCatchUpLocksThePrevoteQuorumOfBothStages(t *testing.T) {
	f := newFixture(t)
	clear(f.records)
	f.restart(testStart.Add(time.Second))
	expected := chain.Hash{1}
	views := []*stageState{f.dealings, f.reports}
	for _, view := range views {
		for member := 2; member <= 4; member++ {
			f.deliverMessages(f.signAs(member, Message{Kind: KindViewChange, Stage: view.stage, View: 1}))
			f.deliverMessages(f.signAs(member, Message{Kind: KindPrevote, Stage: view.stage, Subject: expected}))
		}
	}
	f.runWithAnswers(testStart.Add(3*time.Second), 2, 3)
	for _, view := range views {
		if lock, isLocked := view.agreement.GetLock(); !isLocked || lock.Value != expected {
			t.Errorf("stage %d has lock %v, expected value %s", view.stage, lock, expected)
		}
	}
}
