package attestation

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// rateLimiter stores the time until which its rate is used up. Work may exceed the burst, and then delays the next work.
type rateLimiter struct{ usedUntil time.Duration }

func (l *rateLimiter) getReadyTime() time.Duration { return l.usedUntil - burstDuration }

func (l *rateLimiter) useTime(now, duration time.Duration) {
	l.usedUntil = max(l.usedUntil, now) + duration
}

// sender sends this node's partial signatures to their collectors, and asks its links for the claims that stay unsigned.
//
// Every attempt goes to the first members in one order, and repeats the earlier ones. So signers whose attempts are far apart
// still meet at one collector, and the last attempts reach every member, whichever ones the order favours.
type sender struct {
	*environment
	limiter rateLimiter
}

// startAttempt selects the first connected members, and dials the first ones of the whole committee if they have no mesh.
func (s *sender) startAttempt(p *pending) {
	e := p.epoch
	if p.ownPartial != nil && p.maySign() {
		count := firstCollectorCount
		for attempt := 0; attempt < p.attemptCount && count < e.committee.CountMembers(); attempt++ {
			count *= collectorGrowth
		}
		p.collectors = s.selectCollectors(p, count)
		p.unsent = slices.Clone(p.collectors)
	}
	if p.attemptCount >= shareRequestAttempt && e.canCollect() && !e.IsSigner && !slices.Contains(s.output.ShareRequests, e.Number) {
		s.output.ShareRequests = append(s.output.ShareRequests, e.Number)
	}
	p.retryAt = timing.NewDeadline(s.now.Monotonic + timing.ComputeBackoff(retryDelay, maxRetryDelay, p.attemptCount))
	p.attemptCount++
}

func (s *sender) selectCollectors(p *pending, count int) (collectors []int) {
	e, connectedCount := p.epoch, 0
	for rank, position := range e.rankMembers(p.Key) {
		id := e.Announcement.Members[position-1].ID
		switch {
		case connectedCount == count:
			return collectors
		case position == e.position:
			connectedCount++
			continue
		case s.meshPeers[id]:
			connectedCount++
		case rank >= count:
			continue
		}
		collectors = append(collectors, position)
		if rank < count && !e.HasMesh && e.hold == holdNone {
			s.output.Dials = append(s.output.Dials, id)
		}
	}
	return collectors
}

// sendPartial returns the number of frames.
func (s *sender) sendPartial(p *pending) int {
	var routes []Route
	for _, position := range p.unsent {
		if id := p.epoch.Announcement.Members[position-1].ID; s.meshPeers[id] && p.maySign() {
			routes = append(routes, Route{Peer: id, IsMesh: true})
		}
	}
	p.unsent = nil
	s.sendFrame(routes, Frame{Partial: &Partial{p.Claim, p.ownPartial}})
	return len(routes)
}

// sendFirstPartial is not limited, because the signing has already paced it.
func (s *sender) sendFirstPartial(p *pending) {
	p.attemptCount = 0
	s.startAttempt(p)
	s.sendPartial(p)
}

// repeatPartials queues them for a collector that has connected, and may have restarted.
func (s *sender) repeatPartials(entries []*pending, peer chain.ValidatorID) {
	positions := map[*epochState]int{}
	for _, p := range entries {
		if len(p.collectors) == 0 {
			continue
		}
		position, isKnown := positions[p.epoch]
		if !isKnown {
			position = p.epoch.Announcement.Position(peer)
			positions[p.epoch] = position
		}
		if slices.Contains(p.collectors, position) && !slices.Contains(p.unsent, position) {
			p.unsent = append(p.unsent, position)
		}
	}
}

// advanceRetries serves the handovers at once, and then the messages with the fewest attempts. So claims that stall for good
// delay no later one.
func (s *sender) advanceRetries(entries []*pending) {
	now := s.now.Monotonic
	var due []*pending
	for _, p := range entries {
		switch {
		case !p.isActive() || p.mustSign():
		case p.retryAt.IsDue(now) || len(p.unsent) > 0:
			due = append(due, p)
		case !p.retryAt.IsArmed():
			s.startAttempt(p)
			fallthrough
		default:
			s.output.WakeAt.Merge(p.retryAt)
		}
	}
	slices.SortStableFunc(due, func(a, b *pending) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.attemptCount, b.attemptCount))
	})
	for _, p := range due {
		if readyAt := s.limiter.getReadyTime(); readyAt > now && p.Kind == KindMessage {
			// A part of the burst accumulates, so that a stall takes few timers.
			s.output.WakeAt.ArmBy(readyAt + burstDuration/8)
			return
		}
		s.sendRetry(p)
	}
}

func (s *sender) sendRetry(p *pending) {
	frameCount := 0
	if p.retryAt.IsDue(s.now.Monotonic) {
		s.startAttempt(p)
		routes := s.drawLinks(retryLinkCount)
		s.sendFrame(routes, Frame{Inventories: []Inventory{{Range: Range{p.Key, p.Key}}}})
		frameCount = len(routes)
	}
	frameCount += s.sendPartial(p) * (1 + len(p.ownPartial)/retryFrameSize)
	if p.Kind == KindMessage {
		s.limiter.useTime(s.now.Monotonic, time.Duration(max(frameCount, 1))*retryFrameInterval)
	}
	s.output.WakeAt.Merge(p.retryAt)
}
