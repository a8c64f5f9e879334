package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pendingRound is a round that this node lacks and works on. Each of its lists has a bounded number of entries per peer.
type pendingRound struct {
	Key
	epoch *epochState
	// candidates are unverified group signatures, in order of arrival.
	candidates []candidate
	// waiters get the round when it completes.
	waiters  []Route
	slots    []slotClass
	partials map[int]heldPartial
	signing  signingState
	relay    relayState
	// timers is nil unless the round has been current.
	timers *currentTimers

	hasFailedAggregate bool
	// isRequested means that this node has asked for the round, and isUrgent that it or a peer did so urgently.
	isRequested, isUrgent bool
	// isRequestRepeated means that the first peers that this node asked lacked the round.
	isRequestRepeated bool
	isQueued          [priorityCount]bool
	// isRunning is set while a job of the round runs, so a round has one job at a time.
	isRunning, isClosed bool
	expiresAt           time.Duration
}

// heldPartial is either verified, or came directly from its signer.
type heldPartial struct {
	signature  Signature
	isVerified bool
}

// candidate is a signature that its sender answers for: the group signature if shareIndex is 0, or else a partial one.
type candidate struct {
	sender     chain.ValidatorID
	shareIndex int
	signature  Signature
}

// HandleMessage processes a message from an authenticated peer. It verifies nothing: see TakeJob.
func (m *Machine) HandleMessage(now timing.Instant, from Route, message Message) Output {
	m.now = now
	e := m.findEpoch(message.Epoch)
	switch {
	case e == nil || message.Kind == KindUnknown:
		m.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindHighestRound:
		m.handleHighestRound(e, from, message)
	case message.Kind == KindRequest:
		m.handleRequest(e, from, message)
	case e.excluded[from.Peer]:
		m.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindRound:
		m.handleCandidate(e, from.Peer, message)
	case !e.isMemberRoute(from) || !e.canCollect(message.Round):
		m.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindPartial:
		m.handlePartial(e, from.Peer, message)
	case message.Kind == KindRelayedPartial:
		m.handleRelayedPartial(e, from.Peer, message)
	}
	return m.takeOutput()
}

// isMemberRoute reports whether route may carry the epoch's partial signatures.
func (e *epochState) isMemberRoute(route Route) bool {
	return route.IsMesh && e.Announcement.ShareIndex(route.Peer) != 0
}

func (m *Machine) handleRequest(e *epochState, from Route, message Message) {
	m.chargePeer(from.Peer, requestCost)
	if e.Rounds.Contains(message.Round) {
		m.sendStoredRound(from, message.Key)
		return
	}
	p := m.openRoundForPeer(e, from.Peer, message)
	if p == nil {
		return
	}
	p.waiters = replaceRoute(p.waiters, from)
	if message.IsUrgent {
		p.isUrgent = true
		m.queueJob(p)
	}
	switch {
	case !e.canCollect(p.Round):
	case e.isMemberRoute(from):
		wasStarted := p.signing.isStarted()
		m.sendPartial(p, from)
		if !wasStarted && p.signing.isStarted() {
			m.chargePeer(from.Peer, signingCost)
		}
		if message.Unconnected != nil {
			m.startRelay(p, from, message.Unconnected)
		}
	case message.IsUrgent:
		m.fetchForPeer(p, from.Peer)
	}
}

func (m *Machine) handlePartial(e *epochState, sender chain.ValidatorID, message Message) {
	// A collector needs only a threshold of the partial signatures that it gets, so the others are not charged.
	if e.Rounds.Contains(message.Round) {
		return
	}
	shareIndex := e.Announcement.ShareIndex(sender)
	p := m.openRoundForPeer(e, sender, message)
	if p == nil || p.hasPartial(shareIndex) {
		m.chargePeer(sender, unusedSignatureCost)
		return
	}
	m.addPartial(p, shareIndex, heldPartial{signature: message.Signature})
}

func (m *Machine) addPartial(p *pendingRound, shareIndex int, partial heldPartial) {
	p.partials[shareIndex] = partial
	// The reply shows that the peers lack the round too, so this node's signature is needed.
	if p.isRequested && !p.signing.isStarted() {
		m.sendPartial(p)
	}
	m.relayPartial(p, shareIndex)
	m.queueJob(p)
}

func (m *Machine) handleCandidate(e *epochState, sender chain.ValidatorID, message Message) {
	p := m.openRoundForPeer(e, sender, message)
	if p == nil || p.hasCandidate(sender) {
		m.chargePeer(sender, unusedSignatureCost)
		return
	}
	p.candidates = append(p.candidates, candidate{sender: sender, signature: message.Signature})
	if e.isEarly(p.Round, m.now.Wall) {
		m.chargePeer(sender, unusedSignatureCost)
		m.wakeAfter(e.schedule.GetDueTime(p.Round).Sub(m.now.Wall))
	}
	m.queueJob(p)
}

func (p *pendingRound) hasCandidate(sender chain.ValidatorID) bool {
	return slices.ContainsFunc(p.candidates, func(c candidate) bool { return c.sender == sender })
}

func (p *pendingRound) hasPartial(shareIndex int) bool {
	_, found := p.partials[shareIndex]
	return found
}

// replaceRoute adds route, in place of any other to the same peer.
func replaceRoute(routes []Route, route Route) []Route {
	return append(slices.DeleteFunc(routes, func(other Route) bool { return other.Peer == route.Peer }), route)
}

