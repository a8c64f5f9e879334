package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// pendingRound is a round that this node lacks and works on. Each of its lists has at most one entry per peer.
type pendingRound struct {
	Key
	epoch *epochState
	// candidates are unverified group signatures, in order of arrival.
	candidates []candidate
	// waiters get the round when it completes.
	waiters     []Route
	slotHolders []chain.ValidatorID

	partials map[int]Signature
	// verifiedPartials is nil until an aggregate fails, and then holds the share indexes of the valid partials.
	verifiedPartials map[int]bool
	ownPartial       *Signature
	// partialRecipients get ownPartial when it is computed, which needsPartial asks for.
	partialRecipients []Route
	needsPartial      bool

	isRequested, isQueued, isClosed bool
	expiresAt                       time.Duration
}

type candidate struct {
	sender    chain.ValidatorID
	signature Signature
}

// HandleMessage processes a message from an authenticated peer. It verifies nothing: see TakeJob.
func (m *Machine) HandleMessage(now timing.Instant, from Route, message Message) Output {
	m.now = now
	e := m.findEpoch(message.Epoch)
	switch {
	case e == nil || message.Round == 0 || message.Kind == KindUnknown:
		m.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindRequest:
		m.handleRequest(e, from, message.Key)
	case e.excluded[from.Peer]:
		m.chargePeer(from.Peer, unusedSignatureCost)
	case message.Kind == KindPartial:
		m.handlePartial(e, from, message)
	default:
		m.handleCandidate(e, from.Peer, message)
	}
	return m.takeOutput()
}

func (m *Machine) handleRequest(e *epochState, from Route, key Key) {
	m.chargePeer(from.Peer, requestCost)
	if e.Rounds.Contains(key.Round) {
		m.output.StoredReplies = append(m.output.StoredReplies, Envelope{[]Route{from}, Message{Key: key, Kind: KindRound}})
		return
	}
	p := m.openRoundForPeer(e, key.Round, from.Peer)
	if p == nil {
		return
	}
	p.waiters = replaceRoute(p.waiters, from)
	if from.IsMesh && e.canProduce(key.Round) && e.Announcement.ShareIndex(from.Peer) != 0 {
		if p.ownPartial == nil && !p.needsPartial {
			m.chargePeer(from.Peer, signingCost)
		}
		m.releasePartial(p, from)
	}
}

func (m *Machine) handlePartial(e *epochState, from Route, message Message) {
	shareIndex := e.Announcement.ShareIndex(from.Peer)
	if !from.IsMesh || shareIndex == 0 || !e.canProduce(message.Round) {
		m.chargePeer(from.Peer, unusedSignatureCost)
		return
	}
	p := e.pending[message.Round]
	if e.Rounds.Contains(message.Round) || (!e.isCurrent(message.Round, m.now.Wall) && (p == nil || !p.isRequested)) {
		return
	}
	p = m.openRound(e, message.Round)
	if _, isRepeated := p.partials[shareIndex]; isRepeated {
		m.chargePeer(from.Peer, unusedSignatureCost)
		return
	}
	p.partials[shareIndex] = message.Signature
	if p.isRequested && p.ownPartial == nil && !p.needsPartial {
		m.releasePartial(p)
	}
	m.queueJob(p)
}

func (m *Machine) handleCandidate(e *epochState, sender chain.ValidatorID, message Message) {
	p := m.openRoundForPeer(e, message.Round, sender)
	if p == nil || p.hasCandidate(sender) {
		m.chargePeer(sender, unusedSignatureCost)
		return
	}
	p.candidates = append(p.candidates, candidate{sender, message.Signature})
	if remaining := e.schedule.GetDueTime(p.Round).Sub(m.now.Wall); remaining > 0 {
		m.chargePeer(sender, unusedSignatureCost)
		m.wakeAfter(remaining)
	}
	m.queueJob(p)
}

