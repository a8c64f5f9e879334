package ceremony

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestClockCorrection(t *testing.T) {
	const ahead, behind = time.Hour, -time.Hour
	committee := newFixtureOfSize(t, 10).committee
	for name, test := range map[string]struct {
		offsets    []time.Duration
		expected   time.Duration
		canConfirm bool
	}{
		"f peers cannot turn the clock back":    {[]time.Duration{behind, behind, behind}, 0, true},
		"f+1 peers turn it back":                {[]time.Duration{behind, behind, behind, behind}, behind, true},
		"f of twice as many cannot advance it":  {[]time.Duration{ahead, ahead, ahead, 0, 0}, 0, true},
		"f of more peers cannot advance it":     {[]time.Duration{ahead, ahead, ahead, 0}, 0, false},
		"f+1 peers advance it":                  {[]time.Duration{ahead, ahead, ahead, ahead, 0}, ahead, false},
		"f+1 peers without a majority do not":   {[]time.Duration{ahead, ahead, ahead, ahead, 0, 0, 0, 0}, 0, true},
		"a bare majority of peers advances it":  {[]time.Duration{ahead, ahead, ahead, ahead, 0, 0, 0}, ahead, false},
		"few peers stop only the confirmation":  {[]time.Duration{ahead, ahead}, 0, false},
		"one peer does not outvote this member": {[]time.Duration{ahead}, 0, true},
	} {
		clocks := newMemberClocks(committee, Config{GetClockOffset: func(member int) (time.Duration, bool) { return test.offsets[member], true }})
		var connected []int
		for member := range test.offsets {
			connected = append(connected, member)
		}
		clocks.readClocks(&clockState{Instant: toInstant(testStart)}, connected)
		if clocks.correction != test.expected {
			t.Errorf("%s: correction is %v, expected %v", name, clocks.correction, test.expected)
		}
		clocks.recordFullQuery(&clockState{Instant: toInstant(testStart.Add(time.Second))}, 0)
		later := &clockState{Instant: toInstant(testStart.Add(timing.RedialTime))}
		clocks.readClocks(later, nil)
		if expected := max(test.expected, 0); clocks.correction != expected {
			t.Errorf("%s: correction is %v after the peers have disconnected, expected %v", name, clocks.correction, expected)
		}
		if canConfirm := clocks.correction == 0 && clocks.permitsConfirmation(later); canConfirm != test.canConfirm {
			t.Errorf("%s: canConfirm is %t, expected %t", name, canConfirm, test.canConfirm)
		}
	}
}

func TestUnconfirmedOffsetsDoNotTurnClockBack(t *testing.T) {
	f := newFixture(t)
	f.guard.memberClocks.getConfirmedOffset = func(int) (time.Duration, bool) { return 0, false }
	f.setPeerClockOffset(-20 * time.Second)
	if f.runUntil(testDeadline); f.guard.canSign(KindConfirmation) {
		t.Error("the member can confirm at the deadline, because its peers' heartbeats were late")
	}
}

// newDisputedFixture returns a member whose clock may be slow: members 2 and 3 agree with it, and member 4 is past the
// deadline. It has just sent its first query, with the returned nonce.
func newDisputedFixture(t *testing.T) (*fixture, []byte) {
	f := newFixtureOfSize(t, 7)
	f.guard.memberClocks = newMemberClocks(f.committee, Config{GetClockOffset: func(member int) (time.Duration, bool) {
		return map[int]time.Duration{4: time.Hour}[member], member <= 4
	}})
	f.clockRelay.clocks = f.guard.memberClocks
	for member := 2; member <= f.memberCount; member++ {
		f.HandleConnection(f.clock.Instant, member, map[bool]int{true: clockWireVersion}[member <= 4])
	}
	var nonce []byte
	for _, envelope := range f.runUntil(testStart.Add(minClockQueryInterval + time.Second)).Envelopes {
		if query := envelope.Frame.GetClockQuery(); query != nil {
			nonce = query.GetNonce()
		}
	}
	return f, nonce
}

