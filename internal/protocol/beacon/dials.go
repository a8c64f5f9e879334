package beacon

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// dialState holds the short-lived connections that one epoch needs.
type dialState struct {
	peers map[chain.ValidatorID]*dialedPeer
	dueAt time.Duration
	// hasHealed means that a peer was reached after its first dial had failed.
	hasHealed bool
}

type dialedPeer struct {
	// since is the time of the request, or of the connection if isReached.
	since     time.Duration
	isReached bool
}

// addPeers asks for connections to the peers of routes.
func (s *dialState) addPeers(now time.Duration, routes []Route) {
	if s.peers == nil {
		s.peers = map[chain.ValidatorID]*dialedPeer{}
	}
	for _, route := range routes {
		s.peers[route.Peer] = &dialedPeer{since: now}
		s.dueAt = now
	}
}

func (s *dialState) handleConnected(now time.Duration, id chain.ValidatorID) {
	if peer := s.peers[id]; peer != nil && !peer.isReached {
		s.hasHealed = s.hasHealed || now > peer.since+dialInterval
		*peer = dialedPeer{since: now, isReached: true}
	}
}

// dialer renews the leases of short-lived connections, so each ends within LeaseDuration of its purpose. It owns each
// dialState.
type dialer struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
}

// advanceDials keeps dialing the members that it has not reached for as long as a round is missing. A retired epoch
// has no mesh, so nothing else would notice a heal before the next attempt. The rate of those dials is constant.
func (d *dialer) advanceDials(e *epochState) {
	state := &e.dials
	if len(state.peers) == 0 || e.IsStandby || e.countMissingRounds() == 0 {
		*state = dialState{}
		return
	}
	if d.now.Monotonic >= state.dueAt {
		d.renewLeases(e)
		state.dueAt = d.now.Monotonic + dialInterval
	}
	d.outbox.WakeAt.ArmBy(state.dueAt)
}

func (d *dialer) renewLeases(e *epochState) {
	state := &e.dials
	var failed []Route
	for _, id := range slices.SortedFunc(maps.Keys(state.peers), chain.ValidatorID.Compare) {
		peer := state.peers[id]
		age := d.now.Monotonic - peer.since
		isAwaited := !peer.isReached && e.isMember() && (len(e.current) > 0 || e.lacksRounds())
		if age >= connectionDuration && !isAwaited {
			delete(state.peers, id)
			continue
		}
		d.outbox.Dials = append(d.outbox.Dials, id)
		if isAwaited && age >= dialInterval {
			failed = append(failed, Route{Peer: id})
		}
	}
	count := redialCount
	if state.hasHealed {
		count = len(failed)
	}
	state.hasHealed = false
	for _, route := range d.peers.drawMembers(e, failed, count) {
		d.outbox.Redials = append(d.outbox.Redials, route.Peer)
	}
}
