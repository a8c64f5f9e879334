package transport

import (
	"fmt"
	"syscall"
	"time"
)

// deliveryState is the kernel's view of the bytes that a socket has sent.
type deliveryState struct {
	// isPending is true while any byte is unsent or unacknowledged.
	isPending bool
	// isAwaitingReply is true while the peer's kernel owes an acknowledgement. A closed receive window owes none.
	isAwaitingReply bool
	// isBackingOff is true from a retransmission timeout until the next acknowledgement.
	isBackingOff bool
	// silence is the time since the peer's last segment.
	silence time.Duration
	// queueDelay is the smoothed round trip minus the shortest one. It keeps its value during a silence.
	queueDelay          time.Duration
	retransmissionCount uint32
}

func (s deliveryState) isWindowClosed() bool { return s.isPending && !s.isAwaitingReply }
func (s deliveryState) isQueued() bool       { return s.queueDelay >= congestedQueueDelay }

// deliveryWatch belongs to the goroutine of monitorConnections.
type deliveryWatch struct {
	last deliveryState
	// awaitingTicks counts the consecutive ticks at which last.isAwaitingReply was true.
	awaitingTicks int32
	// hasMetCongestion is true if the path was congested at any of these ticks. TCP's backoff outlasts its cause.
	hasMetCongestion bool
}

// progress says how a connection fared in one tick.
type progress uint8

const (
	progressNone progress = iota
	progressUndisturbed
	// progressDisturbed means that the peer answered, but behind a queue or after a retransmission.
	progressDisturbed
	progressKindCount
)

func (w *deliveryWatch) addSample(state deliveryState) progress {
	hasRetransmitted := state.retransmissionCount != w.last.retransmissionCount
	w.last = state
	w.awaitingTicks++
	if !state.isAwaitingReply {
		w.awaitingTicks = 0
		w.hasMetCongestion = false
	}
	switch {
	case state.isWindowClosed() || state.isBackingOff || state.silence >= monitorInterval:
		return progressNone
	case state.isQueued() || hasRetransmitted:
		return progressDisturbed
	}
	return progressUndisturbed
}

// checkSilence returns an error once the peer has owed a reply, and has sent nothing, for the timeout.
//
// A full queue drops retransmissions too, and TCP doubles their interval each time. So on a congested path a live peer
// is often silent for AcknowledgementTimeout, and closing its connection would only add a handshake and a sync to the load.
func (w *deliveryWatch) checkSilence(isLinkCongested bool) error {
	timeout := AcknowledgementTimeout
	if w.awaitingTicks > 0 && (isLinkCongested || w.last.isQueued()) {
		w.hasMetCongestion = true
	}
	if w.hasMetCongestion {
		timeout = ReceiveTimeout
	}
	if awaited := time.Duration(w.awaitingTicks-1) * monitorInterval; min(awaited, w.last.silence) < timeout {
		return nil
	}
	return fmt.Errorf("no acknowledgement for %s: %w", timeout, syscall.ETIMEDOUT)
}

// closeSilentConnections is called once per monitor tick. It samples only the connections that have sent something.
func (t *Transport) closeSilentConnections(connections []*Conn) {
	var counts [progressKindCount]int
	for _, conn := range connections {
		if hasWritten := conn.socket.hasWritten.Swap(false); hasWritten || conn.delivery.last.isPending {
			counts[conn.delivery.addSample(conn.socket.readDeliveryState())]++
		}
	}
	// This node's own link disturbs all connections. A partition silences some, and leaves the others undisturbed.
	isLinkCongested := counts[progressDisturbed] > counts[progressUndisturbed]
	for _, conn := range connections {
		if err := conn.delivery.checkSilence(isLinkCongested); err != nil {
			conn.closeWithCause(err)
		}
	}
}
