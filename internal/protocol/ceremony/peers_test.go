package ceremony

import (
	"bytes"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/wire"
)

func (f *fixture) buildLivenessFrame(isReply bool) *wire.CeremonyFrame {
	return &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_LivenessCheck{LivenessCheck: &wire.LivenessCheck{IsReply: isReply}}}
}

func (f *fixture) buildRelayFrame(authors []byte) *wire.CeremonyFrame {
	return &wire.CeremonyFrame{CeremonyId: f.id[:], Payload: &wire.CeremonyFrame_RelayRequest{RelayRequest: &wire.RelayRequest{Authors: authors}}}
}

// answerLivenessChecks lets members answer after delay.
func (f *fixture) answerLivenessChecks(delay time.Duration, members ...int) {
	f.runUntil(f.clock.Wall.Add(delay))
	for _, member := range members {
		f.deliverFrame(member, f.buildLivenessFrame(true))
	}
}

func TestFMembersCannotRaiseRoundTripOnIncompleteMesh(t *testing.T) {
	const honestRoundTrip = 200 * time.Millisecond
	f := newFixtureOfSize(t, 7)
	f.HandleConnection(f.clock.Instant, 2, false)
	for range 3 {
		f.peers.measureRoundTrip()
		f.answerLivenessChecks(honestRoundTrip, 3, 4, 5)
		f.answerLivenessChecks(5*time.Second, 6)
	}
	if estimate := f.peers.roundTrip.getEstimate(); estimate != honestRoundTrip {
		t.Errorf("round trip is %v, expected %v", estimate, honestRoundTrip)
	}
}

func TestRoundTripNeedsTwoSlowSamplesAndIsCapped(t *testing.T) {
	f := newFixture(t)
	f.peers.measureRoundTrip()
	for _, expected := range []time.Duration{0, maxRoundTrip} {
		f.answerLivenessChecks(maxRoundTrip+time.Second, 2, 3)
		if estimate := f.peers.roundTrip.getEstimate(); estimate != expected {
			t.Errorf("round trip is %v, expected %v", estimate, expected)
		}
	}
}

func TestOnlyRunningMemberGetsAnnouncementGraceAndOnlyOnce(t *testing.T) {
	f := newFixture(t)
	f.config.ReportsMissingAnnouncement = func(int) bool { return true }
	f.restart(testStart)
	f.peers.checkLiveness(func(int) bool { return true })
	for elapsed := time.Second; elapsed <= announcementGrace+time.Second; elapsed += time.Second {
		f.deliverFrame(2, AnswerWithoutAnnouncement(f.buildLivenessFrame(false)))
		f.runUntil(testStart.Add(elapsed))
		isRunningAwaited, isSilentAwaited := f.peers.isResponsive(2), f.peers.isResponsive(3)
		if isRunningAwaited != (elapsed < announcementGrace) || isSilentAwaited != (elapsed <= failureTimeout) {
			t.Errorf("after %v, isRunningAwaited is %t and isSilentAwaited is %t", elapsed, isRunningAwaited, isSilentAwaited)
		}
	}
}

func TestMemberAsksRelaysOnlyWhileLinkIsMissing(t *testing.T) {
	f := newFixtureOfSize(t, 13)
	for member := 3; member <= f.memberCount; member++ {
		f.finishSync(member)
	}
	for _, test := range []struct {
		isConnected bool
		expected    []byte
	}{{false, []byte{0b10}}, {true, nil}} {
		f.HandleConnection(f.clock.Instant, 2, test.isConnected)
		count := 0
		for _, envelope := range f.runUntil(f.clock.Wall.Add(time.Second)).Envelopes {
			if request := envelope.Frame.GetRelayRequest(); request != nil && bytes.Equal(request.GetAuthors(), test.expected) {
				count++
			}
		}
		if count != relayCount {
			t.Errorf("the member sent %d requests for authors %b, expected %d", count, test.expected, relayCount)
		}
	}
}

func TestRelayForwardsEachRequestedMessageOnce(t *testing.T) {
	f := newFixtureOfSize(t, 7)
	f.deliverFrame(4, f.buildRelayFrame([]byte{0b10}))
	viewChange := Message{Kind: KindViewChange, Stage: StageDealings, View: 1}
	for index, test := range []struct {
		message       *Message
		expectedCount int
	}{
		{f.signAs(2, viewChange), 1}, {f.signAs(2, viewChange), 0}, {f.signAs(3, viewChange), 0},
		{f.signAs(2, Message{Kind: KindViewChange, Stage: StageDealings, View: 2}), 0},
	} {
		if count := len(f.listSentMessages(f.deliverMessages(test.message), 4)); count != test.expectedCount {
			t.Errorf("message %d was forwarded %d times, expected %d", index, count, test.expectedCount)
		}
	}
	if _, err := f.HandleFrame(f.clock.Instant, 4, f.buildRelayFrame([]byte{0, 1})); err == nil {
		t.Error("a request for member 9 of 7 was accepted")
	}
}

func TestLongSilentMemberHasOneHopToAnswerItsCheck(t *testing.T) {
	f := newFixture(t)
	f.finishSync(2)
	dueAt := f.clock.Monotonic
	f.clock.Monotonic += 2 * failureTimeout
	f.peers.checkLiveness(func(member int) bool { return member == 2 })
	if failureAt, expected := f.peers.computeSilentFailureTime(2, dueAt), f.clock.Monotonic+f.peers.getHopTime(); failureAt != expected {
		t.Errorf("member 2 counts as failed at %v, expected %v", failureAt, expected)
	}
}
