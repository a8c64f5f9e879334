// Package beacon is the state machine that produces each epoch's rounds and spreads them to all validators.
//
// Each epoch has a release mark, up to which its members sign. In a chain-paced epoch the chain node raises it, and so does
// a verified round. In a clock-paced one a ticker does.
//
// A member is named by its position, and its partial signature covers all its shares. Every count and sample goes by weight.
//
// Each member sends its partial signature of a released round to the round's collectors, a few members that change with
// every round. A collector aggregates the group signature and sends it to all members, and every node forwards a new round
// on gossip's push tree. A node that lacks a due round requests it, and the peer replies when it has it. A member that lacks
// the round too replies with its partial signature, which produces the rounds that no collector did.
//
// Invariants:
//   - This node sends or aggregates its signatures only up to the release mark, and up to the epoch's end in its own plan.
//   - A round is output once, after it has passed verification under the group key. A clock-paced round must also be due
//     on this node's clock.
//   - A client sees a round only when it is on this node's disk.
//   - A late round keeps its work, and a node that lacks CPU time sends fewer fallbacks, not more.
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
	// GetRoundTrip returns the least recent round trip to a connected peer, or 0 if it is unknown.
	GetRoundTrip func(chain.ValidatorID) time.Duration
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

// Refund is a number of received bytes whose cost is returned to a peer's budget.
type Refund struct {
	Peer      chain.ValidatorID
	ByteCount int
}

// Violation names the sender of an invalid signature for a round.
type Violation struct {
	Key
	Peer chain.ValidatorID
}