// deliverReading reports whether the member may confirm after a reading of member 5.
func (f *fixture) deliverReading(nonce []byte, signer int) bool {
	reading := &wire.ClockReading{Nonce: nonce, Requester: 1, Author: 5, UnixMicroseconds: f.clock.Wall.UnixMicro()}
	reading.Signature = ed25519.Sign(f.keys[signer-1].Identity(), f.clockRelay.buildReadingBytes(reading, 0))
	f.deliverFrame(2, &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_ClockReading{ClockReading: reading}})
	f.guard.readMemberClocks()
	return f.guard.canSign(KindConfirmation)
}

func TestUnansweredClockQueryEndsDisputeWithinSeconds(t *testing.T) {
	f, _ := newDisputedFixture(t)
	if f.runUntil(f.clock.Wall.Add(failureTimeout)); !f.guard.canSign(KindConfirmation) {
		t.Error("the member cannot confirm, although its query has timed out and most clocks are before the deadline")
	}
}

func TestLastClockQueryExpires(t *testing.T) {
	f, nonce := newDisputedFixture(t)
	f.setPeerClockOffset(0)
	f.runUntil(f.clock.Wall.Add(maxClockQueryInterval))
	if f.deliverReading(nonce, 5); len(f.guard.memberClocks.readings) != 3 {
		t.Error("the member has recorded the reading of an expired query")
	}
}

func TestOnlySignedReadingsOfCurrentQueryEndDispute(t *testing.T) {
	f, nonce := newDisputedFixture(t)
	for _, test := range []struct {
		name       string
		nonce      []byte
		signer     int
		canConfirm bool
	}{{"another nonce", make([]byte, hashSize), 5, false}, {"the relay's signature", nonce, 2, false}, {"a valid reading", nonce, 5, true}} {
		if canConfirm := f.deliverReading(test.nonce, test.signer); canConfirm != test.canConfirm || !f.guard.canSign(KindPrevote) {
			t.Errorf("after %s, the member cannot vote, or canSign of a confirmation is not %t", test.name, test.canConfirm)
		}
	}
}

func TestRelayForwardsOneClockQueryAndOneReadingPerAuthor(t *testing.T) {
	f := newFixture(t)
	f.HandleConnection(f.clock.Instant, 2, clockWireVersion)
	f.HandleConnection(f.clock.Instant, 3, clockWireVersion)
	query := &wire.ClockQuery{Nonce: make([]byte, hashSize), Requester: 2, Members: []byte{0xff}}
	queryFrame := &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_ClockQuery{ClockQuery: query}}
	reading := &wire.ClockReading{Nonce: query.Nonce, Requester: 2, Author: 3, Signature: make([]byte, ed25519.SignatureSize)}
	readingFrame := &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_ClockReading{ClockReading: reading}}
	for index, step := range []struct {
		sender   int
		frame    *wire.CeremonyFrame
		expected []int
	}{{3, readingFrame, nil}, {2, queryFrame, []int{3}}, {2, queryFrame, nil}, {4, readingFrame, nil}, {3, readingFrame, []int{2}}, {3, readingFrame, nil}} {
		var recipients []int
		for _, envelope := range f.deliverFrame(step.sender, step.frame).Envelopes {
			if envelope.Frame.GetClockQuery() != nil || envelope.Frame.GetClockReading() != nil {
				recipients = append(recipients, envelope.Recipients...)
			}
		}
		if !slices.Equal(recipients, step.expected) {
			t.Errorf("frame %d is forwarded to %v, expected %v", index, recipients, step.expected)
		}
	}
	query.Nonce = nil
	if _, err := f.HandleFrame(f.clock.Instant, 2, queryFrame); err == nil || !strings.Contains(err.Error(), "nonce of 0 bytes") {
		t.Errorf("the error is %v, expected one about the nonce", err)
	}
}
