// Package beacon is the state machine that produces each epoch's rounds and spreads them to all validators.
//
// At a round's time each member sends its partial signature to the round's collectors, a few members that change with
// every round. A collector aggregates the group signature and sends it to all members, and every node forwards a new round
// on gossip's push tree. Rounds have fixed times, so a node needs no announcement to know that it lacks one: it requests
// the round, and the peer replies when it has it. A member that lacks the round too replies with its partial signature,
// which produces the rounds that no collector did.
//
// Invariants:
//   - A partial signature leaves only for a round of an uncancelled epoch that is before the epoch's end, and due on this
//     node's clock and on the median of its peers' clocks.
//   - A round is output once, after it has passed verification under the group key and is due on this node's clock.
//   - Each peer occupies bounded memory, and causes at most one failed verification per epoch.
package beacon

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// Route identifies the mesh connection or one gossip link to a peer.
type Route struct {
	Peer   chain.ValidatorID
	IsMesh bool
	LinkID gossip.LinkID
}

// Link is a gossip link that carries rounds.
type Link struct {
	ID                 gossip.LinkID
	Peer               chain.ValidatorID
	IsOutbound, IsTree bool
}

// GetRoute returns the route of the link.
func (l Link) GetRoute() Route { return Route{Peer: l.Peer, LinkID: l.ID} }

// Config holds the inputs of a Machine. Its functions must not block.
type Config struct {
	Self      chain.ValidatorID
	Rand      *rand.Rand
	ListLinks func() []Link
	// GetClockOffset returns a connected peer's wall clock minus this node's.
	GetClockOffset func(chain.ValidatorID) (time.Duration, bool)
}

// Round is a verified group signature.
type Round struct {
	Key
	DueAt     time.Time
	Signature Signature
}

// Envelope is a message and its recipients.
type Envelope struct {
	Routes  []Route
	Message Message
}

// Charge is CPU time to subtract from a peer's budget.
type Charge struct {
	Peer chain.ValidatorID
	Cost time.Duration
}

// Violation names the sender of an invalid signature for a round.
type Violation struct {
	Key
	Peer chain.ValidatorID
}

// Output lists the effects of one event. Nothing waits for a sync, because a round has only one valid value.
type Output struct {
	// Rounds are new. The caller stores and serves them.
	Rounds   []Round
	Messages []Envelope
	// StoredReplies lack their signature, which the caller reads from its storage.
	StoredReplies []Envelope
	// Dials are members of an epoch without a mesh, to which short-lived connections are needed.
	Dials      []chain.ValidatorID
	Charges    []Charge
	Violations []Violation
	// WakeAt is the monotonic time of the next call of HandleTimer.
	WakeAt time.Duration
}

// Counters count events since the start of the process.
type Counters struct {
	// Aggregated and Received count new rounds by their source. Requests counts sent frames.
	Aggregated, Received, Signed, InvalidSignatures, Requests uint64
	// LastRoundDelay is how long after its due time the last current round arrived.
	LastRoundDelay time.Duration
}

// Machine is the beacon state of one node. It is not safe for concurrent use.
type Machine struct {
	config Config
	// epochs ascend by start time.
	epochs []*epochState
	// meshPeers tells for each mesh connection whether the peer can be a collector.
	meshPeers map[chain.ValidatorID]bool
	// slotCounts holds the number of past rounds in which each peer is a waiter or has a candidate.
	slotCounts map[chain.ValidatorID]int
	// jobQueue holds the pending rounds that may have a job, current rounds first.
	jobQueue            []*pendingRound
	fetches             []*clientFetch
	backfillAt, sweepAt time.Duration
	counters            Counters

	now    timing.Instant
	output Output
}

// NewMachine returns a Machine without epochs.
func NewMachine(config Config) *Machine {
	return &Machine{config: config, meshPeers: map[chain.ValidatorID]bool{}, slotCounts: map[chain.ValidatorID]int{}}
}

// SetEpochs replaces the epochs whose rounds are kept, which ascend by start time.
func (m *Machine) SetEpochs(now timing.Instant, epochs []Epoch) Output {
	states := make([]*epochState, len(epochs))
	for index, epoch := range epochs {
		if states[index] = m.findEpoch(epoch.Number); states[index] == nil || states[index].Rounds != epoch.Rounds {
			states[index] = newEpochState(epoch)
		}
		states[index].update(epoch)
	}
	for _, e := range m.epochs {
		if !slices.Contains(states, e) {
			m.closeRounds(e, func(*pendingRound) bool { return true })
		}
	}
	m.epochs = states
	return m.HandleTimer(now)
}

// HandleTimer does the work that is due. An early call is harmless.
func (m *Machine) HandleTimer(now timing.Instant) Output {
	m.now = now
	m.advance()
	return m.takeOutput()
}

// HandleConnected reports a new route. isVersion2 is false for a peer that cannot be a collector.
func (m *Machine) HandleConnected(now timing.Instant, route Route, isVersion2 bool) Output {
	m.now = now
	if route.IsMesh {
		m.meshPeers[route.Peer] = isVersion2
	}
	m.repeatRequests(route)
	return m.takeOutput()
}

// HandleMeshDisconnected reports the end of the mesh connection to peer.
func (m *Machine) HandleMeshDisconnected(peer chain.ValidatorID) { delete(m.meshPeers, peer) }

// GetCounters returns the counters.
func (m *Machine) GetCounters() Counters { return m.counters }

// advance derives every timer from the current wall clock again, so a clock step leaves no stale one.
func (m *Machine) advance() {
	m.output.WakeAt = m.now.Monotonic + maxTimerInterval
	for _, e := range slices.Backward(m.epochs) {
		m.advanceSigning(e)
		m.advanceCurrentRound(e)
		m.advanceBackfill(e)
	}
	m.advanceFetches()
	m.sweepRounds()
}

func (m *Machine) takeOutput() Output {
	output := m.output
	m.output = Output{WakeAt: output.WakeAt}
	return output
}

func (m *Machine) findEpoch(number uint64) *epochState {
	for _, e := range slices.Backward(m.epochs) {
		if e.Number == number {
			return e
		}
	}
	return nil
}

func (m *Machine) wakeBy(monotonic time.Duration) { m.output.WakeAt = min(m.output.WakeAt, monotonic) }

func (m *Machine) wakeAfter(delay time.Duration) {
	m.wakeBy(m.now.Monotonic + min(delay, maxTimerInterval))
}

func (m *Machine) sendMessage(routes []Route, message Message) {
	if len(routes) > 0 {
		m.output.Messages = append(m.output.Messages, Envelope{routes, message})
	}
}

func (m *Machine) chargePeer(peer chain.ValidatorID, cost time.Duration) {
	m.output.Charges = append(m.output.Charges, Charge{peer, cost})
}

// listConnectedMembers returns the mesh routes to the epoch's members, by share index.
func (m *Machine) listConnectedMembers(e *epochState) (routes []Route) {
	for _, member := range e.Announcement.Members {
		if _, isConnected := m.meshPeers[member.ID]; isConnected {
			routes = append(routes, Route{Peer: member.ID, IsMesh: true})
		}
	}
	return routes
}
