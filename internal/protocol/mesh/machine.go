// Package mesh keeps one direct connection to each expected peer, and to each validator with a lease. Machine is the
// policy, a deterministic state machine without I/O; package meshservice runs it on a transport.
//
// Invariants:
//   - A peer has at most one connection and at most one dial in progress.
//   - Both ends of crossed dials keep the same connection.
//   - A connection is read only if this node needs the peer, the connection is transient or a former peer has opened it.
//     Others are held unread for at most HoldTimeout.
//   - Dials stay within the dial budget, whatever peers and address records do.
package mesh

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Nonce identifies one process of a validator.
type Nonce [16]byte

// Connection identifies an authenticated connection.
type Connection struct {
	// ID is chosen by the caller and unique within a Machine.
	ID       uint64
	Peer     chain.ValidatorID
	Nonce    Nonce
	Outbound bool
	// IsTransient is true if the dialer has a lease on the other end, and does not expect it.
	IsTransient bool
}

// Output lists the effects of one event. The caller applies them in the order of the fields.
type Output struct {
	// CancelledDials must not be reported as failed. One that succeeds anyway is reported as usual.
	CancelledDials []chain.ValidatorID
	// Closed connections need not be reported to HandleDisconnection.
	Closed []Connection
	// Dials end in HandleConnection, HandleMissingAddress or HandleDialFailure. They are transient unless Machine.IsExpected.
	Dials []chain.ValidatorID
	// Activated connections now carry their peer's frames.
	Activated []Connection
	// Heartbeats are connections that may be half-open; a write reveals it.
	Heartbeats []Connection
	// WakeAt is when to call HandleTimer. It replaces the previous value.
	WakeAt timing.Deadline
}

// Machine decides which peers to dial and which connections to keep. It is not safe for concurrent use. The times
// passed to it are readings of [timing.Instant.Monotonic].
type Machine struct {
	self      chain.ValidatorID
	random    *rand.Rand
	scheduler dialScheduler
	peersByID map[chain.ValidatorID]*peerState
	peers     []*peerState // the same states, in a deterministic order
	isFormer  map[chain.ValidatorID]bool
	// output collects the effects of the current event, and keeps WakeAt between events.
	output Output
	// deferredEventCount is the number of events since the last scan of peers.
	deferredEventCount int
}

// NewMachine returns a Machine without peers that draws its jitter from random.
func NewMachine(self chain.ValidatorID, random *rand.Rand) *Machine {
	return &Machine{
		self:      self,
		random:    random,
		scheduler: dialScheduler{budget: rate.NewLimiter(DialsPerSecond, DialBurst), dialTime: initialDialTime, lastHealAt: distantPast},
		peersByID: map[chain.ValidatorID]*peerState{},
	}
}

// IsExpected reports whether the last call of SetPeers listed id.
func (m *Machine) IsExpected(id chain.ValidatorID) bool {
	peer := m.peersByID[id]
	return peer != nil && peer.isExpected
}

// SetPeers replaces the set of expected peers. The own ID and duplicates are ignored.
func (m *Machine) SetPeers(now time.Duration, ids []chain.ValidatorID) Output {
	isListed := make(map[chain.ValidatorID]bool, len(ids))
	for _, id := range ids {
		isListed[id] = true
		if id != m.self {
			m.requirePeer(now, id).isExpected = true
		}
	}
	m.scheduler.resizeBudget(now, len(isListed))
	for _, peer := range m.peers {
		if peer.isExpected && !isListed[peer.id] {
			peer.isExpected = false
			if !peer.isNeeded() {
				m.stopDialing(peer)
				m.closeConnection(peer)
			}
		}
	}
	return m.finishEvent(now)
}

// SetGossipConnected tells whether the node has a gossip link, and so is not cut off even without a mesh connection.
func (m *Machine) SetGossipConnected(hasLink bool) { m.scheduler.hasGossipLink = hasLink }

// SetFormerPeers replaces the fellow members of retired epochs. One of them may not know yet that its epoch has retired,
// and then asks for its share or for rounds on a mesh connection. So that is served like a transient one.
func (m *Machine) SetFormerPeers(now time.Duration, ids []chain.ValidatorID) Output {
	m.isFormer = make(map[chain.ValidatorID]bool, len(ids))
	for _, id := range ids {
		m.isFormer[id] = true
	}
	for _, peer := range m.peers {
		if peer.isRequester() && !peer.isNeeded() && !m.isRequest(*peer.connection) {
			m.closeConnection(peer)
		}
	}
	return m.finishEvent(now)
}

