// Package beacon is the state machine that produces each epoch's rounds and spreads them to all validators.
//
// A round is due at its time in a clock-paced epoch. In a chain-paced epoch it is due up to the release mark: the higher
// of the chain node's release and the highest verified round. Each member sends its partial signature of a due round to
// the round's collectors, a few members that change with every round. A collector aggregates the group signature and
// sends it to all members, and every node forwards a new round on gossip's push tree. A node that lacks a due round
// requests it, and the peer replies when it has it. A member that lacks the round too replies with its partial signature,
// which produces the rounds that no collector did.
//
// Invariants:
//   - This node signs only a due round of an uncancelled epoch. A clock-paced round must also be before the epoch's end,
//     and due on the peers' clocks.
//   - A round is output once, after it has passed verification under the group key. A clock-paced round must also be due
//     on this node's clock.
//   - Each peer occupies bounded memory, and causes at most one failed verification per epoch and job runner.
package beacon

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/timing"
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
	// IsVersion3 means that the peer understands KindHighestRound.
	IsVersion3 bool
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
	// FindPeriod returns the beacon period that a peer reports for an epoch, or 0. It returns false while the peer's first
	// report is awaited.
	FindPeriod func(route Route, epoch uint64) (time.Duration, bool)
}

// Round is a verified group signature.
type Round struct {
	Key
	// DueAt is zero in a chain-paced epoch.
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
	Rounds []Round
	// MustSync means that the rounds so far must not wait for SyncDelay: members might not sign them again, or no further
	// round would share their commit.
	MustSync bool
	// StartedEpochs are chain-paced, and have their first verified round or were loaded with one.
	StartedEpochs []uint64
	Messages      []Envelope
	// StoredReplies lack their signature, which the caller reads from its storage.
	StoredReplies []Envelope
	// Dials are members to which short-lived connections are needed.
	Dials []chain.ValidatorID
	// HaveSourcesChanged means that the result of ListSources has changed.
	HaveSourcesChanged bool
	Charges            []Charge
	Violations         []Violation
	// WakeAt is when to call HandleTimer. It replaces the previous value.
	WakeAt timing.Deadline
}

// Counters count events since the start of the process.
type Counters struct {
	// Aggregated and Received count new rounds by their source. Requests counts sent frames.
	Aggregated, Received, Signed, InvalidSignatures, Requests uint64
	// LastRoundDelay is how long after it became due the last current round arrived.
	LastRoundDelay time.Duration
}

// Machine is the beacon state of one node. It is not safe for concurrent use.
type Machine struct {
	config Config
	// epochs ascend by start time.
	epochs []*epochState
	// releases holds the chain node's highest release of each epoch, also of one whose key has not arrived.
	releases  map[uint64]uint64
	meshPeers map[chain.ValidatorID]bool
	slots     slotTable
	jobs      jobQueue
	fetches   []*fetch
	// sourceEpochs are the retired epochs that lack rounds.
	sourceEpochs []*epochState
	// backfillLimiter limits the rounds that this node has the members sign for its own backfill, and delegationLimiter
	// those on behalf of peers.
	backfillLimiter, delegationLimiter productionLimiter
	backfillAt, sweepAt, clientDialAt  time.Duration
	counters                           Counters

	now    timing.Instant
	output Output
}

// NewMachine returns a Machine without epochs.
func NewMachine(config Config) *Machine {
	return &Machine{config: config, releases: map[uint64]uint64{}, meshPeers: map[chain.ValidatorID]bool{}, slots: slotTable{}}
}

// SetEpochs replaces the epochs whose rounds are kept, which ascend by start time.
func (m *Machine) SetEpochs(now timing.Instant, epochs []Epoch) Output {
	states := make([]*epochState, len(epochs))
	for index, epoch := range epochs {
		e := m.findEpoch(epoch.Number)
		if e == nil || e.Rounds != epoch.Rounds {
			e = newEpochState(epoch, m.config.Self, m.releases[epoch.Number])
			if e.IsChainPaced() && e.Rounds.GetHighest() > 0 {
				m.output.StartedEpochs = append(m.output.StartedEpochs, e.Number)
			}
		}
		if e.HasMesh && !epoch.HasMesh {
			m.output.MustSync = true
		}
		e.update(epoch)
		states[index] = e
	}
	for _, e := range m.epochs {
		if !slices.Contains(states, e) {
			m.closeRounds(e, func(*pendingRound) bool { return true })
		}
	}
	m.epochs = states
	return m.HandleTimer(now)
}

