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
	// isConfirmed is false while origin rests only on heartbeats that differ from the local clock.
	isConfirmed bool
	// uncertainty is how much too early origin may be, because the reply that set it was slow.
	uncertainty time.Duration
	// isAwaitingReply is true from requestedAt until the reply. A reply does not name its request, so only one is outstanding.
	isAwaitingReply bool
	requestedAt     time.Duration
	// isRequestOutdated means that the local clock has stepped since requestedAt.
	isRequestOutdated bool
}

// clockEstimate is a peer's wall clock minus the local one. If isConfirmed, that is at most offset plus uncertainty.
type clockEstimate struct {
	offset, uncertainty time.Duration
	isConfirmed         bool
}

// computeProvenOffset returns the possible offset that is closest to 0.
func (e clockEstimate) computeProvenOffset() time.Duration {
	return max(e.offset, min(e.offset+e.uncertainty, 0))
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
	isReply := p.isAwaitingReply && heartbeat.kind == frameClockReply
	p.isAwaitingReply = p.isAwaitingReply && !isReply
	// A reply was written after its request, so its sample is too low by at most maxError.
	lag, maxError := expected.Sub(sample), max(0, now.Monotonic-p.requestedAt-rtt/2)
	switch {
	case isReply && p.isRequestOutdated:
		return p.startRequest(now)
	case !isReply && (lag > clockTolerance || (lag < -clockTolerance && !p.isConfirmed)):
		return p.startRequest(now)
	case !isReply:
		p.origin = sample
		p.uncertainty = max(0, p.uncertainty+min(lag, 0))
	case lag > clockTolerance && lag <= maxError+clockTolerance:
		p.origin = expected
		p.uncertainty = min(p.uncertainty, max(0, maxError-lag))
	default:
		p.origin = sample
		p.uncertainty = maxError
		needsRequest = lag > clockTolerance && maxError > rtt/2+clockTolerance
	}
	p.isConfirmed = true
	return needsRequest && p.startRequest(now)
}

// startRequest reports whether no request was outstanding. The caller holds the mutex.
func (p *peerClock) startRequest(now timing.Instant) bool {
	if p.isAwaitingReply {
		return false
	}
	p.isAwaitingReply = true
	p.isRequestOutdated = false
	p.requestedAt = now.Monotonic
	return true
}

// handleLocalStep returns the kind of heartbeat that announces the step.
func (p *peerClock) handleLocalStep(now timing.Instant) frameKind {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isStarted := p.startRequest(now)
	if isStarted {
		return frameClockRequest
	}
	p.isRequestOutdated = true
	return frameHeartbeat
}

func (p *peerClock) getEstimate(now timing.Instant) (clockEstimate, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	offset := min(max(p.origin.Sub(getClockOrigin(now)), -maxClockOffset), maxClockOffset)
	return clockEstimate{offset: offset, uncertainty: p.uncertainty, isConfirmed: p.isConfirmed}, p.hasSample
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
			conn.sendClockFrame(conn.peerClock.handleLocalStep(now))
		}
	}
	return now
}

// GetClockOffset returns peer's wall clock minus the local one, now. It returns false unless peer has sent a heartbeat
// on an open connection, as it does before its first frame. A late heartbeat makes the result too low, so it suits
// steps that must not come early.
func (t *Transport) GetClockOffset(peer chain.ValidatorID) (time.Duration, bool) {
	estimate, isKnown := t.getClockEstimate(peer)
	return estimate.offset, isKnown
}

// GetConfirmedClockOffset is GetClockOffset for steps that must not come late. The result is negative only by as much as
// no delay can explain.
func (t *Transport) GetConfirmedClockOffset(peer chain.ValidatorID) (time.Duration, bool) {
	estimate, _ := t.getClockEstimate(peer)
	return estimate.computeProvenOffset(), estimate.isConfirmed
}

func (t *Transport) getClockEstimate(peer chain.ValidatorID) (clockEstimate, bool) {
	now := t.readClock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return selectClockEstimate(now, t.connections[peer], func(*Conn) bool { return true })
}

const (
	// minSelectedClockCount is below the number of gossip peers that a node dials, except in a small network.
	minSelectedClockCount = 4
	// skewPrecisionFactor is how many times an offset must exceed its uncertainty to count as a skew.
	skewPrecisionFactor = 4
)

// ListClockOffsets returns the results of GetClockOffset for the mesh peers and the gossip peers that this node dialed.
// Any validator can open an inbound gossip link. Those count only if there are too few of the former, and never for a later
// time than more than faultLimit peers report.
func (t *Transport) ListClockOffsets(faultLimit int) []time.Duration {
	selected, inbound := t.listClockOffsets(func(estimate clockEstimate) (time.Duration, bool) { return estimate.offset, true })
	offsets := slices.Concat(selected, inbound)
	lowest, _, isKnown := timing.ComputeOffsetRange(offsets, faultLimit)
	if len(inbound) == 0 || !isKnown {
		return selected
	}
	for index, offset := range offsets {
		offsets[index] = min(offset, lowest)
	}
	return offsets
}

// SetUnsolicited keeps a mesh connection out of ListClockOffsets while this node does not expect its peer.
func (c *Conn) SetUnsolicited(isUnsolicited bool) { c.isUnsolicited.Store(isUnsolicited) }

// listClockOffsets returns inbound gossip peers only beside too few selected ones.
func (t *Transport) listClockOffsets(convert func(clockEstimate) (time.Duration, bool)) (selected, inbound []time.Duration) {
	now := t.readClock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isGossip := func(conn *Conn) bool { return conn.info.Kind == KindGossip }
	isSelected := func(conn *Conn) bool {
		return (conn.info.Kind == KindMesh && !conn.isUnsolicited.Load()) || (isGossip(conn) && conn.info.Outbound)
	}
	for _, connections := range t.connections {
		list := &selected
		estimate, isKnown := selectClockEstimate(now, connections, isSelected)
		if !isKnown {
			list = &inbound
			estimate, isKnown = selectClockEstimate(now, connections, isGossip)
		}
		if offset, isUsable := convert(estimate); isKnown && isUsable {
			*list = append(*list, offset)
		}
	}
	if len(selected) >= minSelectedClockCount {
		return selected, nil
	}
	return selected, inbound
}

// ClockSkew returns the local clock minus the median of the connected validators' clocks, or 0 without a sample. It
// omits a clock that differs until that is confirmed, because its heartbeat may only have been late.
func (t *Transport) ClockSkew() time.Duration {
	offsets := slices.Concat(t.listClockOffsets(func(estimate clockEstimate) (time.Duration, bool) {
		if estimate.offset < 0 && -estimate.offset < skewPrecisionFactor*estimate.uncertainty {
			return estimate.computeProvenOffset(), estimate.isConfirmed
		}
		return estimate.offset, estimate.isConfirmed
	}))
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return -offsets[(len(offsets)-1)/2]
}

// selectClockEstimate prefers the newest connection, because an older one may belong to a process that has ended.
func selectClockEstimate(now timing.Instant, connections []*Conn, isEligible func(*Conn) bool) (clockEstimate, bool) {
	for _, conn := range slices.Backward(connections) {
		if estimate, isKnown := conn.peerClock.getEstimate(now); isKnown && isEligible(conn) {
			return estimate, true
		}
	}
	return clockEstimate{}, false
}
