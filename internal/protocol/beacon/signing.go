package beacon

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// signingState is the progress of this node's partial signature of one round.
type signingState struct {
	// signature is nil until it is computed, which isNeeded asks for.
	signature *Signature
	isNeeded  bool
	// recipients get the signature when the round is due and the signature is computed.
	recipients []Route
	// collectorCount is the number of collectors that were selected. The reserve collectors follow at reserveAt.
	collectorCount int
	reserveAt      time.Duration
}

func (s *signingState) isStarted() bool { return s.isNeeded || s.signature != nil }

// updateConfirmedWall reads the clocks of a clock-paced epoch's connected members. With too few of them, as on short-lived
// connections or just after a start, the gossip peers that this node chose count too.
func (m *Machine) updateConfirmedWall(e *epochState) {
	if e.IsChainPaced() || !e.isMember {
		return
	}
	routes := m.listConnectedMembers(e)
	if len(routes) <= e.Announcement.FaultLimit() || len(routes)+1 < e.Announcement.Threshold {
		for _, link := range m.config.ListLinks() {
			if link.IsOutbound {
				routes = replaceRoute(routes, link.GetRoute())
			}
		}
	}
	var offsets []time.Duration
	for _, route := range routes {
		if offset, isKnown := m.readClockOffset(e, route); isKnown {
			offsets = append(offsets, offset)
		}
	}
	previousRound := e.getSignableRound()
	e.confirmedWall = e.clock.Update(m.now, offsets, e.Announcement.FaultLimit())
	// The rounds in between have waited for this node's signature.
	if e.getSignableRound() > previousRound+1 && e.missingSince.IsArmed() && previousRound < e.getLastRound() {
		clear(e.memberGates[:])
		e.backfill.backoff = backoff{}
	}
}

// readClockOffset counts a peer with a longer period as a clock at which only that peer's rounds are due. Version 1 takes the
// period from the network file, and a member with a wrong one would otherwise sign rounds early.
func (m *Machine) readClockOffset(e *epochState, route Route) (time.Duration, bool) {
	offset, hasOffset := m.config.GetClockOffset(route.Peer)
	if e.Announcement.BeaconPeriod != 0 {
		return offset, hasOffset
	}
	period, hasReport := m.config.FindPeriod(route, e.Number)
	if peerWall := m.now.Wall.Add(offset); period > e.BeaconPeriod && peerWall.After(e.Start) {
		offset = e.schedule.GetDueTime(Schedule{Start: e.Start, Period: period}.GetCurrentRound(peerWall)).Sub(m.now.Wall)
	}
	return offset, hasOffset && hasReport
}

// getSignableRound returns the highest round that this node may sign, whatever the epoch's end.
func (e *epochState) getSignableRound() uint64 { return e.getDueRound(e.confirmedWall) }

// advanceSigning sends the partial signatures of the current rounds to their collectors.
func (m *Machine) advanceSigning(e *epochState) {
	if !e.canSign(1) || e.Rounds.CountMissing(e.getLastRound()) == 0 {
		return
	}
	m.updateConfirmedWall(e)
	signableRound := e.getSignableRound()
	if !e.IsChainPaced() && signableRound < e.getLastRound() {
		m.wakeAfter(e.schedule.GetDueTime(signableRound + 1).Sub(e.confirmedWall))
		if e.confirmedWall.IsZero() || signableRound < e.getDueRound(m.now.Wall) {
			m.wakeAfter(clockPollInterval)
		}
	}
	missing := e.listMissingCurrent(signableRound)
	// Just after a start, this node would be its own only collector.
	if len(missing) > 0 && len(m.meshPeers) == 0 {
		m.wakeAfter(clockPollInterval)
		return
	}
	for _, round := range missing {
		m.advanceCollectors(m.openRound(e, round))
	}
}

func (m *Machine) advanceCollectors(p *pendingRound) {
	s := &p.signing
	if s.collectorCount == 0 {
		s.reserveAt = m.now.Monotonic + reserveDelay
	}
	count := collectorCount + reserveCollectorCount
	if m.now.Monotonic < s.reserveAt {
		count = collectorCount
		m.output.WakeAt.ArmBy(s.reserveAt)
	}
	if count > s.collectorCount {
		m.sendPartial(p, m.selectCollectors(p, s.collectorCount, count)...)
		s.collectorCount = count
	}
}

// sendPartial is the only path on which this node signs a round or sends its partial signature. It runs again when
// the signature is computed, so the guard holds at the moment of sending.
func (m *Machine) sendPartial(p *pendingRound, recipients ...Route) {
	e, s := p.epoch, &p.signing
	for _, route := range recipients {
		if route.Peer != m.config.Self {
			s.recipients = replaceRoute(s.recipients, route)
		}
	}
	m.updateConfirmedWall(e)
	if !e.canSign(p.Round) || p.Round > e.getSignableRound() {
		s.isNeeded = false
		return
	}
	s.isNeeded = s.signature == nil
	if !s.isNeeded {
		p.partials[e.ShareIndex] = heldPartial{signature: *s.signature}
		m.sendMessage(s.recipients, Message{Key: p.Key, Kind: KindPartial, Signature: *s.signature})
		s.recipients = nil
	}
	m.queueJob(p)
}

// selectCollectors returns the collectors from index start to before end, in the round's order of this node and its
// connected members. Members that see the same connections select the same collectors.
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
	return (p.epoch.isCurrent(p.Round, m.now.Wall) || !p.isRequested) && m.isAmongCollectors(p, collectorCount+reserveCollectorCount)
}

// isAmongCollectors reports whether this node is among the first count members in the round's order.
func (m *Machine) isAmongCollectors(p *pendingRound, count int) bool {
	return slices.Contains(m.selectCollectors(p, 0, count), Route{Peer: m.config.Self, IsMesh: true})
}