// ReleaseRound makes the rounds of a chain-paced epoch due, up to key.Round. The Machine need not have the epoch yet.
func (m *Machine) ReleaseRound(now timing.Instant, key Key) Output {
	if key.Round <= m.releases[key.Epoch] {
		return m.takeOutput()
	}
	m.releases[key.Epoch] = key.Round
	if e := m.findEpoch(key.Epoch); e != nil {
		e.releasedRound = key.Round
	}
	return m.HandleTimer(now)
}

// GetReleaseMark returns the highest due round of a chain-paced epoch, or 0.
func (m *Machine) GetReleaseMark(epoch uint64) uint64 {
	if e := m.findEpoch(epoch); e != nil && e.IsChainPaced() {
		return e.getReleaseMark()
	}
	return m.releases[epoch]
}

// HandleTimer does the work that is due. An early call is harmless.
func (m *Machine) HandleTimer(now timing.Instant) Output {
	m.now = now
	m.advance()
	return m.takeOutput()
}

// HandleConnected reports a new route. isVersion3 means that the peer understands KindHighestRound.
func (m *Machine) HandleConnected(now timing.Instant, route Route, isVersion3 bool) Output {
	m.now = now
	if route.IsMesh {
		m.meshPeers[route.Peer] = true
	}
	for _, e := range m.epochs {
		if route.IsMesh && e.Announcement.ShareIndex(route.Peer) == 0 {
			continue
		}
		m.repeatRequests(e, route)
		if isVersion3 && e.needsComparison() {
			m.sendHighestRound(e, route)
		}
	}
	return m.takeOutput()
}

// HandleMeshDisconnected reports the end of the mesh connection to peer.
func (m *Machine) HandleMeshDisconnected(peer chain.ValidatorID) { delete(m.meshPeers, peer) }

// GetCounters returns the counters.
func (m *Machine) GetCounters() Counters { return m.counters }

// ListSources returns the members of the retired epochs of which this node lacks rounds, with duplicates. The caller
// admits them, because they may be the only holders, and may have left the registry.
func (m *Machine) ListSources() (ids []chain.ValidatorID) {
	for _, e := range m.sourceEpochs {
		for _, member := range e.Announcement.Members {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// advance derives every timer from the current wall clock again, so a clock step leaves no stale one.
func (m *Machine) advance() {
	m.output.WakeAt = timing.NewDeadline(m.now.Monotonic + maxTimerInterval)
	var sourceEpochs []*epochState
	for _, e := range slices.Backward(m.epochs) {
		m.advanceSigning(e)
		lastPastRound := m.advanceCurrentRounds(e)
		m.advanceBackfill(e, lastPastRound)
		m.advanceComparison(e)
		e.updateMissingSince(m.now)
		if e.isRetired() && e.missingSince.IsArmed() {
			sourceEpochs = append(sourceEpochs, e)
		}
	}
	if !slices.Equal(sourceEpochs, m.sourceEpochs) {
		m.sourceEpochs = sourceEpochs
		m.output.HaveSourcesChanged = true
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

func (m *Machine) wakeAfter(delay time.Duration) {
	m.output.WakeAt.ArmBy(m.now.Monotonic + min(delay, maxTimerInterval))
}

func (m *Machine) sendMessage(routes []Route, message Message) {
	if len(routes) > 0 {
		m.output.Messages = append(m.output.Messages, Envelope{routes, message})
	}
}

func (m *Machine) sendStoredRound(route Route, key Key) {
	m.output.StoredReplies = append(m.output.StoredReplies, Envelope{[]Route{route}, Message{Key: key, Kind: KindRound}})
}

func (m *Machine) chargePeer(peer chain.ValidatorID, cost time.Duration) {
	m.output.Charges = append(m.output.Charges, Charge{peer, cost})
}

// listConnectedMembers returns the mesh routes to the epoch's members, by share index.
func (m *Machine) listConnectedMembers(e *epochState) (routes []Route) {
	for _, member := range e.Announcement.Members {
		if m.meshPeers[member.ID] {
			routes = append(routes, Route{Peer: member.ID, IsMesh: true})
		}
	}
	return routes
}