// isRequest reports whether connection is read even if this node does not need the peer.
func (m *Machine) isRequest(connection Connection) bool {
	return !connection.Outbound && (connection.IsTransient || m.isFormer[connection.Peer])
}

// RequestConnections keeps connections to further validators for LeaseDuration from now.
func (m *Machine) RequestConnections(now time.Duration, ids []chain.ValidatorID) Output {
	return m.LeaseConnections(now, ids, LeaseDuration)
}

// LeaseConnections is RequestConnections for another duration. It shortens no lease.
func (m *Machine) LeaseConnections(now time.Duration, ids []chain.ValidatorID, duration time.Duration) Output {
	for _, id := range ids {
		if id == m.self {
			continue
		}
		if peer := m.requirePeer(now, id); !peer.leasedUntil.IsArmed() || peer.leasedUntil.IsDue(now+duration) {
			peer.leasedUntil = timing.NewDeadline(now + duration)
		}
	}
	return m.finishEvent(now)
}

// RedialPeers dials those of ids that are needed and have no connection, regardless of their backoff.
func (m *Machine) RedialPeers(now time.Duration, ids []chain.ValidatorID) Output {
	for _, id := range ids {
		if peer := m.peersByID[id]; peer != nil && peer.connection == nil {
			peer.addDirectTrigger(now)
		}
	}
	return m.finishEvent(now)
}

// HandleAddressChange takes a validator's new address record. A dial to its old address is replaced. A connection may
// have broken with the old address, so it gets a heartbeat; for the own ID all connections do.
func (m *Machine) HandleAddressChange(now time.Duration, id chain.ValidatorID) Output {
	peer := m.peersByID[id]
	switch {
	case id == m.self:
		for _, peer := range m.peers {
			m.checkConnection(now, peer)
		}
	case peer == nil:
	case peer.connection != nil:
		m.checkConnection(now, peer)
	default:
		peer.hasNewAddress = true
		peer.addDirectTrigger(now)
	}
	return m.finishEvent(now)
}

// HandleConnection takes a new inbound or outbound connection.
func (m *Machine) HandleConnection(now time.Duration, connection Connection) Output {
	peer := m.peersByID[connection.Peer]
	if peer == nil {
		peer = m.addPeer(connection.Peer)
	}
	switch {
	case peer.connection != nil && !peer.isReplacedBy(connection):
		m.output.Closed = append(m.output.Closed, connection)
		// The peer may have dialed because it lost the current connection.
		m.output.Heartbeats = append(m.output.Heartbeats, *peer.connection)
	case !peer.isNeeded() && !m.mayKeepUnneeded(connection):
		m.output.Closed = append(m.output.Closed, connection)
	default:
		if !peer.isNeeded() && m.isRequest(connection) {
			m.evictOldestRequester(connection)
		}
		m.recordTrigger(now, peer, connection)
		m.stopDialing(peer)
		m.closeConnection(peer)
		peer.connection = &connection
		peer.connectedAt = now
		peer.lastNonce = connection.Nonce
		peer.hasRequested = m.isRequest(connection)
		if peer.isNeeded() || peer.hasRequested {
			m.activateConnection(peer)
		}
	}
	if peer.isExpected && !connection.IsTransient {
		return m.deferScan(now)
	}
	return m.finishEvent(now)
}

// HandleMissingAddress ends the dial in progress to a peer without an address. That dial has sent nothing, so it returns its
// token: a node with an empty address table needs the whole budget once the records arrive.
func (m *Machine) HandleMissingAddress(now time.Duration, id chain.ValidatorID) Output {
	if peer := m.peersByID[id]; peer != nil && peer.isDialing {
		m.scheduler.refundToken(now)
	}
	return m.HandleDialFailure(now, id, false)
}

