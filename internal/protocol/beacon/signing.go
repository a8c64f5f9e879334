package beacon

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// signingState is the progress of the round that is current on the median clock.
type signingState struct {
	round uint64
	// The reserve collectors get the partial signature at reserveAt if the round is incomplete.
	reserveAt  time.Duration
	hasReserve bool
}

// computeConfirmedWall returns the latest time that has passed on this node's clock and on the median of its connected
// members' clocks. With fewer members than the threshold, as on short-lived connections or just after a start, the
// gossip peers that this node chose count too. Without any peer's clock it returns the zero time.
func (m *Machine) computeConfirmedWall(e *epochState) time.Time {
	routes := m.listConnectedMembers(e)
	if len(routes)+1 < e.Announcement.Threshold {
		for _, link := range m.config.ListLinks() {
			if link.IsOutbound {
				routes = replaceRoute(routes, link.GetRoute())
			}
		}
	}
	var offsets []time.Duration
	for _, route := range routes {
		if offset, isKnown := m.config.GetClockOffset(route.Peer); isKnown {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return time.Time{}
	}
	return m.now.ComputeConfirmedWall(offsets)
}

// advanceSigning sends the current round's partial signature to its collectors.
func (m *Machine) advanceSigning(e *epochState) {
	s := &e.signing
	if !e.canProduce(1) || e.Rounds.Contains(e.lastRound) {
		s.round = 0
		return
	}
	confirmedWall := m.computeConfirmedWall(e)
	round := e.schedule.GetCurrentRound(confirmedWall)
	if round < min(e.schedule.GetCurrentRound(m.now.Wall), e.lastRound) {
		m.wakeAfter(medianPollInterval)
	}
	if round < e.lastRound {
		m.wakeAfter(e.schedule.GetDueTime(round + 1).Sub(confirmedWall))
	}
	if round == 0 || round > e.lastRound || e.Rounds.Contains(round) {
		s.round = 0
		return
	}
	p := m.openRound(e, round)
	switch {
	case round != s.round:
		*s = signingState{round: round, reserveAt: m.now.Monotonic + requestDelay}
		m.releasePartial(p, m.selectCollectors(p, 0, collectorCount)...)
	case !s.hasReserve && m.now.Monotonic >= s.reserveAt:
		s.hasReserve = true
		m.releasePartial(p, m.selectCollectors(p, collectorCount, collectorCount+reserveCollectorCount)...)
	}
	if !s.hasReserve {
		m.wakeBy(s.reserveAt)
	}
}

// releasePartial is the only path on which this node signs a round or sends its partial signature. It runs again when
// the signature is computed, so the guard holds at the moment of sending.
func (m *Machine) releasePartial(p *pendingRound, recipients ...Route) {
	e := p.epoch
	if !e.canProduce(p.Round) || p.Round > e.schedule.GetCurrentRound(m.computeConfirmedWall(e)) {
		p.needsPartial, p.partialRecipients = false, nil
		return
	}
	for _, route := range recipients {
		if route.Peer != m.config.Self {
			p.partialRecipients = replaceRoute(p.partialRecipients, route)
		}
	}
	if p.needsPartial = p.ownPartial == nil; !p.needsPartial {
		p.partials[e.ShareIndex] = *p.ownPartial
		m.sendMessage(p.partialRecipients, Message{p.Key, KindPartial, *p.ownPartial})
		p.partialRecipients = nil
	}
	m.queueJob(p)
}

// selectCollectors returns the collectors from index start to before end, in the round's order of this node and its
// connected members of version 2. Members that see the same connections select the same collectors.
func (m *Machine) selectCollectors(p *pendingRound, start, end int) []Route {
	type rankedMember struct {
		id   chain.ValidatorID
		rank uint64
	}
	var ranked []rankedMember
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, sha256.BlockSize), p.Epoch), p.Round)
	for _, member := range p.epoch.Announcement.Members {
		if m.meshPeers[member.ID] || member.ID == m.config.Self {
			digest := sha256.Sum256(append(input, member.ID[:]...))
			ranked = append(ranked, rankedMember{member.ID, binary.BigEndian.Uint64(digest[:])})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedMember) int { return cmp.Compare(a.rank, b.rank) })
	var routes []Route
	for _, member := range ranked[min(start, len(ranked)):min(end, len(ranked))] {
		routes = append(routes, Route{Peer: member.id, IsMesh: true})
	}
	return routes
}

// isCollector reports whether the other members expect the round from this node.
func (m *Machine) isCollector(p *pendingRound) bool {
	return p.epoch.isCurrent(p.Round, m.now.Wall) &&
		slices.Contains(m.selectCollectors(p, 0, collectorCount+reserveCollectorCount), Route{Peer: m.config.Self, IsMesh: true})
}
