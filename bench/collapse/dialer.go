package main

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64 / 2)

// dialer follows the release's dial scheduler, without its rules for partitions and address changes.
type dialer struct {
	*node
	// states is in a random order, and peers points to them by peer.
	states    []dialState
	peers     []*dialState
	isScanDue bool

	tokenCount                   float64
	tokensUpdatedAt              time.Duration
	nextProbeAt, lastRedialAllAt time.Duration
	// dialTime is the median of recentDialTimes.
	dialTime        time.Duration
	recentDialTimes []time.Duration
}

type dialState struct {
	peer int
	dial *handshake
	// A dial with a trigger is due whatever the backoff is.
	triggerAt, retryAt, backoff time.Duration
	lastDialAt, connectedAt     time.Duration
	// isLost holds from a failed dial until the next connection.
	isLost bool
}

// isUnstable reports whether the peer answers dials, but its last connection ended early.
func (s *dialState) isUnstable() bool { return !s.isLost && s.backoff > minBackoff }

// handshakeStep is what the recipient of a handshake's packet does. Each waits in its run queue.
type handshakeStep uint8

const (
	sendHello handshakeStep = iota
	answerHello
	finishAtDialer
	finishAtListener
	reportRefusal
)

type handshake struct {
	dialer, listener int
	step             handshakeStep
	isRetry          bool
}

func newDialer(n *node) *dialer {
	d := &dialer{node: n, peers: make([]*dialState, len(n.links)), tokenCount: dialBurst, dialTime: initialDialTime}
	d.states = make([]dialState, len(n.links)-1)
	for index, peer := range slices.DeleteFunc(n.random.Perm(len(n.links)), func(peer int) bool { return peer == n.index }) {
		d.peers[peer] = &d.states[index]
		d.states[index] = dialState{peer: peer, triggerAt: n.startAt, retryAt: never, backoff: minBackoff, lastDialAt: -time.Hour}
	}
	return d
}

func (d *dialer) isPreferredDialer(peer int) bool { return (d.index < peer) == ((d.index+peer)%2 == 0) }

func (d *dialer) startDials() {
	if !d.isScanDue || d.linkCount == len(d.states) {
		return
	}
	d.isScanDue = false
	d.tokenCount = min(dialBurst, d.tokenCount+dialsPerSecond*(d.now-d.tokensUpdatedAt).Seconds())
	d.tokensUpdatedAt = d.now
	due, slotCount := d.listDuePeers()
	slices.SortStableFunc(due, func(a, b int) int { return cmp.Compare(d.peers[a].lastDialAt, d.peers[b].lastDialAt) })
	for _, peer := range due[:min(len(due), slotCount, int(d.tokenCount))] {
		state := d.peers[peer]
		state.dial = &handshake{dialer: d.index, listener: peer, isRetry: state.triggerAt > d.now}
		state.lastDialAt, state.triggerAt, state.retryAt = d.now, never, never
		if d.now+getDelay(d.index, peer) < d.nodes[peer].startAt {
			state.dial.step = reportRefusal
		}
		d.tokenCount--
		d.dialCount++
		// TCP's handshake takes a round trip, and ends at the dialer.
		d.transmit(d.nodes[peer], d.index, 2, packet{handshake: state.dial})
	}
}

