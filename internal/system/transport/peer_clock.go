package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// peerClock estimates the wall clock at the other end of a connection. The estimate advances with the local monotonic
// clock, so a local step does not affect it.
//
// A heartbeat is a lower bound of the peer's clock: one that waited in a queue, or for a paused process, looks like a
// clock that stepped back. So the estimate moves forward at once, but back only after a confirmation: the reply to a
// request, whose round trip bounds the error.
type peerClock struct {
	mutex sync.Mutex
	// origin is the peer's wall clock at local monotonic time 0.
	origin    time.Time
	hasSample bool
	// isConfirmed is false while origin rests only on heartbeats that are behind the local clock.
	isConfirmed bool
	// isAwaitingReply is true from requestedAt until the confirmation.
	isAwaitingReply bool
	requestedAt     time.Duration
}

// addSample takes a heartbeat that arrived at now, and reports whether the caller must send a frameClockRequest.
func (p *peerClock) addSample(now timing.Instant, heartbeat frame, rtt time.Duration) (needsRequest bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample, expected := heartbeat.sentAt.Add(rtt/2-now.Monotonic), p.origin
	if !p.isConfirmed {
		expected = getClockOrigin(now)
		p.origin = sample
		p.hasSample = true
	}
	lag, replyDelay := expected.Sub(sample), now.Monotonic-p.requestedAt
	isReply := p.isAwaitingReply && heartbeat.kind == frameClockReply
	switch {
	case lag <= clockTolerance:
	case isReply && lag <= replyDelay-rtt:
		sample = expected
	case isReply:
		// The sample is too low by at most the excess round trip.
		needsRequest = replyDelay-rtt > clockTolerance
	case p.isAwaitingReply:
		return false
	default:
		p.isAwaitingReply = true
		p.requestedAt = now.Monotonic
		return true
	}
	p.origin = sample
	p.isConfirmed = true
	p.isAwaitingReply = needsRequest
	p.requestedAt = now.Monotonic
	return needsRequest
}

func (p *peerClock) getOffset(now timing.Instant, needsConfirmation bool) (time.Duration, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(max(p.origin.Sub(getClockOrigin(now)), -maxClockOffset), maxClockOffset), p.hasSample && (p.isConfirmed || !needsConfirmation)
}

// getClockOrigin returns the wall clock at monotonic time 0, which changes when the wall clock steps.
func getClockOrigin(now timing.Instant) time.Time { return now.Wall.Add(-now.Monotonic) }

func (c *Conn) handleHeartbeat(heartbeat frame) {
	switch heartbeat.kind {
	case frameClockRequest:
		c.sendClockFrame(frameClockReply)
	case frameSuspension:
		c.suspendedTicks.Store(suspensionTicks)
	}
	needsRequest := c.peerClock.addSample(c.transport.config.Clock.Now(), heartbeat, c.Info().RTT)
	if needsRequest {
		c.sendClockFrame(frameClockRequest)
	}
}

// readClock returns the current time. After a step it sends the new time to every peer, and asks for theirs, because
// a suspended machine's monotonic clock stops, which looks like a step.
func (t *Transport) readClock() timing.Instant {
	now := t.config.Clock.Now()
	origin, announced := getClockOrigin(now).UnixMicro(), t.announcedClockOrigin.Load()
	if !now.HasSteppedSince(timing.Instant{Wall: time.UnixMicro(announced)}, clockTolerance) {
		return now
	}
	isFirst := t.announcedClockOrigin.CompareAndSwap(announced, origin)
	if isFirst {
		for _, conn := range t.listConnections() {
			conn.sendClockFrame(frameClockRequest)
		}
	}
	return now
}

// GetClockOffset returns peer's wall clock minus the local one, now. It returns false unless peer has sent a heartbeat
// on an open connection, as it does before its first frame.
func (t *Transport) GetClockOffset(peer chain.ValidatorID) (time.Duration, bool) {
	now := t.readClock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return selectClockOffset(now, t.connections[peer], false)
}

// minSelectedClockCount is below the number of gossip peers that a node dials, except in a small network.
const minSelectedClockCount = 4

// ListClockOffsets returns the results of GetClockOffset in ascending order, for the mesh peers and the gossip peers that
// this node dialed. Any validator can open the other connections, so inbound gossip peers count only if there are
// too few of the former, and transient ones never.
func (t *Transport) ListClockOffsets() []time.Duration { return t.listClockOffsets(false) }

func (t *Transport) listClockOffsets(needsConfirmation bool) []time.Duration {
	now := t.readClock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isLasting := func(conn *Conn) bool { return conn.info.Kind != KindTransient }
	isSelected := func(conn *Conn) bool {
		return conn.info.Kind == KindMesh || (conn.info.Kind == KindGossip && conn.info.Outbound)
	}
	var offsets, inboundOffsets []time.Duration
	for _, connections := range t.connections {
		switch offset, isKnown := selectClockOffset(now, connections, needsConfirmation); {
		case !isKnown:
		case slices.ContainsFunc(connections, isSelected):
			offsets = append(offsets, offset)
		case slices.ContainsFunc(connections, isLasting):
			inboundOffsets = append(inboundOffsets, offset)
		}
	}
	if len(offsets) < minSelectedClockCount {
		offsets = append(offsets, inboundOffsets...)
	}
	slices.Sort(offsets)
	return offsets
}

// ClockSkew returns the local clock minus the median of the connected validators' clocks, or 0 without a sample. It
// omits a clock that looks behind until that is confirmed, because its heartbeat may only have been late.
func (t *Transport) ClockSkew() time.Duration {
	offsets := t.listClockOffsets(true)
	if len(offsets) == 0 {
		return 0
	}
	return -offsets[(len(offsets)-1)/2]
}

// selectClockOffset prefers the newest connection, because an older one may belong to a process that has ended.
func selectClockOffset(now timing.Instant, connections []*Conn, needsConfirmation bool) (time.Duration, bool) {
	for _, conn := range slices.Backward(connections) {
		if offset, ok := conn.peerClock.getOffset(now, needsConfirmation); ok {
			return offset, true
		}
	}
	return 0, false
}
