// Package mesh keeps one direct connection to each expected peer. Machine is the policy, a deterministic state machine
// without I/O; Service runs it on a transport.
//
// Invariants:
//   - A peer has at most one connection and at most one dial in progress.
//   - Both ends of crossed dials keep the same connection.
//   - Only the connections of expected peers are read. Others are held unread for at most HoldTimeout.
//   - Dials stay within the dial budget, whatever peers and address records do.
package mesh

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Connection identifies an authenticated connection.
type Connection struct {
	// ID is chosen by the caller and unique within a Machine.
	ID       uint64
	Peer     chain.ValidatorID
	Nonce    transport.ProcessNonce
	Outbound bool
}

// Output lists the effects of one event. The caller applies them in the order of the fields.
type Output struct {
	// CancelledDials must not be reported as failed. One that succeeds anyway is reported as usual.
	CancelledDials []chain.ValidatorID
	// Dials end in HandleConnection or HandleDialFailure.
	Dials []chain.ValidatorID
	// Closed connections need not be reported to HandleDisconnection.
	Closed []Connection
	// Activated connections now carry their peer's frames.
	Activated []Connection
	// Heartbeats are connections that may be half-open; a write reveals it.
	Heartbeats []Connection
	// WakeAt is when to call HandleTimer, or zero for never. It replaces the previous value.
	WakeAt time.Time
}

// Machine decides which peers to dial and which connections to keep. It is not safe for concurrent use. The times
// passed to it must come from a monotonic clock.
type Machine struct {
	self       chain.ValidatorID
	random     *rand.Rand
	dialBudget *rate.Limiter
	peersByID  map[chain.ValidatorID]*peerState
	peers      []*peerState // the same states, in a deterministic order
	// lastProgressAt is when a preferred dialer's connection was last activated on arrival.
	lastProgressAt time.Time
	output         Output
}

// NewMachine returns a Machine without peers that draws its jitter from random.
func NewMachine(self chain.ValidatorID, random *rand.Rand) *Machine {
	return &Machine{
		self:       self,
		random:     random,
		dialBudget: rate.NewLimiter(DialsPerSecond, DialBurst),
		peersByID:  map[chain.ValidatorID]*peerState{},
	}
}

// SetPeers replaces the set of expected peers. The own ID and duplicates are ignored.
func (m *Machine) SetPeers(now time.Time, peers []chain.ValidatorID) Output {
	isListed := make(map[chain.ValidatorID]bool, len(peers))
	for _, id := range peers {
		isListed[id] = true
		if id != m.self {
			m.expectPeer(now, id)
		}
	}
	for _, peer := range m.peers {
		if peer.isExpected && !isListed[peer.id] {
			peer.isExpected = false
			m.stopDialing(peer)
			m.closeConnection(peer)
		}
	}
	return m.finishEvent(now)
}

// HandleAddressChange resets the backoff of a disconnected peer. The next dial replaces one still in progress.
func (m *Machine) HandleAddressChange(now time.Time, id chain.ValidatorID) Output {
	if peer := m.peersByID[id]; peer != nil && peer.connection == nil {
		peer.scheduleFirstDial(now, m.random)
	}
	return m.finishEvent(now)
}

// HandleConnection takes a new inbound or outbound connection.
func (m *Machine) HandleConnection(now time.Time, connection Connection) Output {
	peer := m.peersByID[connection.Peer]
	if peer == nil && !connection.Outbound && m.countHeldConnections() < MaxHeldConnections {
		peer = m.addPeer(connection.Peer)
	}
	switch {
	case peer == nil:
		m.output.Closed = append(m.output.Closed, connection)
	case peer.connection != nil && !peer.isReplacedBy(connection):
		m.output.Closed = append(m.output.Closed, connection)
		// The peer may have dialed because it lost the current connection.
		m.output.Heartbeats = append(m.output.Heartbeats, *peer.connection)
	default:
		m.stopDialing(peer)
		m.closeConnection(peer)
		peer.connection, peer.connectedAt = &connection, now
		if peer.isExpected {
			m.output.Activated = append(m.output.Activated, connection)
			if connection.Outbound == peer.dialsFirst {
				m.lastProgressAt = now
			}
		}
	}
	return m.finishEvent(now)
}