func (p *pendingRound) hasCandidate(sender chain.ValidatorID) bool {
	return slices.ContainsFunc(p.candidates, func(c candidate) bool { return c.sender == sender })
}

// replaceRoute adds route, in place of any other to the same peer.
func replaceRoute(routes []Route, route Route) []Route {
	return append(slices.DeleteFunc(routes, func(other Route) bool { return other.Peer == route.Peer }), route)
}

// openRound returns the pending state of a round that this node lacks.
func (m *Machine) openRound(e *epochState, round uint64) *pendingRound {
	if e.pending[round] == nil {
		e.pending[round] = &pendingRound{
			Key: Key{e.Number, round}, epoch: e, partials: map[int]Signature{}, expiresAt: m.now.Monotonic + slotTimeout,
		}
	}
	return e.pending[round]
}

// openRoundForPeer returns nil if the round is complete, is after the next one, or exceeds the peer's quota.
func (m *Machine) openRoundForPeer(e *epochState, round uint64, peer chain.ValidatorID) *pendingRound {
	if e.Rounds.Contains(round) || round > e.schedule.GetCurrentRound(m.now.Wall)+1 {
		return nil
	}
	m.sweepRounds()
	if p := e.pending[round]; e.isCurrent(round, m.now.Wall) || (p != nil && slices.Contains(p.slotHolders, peer)) {
		return m.openRound(e, round)
	}
	if m.slotCounts[peer] >= maxPeerSlots {
		return nil
	}
	m.slotCounts[peer]++
	p := m.openRound(e, round)
	p.slotHolders = append(p.slotHolders, peer)
	return p
}

// sweepRounds closes the expired rounds that this node does not request any more.
func (m *Machine) sweepRounds() {
	if m.now.Monotonic < m.sweepAt {
		return
	}
	m.sweepAt = m.now.Monotonic + sweepInterval
	for _, e := range m.epochs {
		m.closeRounds(e, func(p *pendingRound) bool {
			return m.now.Monotonic >= p.expiresAt && !p.isQueued && !e.isCurrent(p.Round, m.now.Wall) &&
				!slices.Contains(e.backfill.window, p.Round) && m.findFetch(p.Key) == nil
		})
	}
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
	for _, peer := range p.slotHolders {
		if m.slotCounts[peer]--; m.slotCounts[peer] == 0 {
			delete(m.slotCounts, peer)
		}
	}
}

// completeRound outputs and forwards a verified round.
func (m *Machine) completeRound(p *pendingRound, signature Signature, isAggregated bool) {
	e := p.epoch
	m.observeProgress(p)
	m.closeRound(p)
	e.Rounds.Add(p.Round)
	round := Round{p.Key, e.schedule.GetDueTime(p.Round), signature}
	m.output.Rounds = append(m.output.Rounds, round)
	isRecent := p.Round == e.findNewestRound(m.now.Wall) && p.Round+1 >= e.schedule.GetCurrentRound(m.now.Wall)
	if isRecent {
		m.counters.LastRoundDelay = m.now.Wall.Sub(round.DueAt)
	}

	var routes []Route
	// The neighbours of a node that catches up rarely lack the same rounds, and they ask if they do.
	if isRecent || isAggregated || !p.isRequested {
		for _, link := range m.config.ListLinks() {
			if link.IsTree {
				routes = append(routes, link.GetRoute())
			}
		}
	}
	if isAggregated && m.isCollector(p) {
		routes = append(routes, m.listConnectedMembers(e)...)
	}
	hasRound := map[chain.ValidatorID]bool{}
	for _, c := range p.candidates {
		hasRound[c.sender] = true
	}
	routes = slices.DeleteFunc(append(routes, p.waiters...), func(route Route) bool {
		isRedundant := hasRound[route.Peer]
		hasRound[route.Peer] = true
		return isRedundant
	})
	m.sendMessage(routes, Message{p.Key, KindRound, signature})
}