// HandleDialFailure takes the failure of the dial in progress. isUnreachable is false if the peer's host refused the
// connection, which does not suggest a partition.
func (m *Machine) HandleDialFailure(now time.Duration, id chain.ValidatorID, isUnreachable bool) Output {
	if peer := m.peersByID[id]; peer != nil && peer.isDialing {
		peer.isDialing = false
		peer.isLost = true
		peer.isUnreachable = isUnreachable
		limit := MaxBackoff
		if peer.isExpected {
			limit = min(limit, time.Duration(countPeers(m.peers).lost)*BackoffPerLostPeer)
		}
		peer.scheduleRetry(now, timing.ComputeBackoff(peer.backoff, limit, doublingsPerFailure), m.random)
	}
	return m.finishEvent(now)
}

// HandleDisconnection takes the end of a connection.
func (m *Machine) HandleDisconnection(now time.Duration, connection Connection) Output {
	if peer := m.peersByID[connection.Peer]; peer != nil && peer.connection != nil && *peer.connection == connection {
		peer.connection = nil
		peer.isActive = false
		backoff := MinBackoff
		if now-peer.connectedAt < minStableDuration {
			backoff = timing.ComputeBackoff(peer.backoff, BackoffPerLostPeer, doublingsPerFailure)
		}
		peer.scheduleRetry(now, backoff, m.random)
	}
	return m.finishEvent(now)
}

// HandleTimer starts the dials, and ends the leases and holds, that are due. It may be called at any time.
func (m *Machine) HandleTimer(now time.Duration) Output { return m.finishEvent(now) }

// deferScan lets the connections of a large committee share the scans of finishEvent, whose total cost would be quadratic.
func (m *Machine) deferScan(now time.Duration) Output {
	m.deferredEventCount++
	if m.deferredEventCount*scannedPeersPerEvent >= len(m.peers) || m.output.WakeAt.IsDue(now) {
		return m.finishEvent(now)
	}
	m.output.WakeAt.ArmBy(now + maxScanDelay)
	return m.takeOutput()
}

func (m *Machine) takeOutput() Output {
	output := m.output
	m.output = Output{WakeAt: output.WakeAt}
	return output
}

func (m *Machine) finishEvent(now time.Duration) Output {
	m.deferredEventCount = 0
	var expiry timing.Deadline
	m.peers = slices.DeleteFunc(m.peers, func(peer *peerState) bool {
		m.expirePeer(now, peer)
		// Any process reads a transient connection, also one in standby, which would keep the active one from being dialed.
		if peer.isExpected && peer.connection != nil && peer.connection.IsTransient && peer.connection.Outbound {
			m.closeConnection(peer)
			peer.triggerAt.ArmBy(now)
		}
		if !peer.isNeeded() && peer.connection == nil {
			delete(m.peersByID, peer.id)
			return true
		}
		expiry.Merge(peer.getExpiry())
		return false
	})
	due, wakeAt := m.scheduler.selectDials(now, m.peers)
	for _, peer := range due {
		m.cancelDial(peer)
		peer.isDialing = true
		peer.isRetrying = !peer.triggerAt.IsDue(now)
		peer.lastDialAt = now
		peer.hasNewAddress = false
		peer.triggerAt.Stop()
		peer.retryAt.Stop()
		m.output.Dials = append(m.output.Dials, peer.id)
	}
	m.output.WakeAt = wakeAt
	m.output.WakeAt.Merge(expiry)
	return m.takeOutput()
}

func (m *Machine) expirePeer(now time.Duration, peer *peerState) {
	if !peer.getExpiry().IsDue(now) {
		return
	}
	peer.leasedUntil.Stop()
	if peer.isExpected {
		return
	}
	m.stopDialing(peer)
	if !peer.isRequester() || peer.getExpiry().IsDue(now) {
		m.closeConnection(peer)
	}
}

// recordTrigger updates the dial schedule for a connection that peer is about to get. A retry that succeeds, or a lost
// peer that dials again, shows that a path has healed, so the other lost peers are dialed. A new process on a host that
// was reachable shows only that it has started.
func (m *Machine) recordTrigger(now time.Duration, peer *peerState, connection Connection) {
	isOwnDial := connection.Outbound && peer.isDialing
	// A retry's duration can include the rest of an outage.
	if isOwnDial && !peer.isRetrying {
		m.scheduler.recordDialTime(now, now-peer.lastDialAt)
	}
	hasReturned := isOwnDial && peer.isRetrying || !connection.Outbound && peer.isLost
	hasHealed := hasReturned && (peer.isUnreachable || connection.Nonce == peer.lastNonce)
	if peer.isLost {
		peer.backoff = MinBackoff
	}
	if hasHealed && now >= peer.nextHealAt {
		m.redialLostPeers(now, peer)
	}
}

