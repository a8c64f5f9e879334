package transport

import (
	"testing"
	"time"
)

func TestSilenceClosesAfterTheTimeoutOfItsPath(t *testing.T) {
	const never = time.Hour
	awaitingReply := deliveryState{isPending: true, isAwaitingReply: true}
	for name, scenario := range map[string]struct {
		state           deliveryState
		isLinkCongested bool
		// segmentInterval is the time between the peer's segments.
		segmentInterval, expected time.Duration
	}{
		"free path":                   {awaitingReply, false, never, AcknowledgementTimeout},
		"own link congested at first": {awaitingReply, true, never, ReceiveTimeout},
		"congested path":              {deliveryState{isPending: true, isAwaitingReply: true, queueDelay: congestedQueueDelay}, false, never, ReceiveTimeout},
		"slow progress":               {awaitingReply, false, AcknowledgementTimeout, never},
		"closed window":               {deliveryState{isPending: true}, false, never, never},
	} {
		var watch deliveryWatch
		elapsed := time.Duration(0)
		for ; elapsed < never; elapsed += monitorInterval {
			// The connection was idle before, which must not count.
			scenario.state.silence = (HeartbeatInterval + elapsed) % scenario.segmentInterval
			if watch.addSample(scenario.state); watch.checkSilence(scenario.isLinkCongested && elapsed == 0) != nil {
				break
			}
		}
		if elapsed != scenario.expected {
			t.Errorf("%s: the connection closed after %s, expected %s", name, elapsed, scenario.expected)
		}
	}
}

func TestProgressIsDisturbedByAQueueOrANewRetransmission(t *testing.T) {
	var watch deliveryWatch
	for index, step := range []struct {
		state    deliveryState
		expected progress
	}{
		{deliveryState{}, progressUndisturbed},
		{deliveryState{queueDelay: congestedQueueDelay}, progressDisturbed},
		{deliveryState{retransmissionCount: 1}, progressDisturbed},
		{deliveryState{retransmissionCount: 1}, progressUndisturbed},
		{deliveryState{retransmissionCount: 5, queueDelay: time.Second, silence: monitorInterval}, progressNone},
		{deliveryState{retransmissionCount: 7, isPending: true}, progressNone},
		{deliveryState{retransmissionCount: 9, isBackingOff: true}, progressNone},
	} {
		if actual := watch.addSample(step.state); actual != step.expected {
			t.Errorf("sample %d shows progress %d, expected %d", index, actual, step.expected)
		}
	}
}