// listDuePeers also returns the number of free dial slots.
func (d *dialer) listDuePeers() (due []int, slotCount int) {
	lostCount, unconnectedPreferredCount := 0, 0
	slotCount = maxConcurrentDials
	for index := range d.states {
		state := &d.states[index]
		if d.isConnected(state.peer) {
			continue
		}
		if state.isLost {
			lostCount++
		}
		if d.isPreferredDialer(state.peer) {
			unconnectedPreferredCount++
		}
		if state.dial != nil && d.now < state.lastDialAt+minDialSlotTime+4*d.dialTime {
			slotCount--
		}
	}
	if slotCount <= 0 {
		return nil, 0
	}
	failedShare := min(1, 2*float64(unconnectedPreferredCount)/float64(len(d.states)))
	delay := minFallbackDelay + 2*d.dialTime + time.Duration(failedShare*failedShare*float64(fallbackDelay))
	probed := -1
	for index := range d.states {
		state, peer := &d.states[index], d.states[index].peer
		if state.dial != nil || d.isConnected(peer) {
			continue
		}
		dialAt := state.triggerAt
		if lostCount <= maxRetriedPeers || !state.isLost {
			dialAt = min(dialAt, state.retryAt)
		} else if probed < 0 || state.lastDialAt < d.peers[probed].lastDialAt {
			probed = peer
		}
		if !d.isPreferredDialer(peer) {
			dialAt += delay
		}
		if dialAt <= d.now {
			due = append(due, peer)
		}
	}
	if probed >= 0 && d.now >= max(d.nextProbeAt, d.peers[probed].lastDialAt+probeInterval) && !slices.Contains(due, probed) {
		d.nextProbeAt = d.now + min(probeInterval, maxProbeCycle/time.Duration(lostCount))
		due = append(due, probed)
	}
	return due, slotCount
}

func (d *dialer) receiveHandshake(dial *handshake) {
	d.queueTask(func() {
		if d.nodes[dial.dialer].dialer.peers[dial.listener].dial == dial {
			d.continueHandshake(dial)
		}
	})
}

func (d *dialer) continueHandshake(dial *handshake) {
	peer := dial.dialer + dial.listener - d.index
	d.useCPU(handshakeTime / 2)
	switch dial.step {
	case reportRefusal:
		state := d.peers[peer]
		state.dial = nil
		state.isLost = true
		d.scheduleRetry(state, min(backoffFactor*state.backoff, maxBackoff))
	case finishAtListener:
		for _, end := range []*node{d.node, d.nodes[peer]} {
			other := dial.dialer + dial.listener - end.index
			end.dialer.handleConnection(other, dial)
			end.setConnection(other, true)
		}
	default:
		dial.step++
		if dial.step == finishAtDialer && d.balances[peer] < 0 {
			// A listener refuses a peer with a deficit.
			dial.step = reportRefusal
		}
		d.transmit(d.node, peer, 1, packet{handshake: dial})
	}
}

func (d *dialer) scheduleRetry(state *dialState, backoff time.Duration) {
	state.backoff = backoff
	state.retryAt = d.now + backoff - d.drawDuration(backoff/2)
	d.isScanDue = true
}

func (d *dialer) handleConnection(peer int, dial *handshake) {
	state := d.peers[peer]
	isOwnDial := dial.dialer == d.index
	if isOwnDial && !dial.isRetry {
		d.recentDialTimes = append(d.recentDialTimes[max(0, len(d.recentDialTimes)+1-dialSampleCount):], min(d.now-state.lastDialAt, maxDialTime))
		d.dialTime = slices.Sorted(slices.Values(d.recentDialTimes))[(len(d.recentDialTimes)-1)/2]
	}
	hasReturned := isOwnDial && dial.isRetry || !isOwnDial && state.isLost
	if hasReturned && state.connectedAt > 0 && d.lastRedialAllAt <= d.now {
		d.redialAll()
	}
	if state.isLost {
		state.backoff = minBackoff
	}
	*state = dialState{peer: peer, triggerAt: never, retryAt: never, backoff: state.backoff, lastDialAt: state.lastDialAt, connectedAt: d.now}
	d.isScanDue = true
}

// redialAll follows the return of a known process, because a partition may have healed.
func (d *dialer) redialAll() {
	d.lastRedialAllAt = max(d.now, d.lastRedialAllAt+probeInterval)
	for index := range d.states {
		if state := &d.states[index]; !d.isConnected(state.peer) && !state.isUnstable() {
			state.triggerAt = min(state.triggerAt, d.lastRedialAllAt)
		}
	}
}

func (d *dialer) handleDisconnection(peer int) {
	state, backoff := d.peers[peer], minBackoff
	if d.now-state.connectedAt < minStableDuration {
		backoff = min(backoffFactor*state.backoff, backoffPerLostPeer)
	}
	d.scheduleRetry(state, backoff)
}