// redialLostPeers dials all peers without a connection, at most once per ProbeInterval. Each peer's return causes that at
// most once per ProbeInterval and known peer, so those that fake heals cannot delay the response to another's return.
func (m *Machine) redialLostPeers(now time.Duration, returned *peerState) {
	if isScheduled := m.scheduler.lastHealAt > now; !isScheduled {
		m.scheduler.lastHealAt = max(now, m.scheduler.lastHealAt+ProbeInterval)
		returned.nextHealAt = now + time.Duration(len(m.peers))*ProbeInterval
	}
	for _, peer := range m.peers {
		if peer.isNeeded() && peer.connection == nil && !peer.isUnstable() {
			peer.triggerAt.ArmBy(m.scheduler.lastHealAt)
		}
	}
}

// mayKeepUnneeded reports whether a connection of a validator that this node does not need stays open.
func (m *Machine) mayKeepUnneeded(connection Connection) bool {
	return !connection.Outbound && (m.isRequest(connection) || len(m.listCompetingPeers(connection)) < MaxHeldConnections)
}

// evictOldestRequester frees a slot for a transient connection if all are taken.
func (m *Machine) evictOldestRequester(connection Connection) {
	if others := m.listCompetingPeers(connection); len(others) >= MaxTransientConnections {
		m.closeConnection(slices.MinFunc(others, func(a, b *peerState) int { return cmp.Compare(a.connectedAt, b.connectedAt) }))
	}
}

// listCompetingPeers returns the other unneeded peers that count against the same limit as connection.
func (m *Machine) listCompetingPeers(connection Connection) (others []*peerState) {
	for _, peer := range m.peers {
		if !peer.isNeeded() && peer.id != connection.Peer && peer.isRequester() == m.isRequest(connection) {
			others = append(others, peer)
		}
	}
	return others
}

// addPeer inserts the state at a random index, so that the members do not all dial the same peer first.
func (m *Machine) addPeer(id chain.ValidatorID) *peerState {
	peer := &peerState{id: id, dialsFirst: IsPreferredDialer(m.self, id), backoff: MinBackoff, lastDialAt: distantPast}
	m.peersByID[id] = peer
	m.peers = slices.Insert(m.peers, m.random.IntN(len(m.peers)+1), peer)
	return peer
}

// requirePeer returns the state of a validator that the caller then marks as expected or leased.
func (m *Machine) requirePeer(now time.Duration, id chain.ValidatorID) *peerState {
	peer := m.peersByID[id]
	if peer == nil {
		peer = m.addPeer(id)
		peer.triggerAt.ArmBy(now)
	} else if peer.connection != nil && !peer.isActive {
		m.activateConnection(peer)
	}
	return peer
}

func (m *Machine) activateConnection(peer *peerState) {
	peer.isActive = true
	m.output.Activated = append(m.output.Activated, *peer.connection)
}

func (m *Machine) checkConnection(now time.Duration, peer *peerState) {
	if peer.isActive && peer.nextDirectTriggerAt <= now {
		peer.nextDirectTriggerAt = now + MinRedialInterval
		m.output.Heartbeats = append(m.output.Heartbeats, *peer.connection)
	}
}

func (m *Machine) cancelDial(peer *peerState) {
	if peer.isDialing {
		peer.isDialing = false
		m.output.CancelledDials = append(m.output.CancelledDials, peer.id)
	}
}

func (m *Machine) stopDialing(peer *peerState) {
	m.cancelDial(peer)
	peer.isLost = false
	peer.isUnreachable = false
	peer.triggerAt.Stop()
	peer.retryAt.Stop()
}

func (m *Machine) closeConnection(peer *peerState) {
	if peer.connection == nil {
		return
	}
	m.output.Closed = append(m.output.Closed, *peer.connection)
	// One event can both activate and close a connection.
	m.output.Activated = slices.DeleteFunc(m.output.Activated, func(activated Connection) bool { return activated == *peer.connection })
	peer.connection = nil
	peer.isActive = false
}