func (m *Machine) newPendingRound(e *epochState, round uint64) *pendingRound {
	return &pendingRound{Key: Key{e.Number, round}, epoch: e, partials: map[int]heldPartial{}, expiresAt: m.now.Monotonic + slotTimeout}
}

// openRound returns the pending state of a round that this node lacks.
func (m *Machine) openRound(e *epochState, round uint64) *pendingRound {
	if e.pending[round] == nil {
		e.pending[round] = m.newPendingRound(e, round)
	}
	return e.pending[round]
}

// openRoundForPeer returns the pending state of a message's round. It returns nil if the round is complete, is after the
// next one of a clock-paced epoch, or exceeds the peer's quota.
func (m *Machine) openRoundForPeer(e *epochState, peer chain.ValidatorID, message Message) *pendingRound {
	round := message.Round
	if round == 0 || e.Rounds.Contains(round) || e.isEarly(round-1, m.now.Wall) {
		return nil
	}
	m.sweepRounds()
	p := e.pending[round]
	if p == nil {
		p = m.newPendingRound(e, round)
	}
	if !p.isRequested && !e.isCurrent(round, m.now.Wall) {
		hasSlot := m.slots.acquireSlot(p, slotClass{peer, message.Kind, e.computePriority(round, message.IsUrgent, m.now.Wall)})
		if !hasSlot {
			return nil
		}
	}
	e.pending[round] = p
	return p
}

// sweepRounds closes the expired rounds that this node does not request any more, also if their jobs still wait.
func (m *Machine) sweepRounds() {
	if m.now.Monotonic < m.sweepAt {
		return
	}
	m.sweepAt = m.now.Monotonic + sweepInterval
	for _, e := range m.epochs {
		m.closeRounds(e, func(p *pendingRound) bool {
			return m.now.Monotonic >= p.expiresAt && !p.isRunning && !p.isQueued[priorityCurrent] &&
				!e.isCurrent(p.Round, m.now.Wall) && !slices.Contains(e.backfill.window, p.Round) && m.findFetch(p.Key) == nil
		})
	}
	m.jobs.removeClosed()
}

func (m *Machine) closeRounds(e *epochState, matches func(*pendingRound) bool) {
	for _, p := range e.pending {
		if matches(p) {
			m.closeRound(p)
		}
	}
}

func (m *Machine) closeRound(p *pendingRound) {
	p.isClosed = true
	delete(p.epoch.pending, p.Round)
	m.slots.freeSlots(p)
}

// completeRound outputs and forwards a verified round.
func (m *Machine) completeRound(p *pendingRound, signature Signature, isAggregated bool) {
	e := p.epoch
	m.observeProgress(p)
	m.closeRound(p)
	if e.IsChainPaced() && e.Rounds.GetHighest() == 0 {
		m.output.StartedEpochs = append(m.output.StartedEpochs, e.Number)
	}
	e.Rounds.Add(p.Round)
	e.missingSince.Stop()
	if p.Round > e.getLastRound() || e.isUnscheduledHighest(p.Round) || e.BeaconPeriod > SyncDelay {
		m.output.MustSync = true
	}
	round := Round{Key: p.Key, Signature: signature}
	var delay time.Duration
	if !e.IsChainPaced() {
		round.DueAt = e.schedule.GetDueTime(p.Round)
		delay = m.now.Wall.Sub(round.DueAt)
	} else if p.timers != nil {
		delay = m.now.Monotonic - p.timers.dueSince
	}
	if m.isRecent(p) {
		m.counters.LastRoundDelay = delay
	}
	m.output.Rounds = append(m.output.Rounds, round)
	m.sendMessage(m.selectRecipients(p, isAggregated), Message{Key: p.Key, Kind: KindRound, Signature: signature})
}

// isRecent reports whether a round that has just completed is still spreading.
func (m *Machine) isRecent(p *pendingRound) bool {
	e := p.epoch
	isNewest := p.Round == e.findNewestRound(m.now.Wall)
	return e.isCurrent(p.Round, m.now.Wall) || (isNewest && (e.IsChainPaced() || e.isCurrent(p.Round+1, m.now.Wall)))
}

// selectRecipients returns one route to each peer that gets a round that has just completed.
func (m *Machine) selectRecipients(p *pendingRound, isAggregated bool) []Route {
	// The neighbours of a node that catches up rarely lack the same rounds, and they ask if they do.
	isCatchingUp := p.isRequested && !p.isRequestRepeated && !isAggregated && !m.isRecent(p)
	isFlooded := p.epoch.isUnscheduledHighest(p.Round)
	var routes []Route
	for _, link := range m.config.ListLinks() {
		if isFlooded || (link.IsTree && !isCatchingUp) {
			routes = append(routes, link.GetRoute())
		}
	}
	if isAggregated && m.isCollector(p) {
		routes = append(routes, m.listConnectedMembers(p.epoch)...)
	}
	hasRound := map[chain.ValidatorID]bool{}
	for _, c := range p.candidates {
		hasRound[c.sender] = true
	}
	var recipients []Route
	for _, route := range append(routes, p.waiters...) {
		if !hasRound[route.Peer] {
			hasRound[route.Peer] = true
			recipients = append(recipients, route)
		}
	}
	return recipients
}