// Output lists the effects of one event. No message waits for a sync, because a round has only one valid value.
type Output struct {
	// VerifiedRounds are new. The caller syncs them at once, and then calls HandleSynced.
	VerifiedRounds []Round
	// DurableRounds have reached this node's disk. The caller serves them.
	DurableRounds []Round
	// StartedEpochs are chain-paced, and have their first verified round or were loaded with one.
	StartedEpochs []uint64
	Messages      []Envelope
	// StoredReplies lack their signature, which the caller reads from its storage.
	StoredReplies []Envelope
	// Dials are members to which connections are needed for LeaseDuration. Redials end the backoff of some of them.
	Dials, Redials []chain.ValidatorID
	// HaveSourcesChanged means that the result of ListSources has changed.
	HaveSourcesChanged bool
	Charges            []Charge
	Refunds            []Refund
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

// outbox collects the effects of one event.
type outbox struct {
	Output
	counters Counters
}

func (o *outbox) takeOutput() Output {
	output := o.Output
	o.Output = Output{WakeAt: output.WakeAt}
	return output
}

func (o *outbox) wakeAfter(now, delay time.Duration) {
	o.WakeAt.ArmBy(now + min(delay, maxTimerInterval))
}

func (o *outbox) sendMessage(routes []Route, message Message) {
	if len(routes) > 0 {
		o.Messages = append(o.Messages, Envelope{routes, message})
	}
}

func (o *outbox) sendStoredRound(route Route, key Key) {
	o.StoredReplies = append(o.StoredReplies, Envelope{[]Route{route}, Message{Key: key, Kind: KindRound}})
}

func (o *outbox) chargePeer(peer chain.ValidatorID, cost time.Duration) {
	o.Charges = append(o.Charges, Charge{peer, cost})
}

// Machine is the beacon state of one node, and routes each event to its parts. It is not safe for concurrent use.
type Machine struct {
	// now is the time of the event that is being handled. The parts only read it.
	now        timing.Instant
	outbox     outbox
	peers      peerTable
	load       loadLimiter
	dialer     dialer
	rounds     roundTable
	signer     signer
	collector  collector
	requester  requester
	fetches    fetchTable
	backfiller backfiller
	copier     copier
	// sourceEpochs are the retired epochs that lack rounds.
	sourceEpochs []*epochState
	// caughtUpAt is armed by the first gossip link.
	caughtUpAt timing.Deadline
}

// NewMachine returns a Machine without epochs.
func NewMachine(config Config) *Machine {
	m := &Machine{peers: peerTable{config, map[chain.ValidatorID]bool{}}}
	now, outbox, peers, rounds := &m.now, &m.outbox, &m.peers, &m.rounds
	m.rounds = roundTable{now: now, outbox: outbox, peers: peers, load: &m.load, isFetching: m.fetches.isFetching,
		releases: map[uint64]uint64{}, slotCounts: map[slotClass]int{}, unsynced: unsyncedRounds{}}
	m.signer = signer{now, outbox, peers, rounds, &m.load}
	m.dialer = dialer{now, outbox, peers}
	m.collector = collector{now, outbox, peers, rounds, &m.signer, &m.load, &m.fetches.delegationLimiter}
	m.requester = requester{now: now, outbox: outbox, peers: peers, rounds: rounds, load: &m.load}
	m.fetches = fetchTable{now: now, outbox: outbox, peers: peers, rounds: rounds, requester: &m.requester}
	m.backfiller = backfiller{now: now, outbox: outbox, peers: peers, requester: &m.requester}
	m.copier = copier{now: now, outbox: outbox, load: &m.load}
	return m
}

// SetEpochs replaces the epochs whose rounds are kept, which ascend by start time.
func (m *Machine) SetEpochs(now timing.Instant, epochs []Epoch) Output {
	m.setTime(now)
	m.rounds.setEpochs(epochs)
	return m.HandleTimer(now)
}

// ReleaseRound makes the rounds of a chain-paced epoch due, up to key.Round. The Machine need not have the epoch yet.
func (m *Machine) ReleaseRound(now timing.Instant, key Key) Output {
	if key.Round <= m.rounds.releases[key.Epoch] {
		return m.outbox.takeOutput()
	}
	m.rounds.releases[key.Epoch] = key.Round
	if e := m.rounds.findEpoch(key.Epoch); e != nil && e.ticker == nil {
		e.marks.releaseRound(key.Round)
	}
	return m.HandleTimer(now)
}

// GetReleaseMark returns the highest due round of a chain-paced epoch, or 0.
func (m *Machine) GetReleaseMark(epoch uint64) uint64 {
	if e := m.rounds.findEpoch(epoch); e != nil && e.ticker == nil {
		return e.marks.released
	}
	return m.rounds.releases[epoch]
}

// FetchRound requests a round for FetchTimeout. It returns false if too many are being fetched. It does nothing for a
// round that is not due, or that its own timers request.
func (m *Machine) FetchRound(now timing.Instant, key Key) (output Output, isAccepted bool) {
	m.setTime(now)
	isAccepted = m.fetches.fetchForClient(key)
	return m.outbox.takeOutput(), isAccepted
}

// HandleMessage processes a message from an authenticated peer. It verifies nothing: see TakeJob.
func (m *Machine) HandleMessage(now timing.Instant, from Route, message Message) Output {
	m.setTime(now)
	e := m.rounds.findEpoch(message.Epoch)
	switch {
	case message.Kind == KindUnknown:
	case e == nil:
		m.outbox.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindHighestRound:
		m.backfiller.handleHighestRound(e, from, message)
	case message.Kind == KindRequest:
		m.handleRequest(e, from, message)
	case message.Kind == KindProxiedPartial && !from.IsMesh && !e.excluded[from.Peer]:
		m.collector.handleProxiedPartial(e, from.Peer, message)
	case e.excluded[from.Peer], message.Kind != KindRound && (!e.isMemberRoute(from) || !e.canCollect(message.Round)):
		m.outbox.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindRound:
		m.rounds.handleCandidate(e, from, message)
	case message.Kind == KindPartial:
		m.collector.handlePartial(e, from.Peer, message)
	case message.Kind == KindProxiedPartial:
		m.collector.handleProxiedPartial(e, from.Peer, message)
	}
	return m.outbox.takeOutput()
}

func (m *Machine) handleRequest(e *epochState, from Route, message Message) {
	m.outbox.chargePeer(from.Peer, requestCost)
	if message.PrecedingCount > 0 {
		m.copier.sendPrecedingRounds(e, from, message)
	}
	if e.Rounds.Contains(message.Round) {
		m.outbox.sendStoredRound(from, message.Key)
		return
	}
	p := m.rounds.openRoundForPeer(e, from.Peer, message)
	if p == nil {
		return
	}
	p.waiters = replaceRoute(p.waiters, from)
	if message.IsUrgent {
		p.isUrgent = true
		m.rounds.queueJob(p)
	}
	if !from.IsMesh && message.Unconnected != nil {
		m.collector.subscribeLink(p, from, message.Unconnected)
	}
	switch {
	case !e.canCollect(p.Round):
	case e.isMemberRoute(from):
		wasStarted := p.signing.isStarted()
		m.signer.sendPartial(p, from)
		if !wasStarted && p.signing.isStarted() {
			m.outbox.chargePeer(from.Peer, signingCost)
		}
		if message.Unconnected != nil {
			m.collector.startProxy(p, from, message.Unconnected)
		}
	case message.IsUrgent:
		m.fetches.fetchForPeer(p, from.Peer)
	}
}

// HandleTimer does the work that is due. An early call is harmless. It derives every timer from the current wall clock
// again, so a clock step leaves no stale one.
func (m *Machine) HandleTimer(now timing.Instant) Output {
	if m.outbox.WakeAt.IsDue(now.Monotonic) {
		m.load.addLagSample(now.Monotonic - m.outbox.WakeAt.GetTime())
	}
	m.setTime(now)
	m.outbox.WakeAt = timing.NewDeadline(m.now.Monotonic + maxTimerInterval)
	m.rounds.updateStops()
	var sourceEpochs []*epochState
	for _, e := range slices.Backward(m.rounds.epochs) {
		m.rounds.openCurrentRounds(e)
		m.signer.advanceSigning(e)
		m.requester.advanceCurrentRounds(e)
		m.collector.advanceLinkProxies(e)
		m.collector.advanceGapProxies(e)
		m.backfiller.advanceComparison(e)
		m.backfiller.pushEarlyRounds(e)
	}
	m.fetches.advanceFetches()
	m.backfiller.advanceBackfills(m.rounds.epochs)
	m.copier.advanceCopies(m.rounds.epochs)
	for _, e := range slices.Backward(m.rounds.epochs) {
		m.dialer.advanceDials(e)
		e.updateMissingSince(m.now)
		if e.isRetired() && e.lacksRounds() {
			sourceEpochs = append(sourceEpochs, e)
		}
	}
	if !slices.Equal(sourceEpochs, m.sourceEpochs) {
		m.sourceEpochs = sourceEpochs
		m.outbox.HaveSourcesChanged = true
	}
	m.rounds.sweepRounds()
	return m.outbox.takeOutput()
}

// HandleConnected reports a new route.
func (m *Machine) HandleConnected(now timing.Instant, route Route) Output {
	m.setTime(now)
	if route.IsMesh {
		m.peers.meshPeers[route.Peer] = true
		for _, e := range m.rounds.epochs {
			e.dials.handleConnected(now.Monotonic, route.Peer)
		}
	} else {
		m.caughtUpAt.ArmBy(now.Monotonic + catchUpDuration)
	}
	for _, e := range m.rounds.epochs {
		if route.IsMesh && e.positions[route.Peer] == 0 {
			continue
		}
		isSampled := !route.IsMesh || e.meshSample.admitConnection(now.Monotonic)
		m.requester.repeatRequests(e, route, isSampled)
		m.collector.repeatLinkProxies(e, route)
		if isSampled && e.needsComparison() {
			m.backfiller.sendHighestRound(e, route)
		}
	}
	return m.outbox.takeOutput()
}

// HandleMeshDisconnected reports the end of the mesh connection to peer.
func (m *Machine) HandleMeshDisconnected(peer chain.ValidatorID) { delete(m.peers.meshPeers, peer) }

// GetCounters returns the counters.
func (m *Machine) GetCounters() Counters { return m.outbox.counters }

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
