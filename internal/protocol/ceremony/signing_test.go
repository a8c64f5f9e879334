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
	message := Message{Kind: KindPrevote, Stage: StageReports, Round: 49, Subject: chain.Hash{3}}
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

func TestRestartedMemberAbortsOnlyAfterCatchUp(t *testing.T) {
	f := newFixture(t)
	f.finishSync(2)
	f.restart(testDeadline)
	f.runWithAnswers(testDeadline.Add(time.Minute), 2)
	f.requireAbort(false, "synced with 1 member of f+1 = 2")
	f.runWithAnswers(testDeadline.Add(3*time.Minute), 2, 3)
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}))
	if f.State() != api.StateFailed {
		t.Fatalf("state is %s, expected failed", f.State())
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

func TestConfirmationNeedsMedianClock(t *testing.T) {
	f := newFixture(t)
	if !f.guard.canSign(KindConfirmation) {
		t.Fatal("the member cannot confirm before the deadline")
	}
	if f.setPeerClockOffset(time.Hour); f.guard.canSign(KindConfirmation) {
		t.Error("the member can confirm although the other clocks have passed the deadline")
	}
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

func TestMemberThatFindsAnotherInstancesMessageNeverAborts(t *testing.T) {
	f := newFixture(t)
	f.finishSync(2)
	f.deliverMessages(f.signAs(1, Message{Kind: KindReport}))
	f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
	f.requireAbort(false, "another instance has reported")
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

// The member may have precommitted on its lost disk. That round is over, so only catch-up can restore the lock.
func TestCatchUpLocksThePrevoteQuorumOfBothStages(t *testing.T) {
	f := newFixture(t)
	clear(f.records)
	f.restart(testStart.Add(time.Second))
	expected := chain.Hash{1}
	rounds := []*stageState{f.dealings, f.reports}
	for _, round := range rounds {
		for member := 2; member <= 4; member++ {
			f.deliverMessages(f.signAs(member, Message{Kind: KindRoundChange, Stage: round.stage, Round: 1}))
			f.deliverMessages(f.signAs(member, Message{Kind: KindPrevote, Stage: round.stage, Subject: expected}))
		}
	}
	f.runWithAnswers(testStart.Add(3*time.Second), 2, 3)
	for _, round := range rounds {
		if lock, isLocked := round.agreement.GetLock(); !isLocked || lock.Value != expected {
			t.Errorf("stage %d has lock %v, expected value %s", round.stage, lock, expected)
		}
	}
}
