package ceremony

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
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

func TestRestartedMemberAbortsOnlyAfterCatchUp(t *testing.T) {
	f := newFixture(t)
	f.restart(testStart.Add(time.Minute))
	f.finishSync(2)
	if f.hasSigned(KindAbort) {
		t.Fatal("aborted after a sync with 1 member, expected f+1 = 2")
	}
	f.finishSync(3)
	f.deliverMessages(f.signAs(2, Message{Kind: KindAbort}))
	if f.State() != StateFailed {
		t.Fatalf("state is %s, expected failed", f.State())
	}
}

func TestMemberWithEmptyDiskNeverAborts(t *testing.T) {
	f := newFixture(t)
	clear(f.records)
	f.restart(testStart.Add(time.Minute))
	f.finishSync(2)
	f.finishSync(3)
	if f.hasSigned(KindAbort) || f.State() != StateTimedOut {
		t.Fatalf("state is %s with transcript %v, expected timed_out without an abort", f.State(), f.Transcript())
	}
}

func TestAbortOutlastsBackwardClockStep(t *testing.T) {
	f := newFixture(t)
	output := f.HandleTimer(toInstant(testStart.Add(time.Minute)))
	f.storeOutput(output)
	f.restart(testStart)
	f.finishSync(2)
	f.finishSync(3)
	if !output.MustSync || f.canSign(KindConfirmation) {
		t.Fatal("the abort is not synced, or the member can still confirm")
	}
}

func TestStandbySignsNothing(t *testing.T) {
	f := newFixture(t)
	f.HandleStandby(toInstant(testStart), true)
	if output := f.HandleTimer(toInstant(testStart.Add(time.Minute))); len(output.Envelopes) > 0 || f.hasSigned(KindAbort) {
		t.Fatalf("output in standby is %v, expected no frame and no abort", output)
	}
}