// HandleDialFailure takes the failure of the dial in progress.
func (m *Machine) HandleDialFailure(now time.Time, id chain.ValidatorID) Output {
	if peer := m.peersByID[id]; peer != nil && peer.isDialing {
		peer.isDialing = false
		// Early retries are wasted: a peer that starts dials this node, and a new address resets the backoff.
		peer.backoff = MaxBackoff
		peer.scheduleRetry(now, m.random)
	}
	return m.finishEvent(now)
}

// HandleDisconnection takes the end of a connection.
func (m *Machine) HandleDisconnection(now time.Time, connection Connection) Output {
	if peer := m.peersByID[connection.Peer]; peer != nil && peer.connection != nil && *peer.connection == connection {
		peer.connection = nil
		if now.Sub(peer.connectedAt) < minStableDuration {
			peer.backoff = min(2*peer.backoff, MaxBackoff)
		} else {
			peer.backoff = MinBackoff
		}
		peer.scheduleRetry(now, m.random)
	}
	return m.finishEvent(now)
}

// HandleTimer starts the dials and ends the holds that are due. It may be called at any time.
func (m *Machine) HandleTimer(now time.Time) Output { return m.finishEvent(now) }

func (m *Machine) finishEvent(now time.Time) Output {
	m.peers = slices.DeleteFunc(m.peers, func(peer *peerState) bool {
		if deadline := peer.getDeadline(); !deadline.IsZero() && !deadline.After(now) {
			m.handleDeadline(now, peer)
		}
		if !peer.isExpected && peer.connection == nil {
			delete(m.peersByID, peer.id)
			return true
		}
		m.output.WakeAt = selectEarlier(m.output.WakeAt, peer.getDeadline())
		return false
	})
	output := m.output
	m.output = Output{}
	return output
}

func (m *Machine) handleDeadline(now time.Time, peer *peerState) {
	if !peer.isExpected {
		m.closeConnection(peer)
		return
	}
	if !peer.hasBudget {
		if peer.postponeDial(now, m.lastProgressAt.Add(progressWindow)) {
			return
		}
		if delay := m.dialBudget.ReserveN(now, 1).DelayFrom(now); delay > 0 {
			peer.hasBudget, peer.nextDialAt = true, now.Add(delay)
			return
		}
	}
	m.stopDialing(peer)
	peer.isDialing, peer.lastDialAt = true, now
	m.output.Dials = append(m.output.Dials, peer.id)
}

func (m *Machine) addPeer(id chain.ValidatorID) *peerState {
	peer := &peerState{id: id, dialsFirst: IsPreferredDialer(m.self, id), backoff: MinBackoff}
	m.peersByID[id] = peer
	m.peers = append(m.peers, peer)
	return peer
}

func (m *Machine) expectPeer(now time.Time, id chain.ValidatorID) {
	peer := m.peersByID[id]
	if peer == nil {
		peer = m.addPeer(id)
		peer.scheduleFirstDial(now, m.random)
	} else if !peer.isExpected {
		m.output.Activated = append(m.output.Activated, *peer.connection)
	}
	peer.isExpected = true
}

func (m *Machine) stopDialing(peer *peerState) {
	if peer.isDialing {
		m.output.CancelledDials = append(m.output.CancelledDials, peer.id)
	}
	peer.isDialing, peer.hasBudget, peer.nextDialAt = false, false, time.Time{}
}

func (m *Machine) closeConnection(peer *peerState) {
	if peer.connection != nil {
		m.output.Closed = append(m.output.Closed, *peer.connection)
		peer.connection = nil
	}
}

func (m *Machine) countHeldConnections() (count int) {
	for _, peer := range m.peers {
		if !peer.isExpected {
			count++
		}
	}
	return count
}
