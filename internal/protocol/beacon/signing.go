package beacon

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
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

// signer decides when this node signs, and who gets the signature. It owns each signingState and confirmed time.
type signer struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
	rounds *roundTable
	load   *loadLimiter
}

// updateConfirmedWall reads the clocks of a clock-paced epoch's connected members. With too few of them, as on short-lived
// connections or just after a start, the gossip peers that this node chose count too.
func (s *signer) updateConfirmedWall(e *epochState) {
	if e.IsChainPaced() || !e.isMember {
		return
	}
	routes := s.peers.listMembers(e, true)
	if len(routes) <= e.Announcement.FaultLimit() || len(routes)+1 < e.Announcement.Threshold {
		for _, link := range s.peers.ListLinks() {
			if link.IsOutbound {
				routes = replaceRoute(routes, link.GetRoute())
			}
		}
	}
	offsets := s.readClockOffsets(routes)
	previousRound := e.getSignableRound()
	e.confirmedWall = e.clock.UpdateForSigning(*s.now, offsets, e.Announcement.FaultLimit())
	if len(routes) == 0 {
		e.isolatedWall = s.computeIsolatedWall(e)
	} else {
		e.inboundClock, e.isolatedWall = timing.ConfirmedClock{}, time.Time{}
	}
	// The rounds in between have waited for this node's signature.
	if e.getSignableRound() > previousRound+1 && e.lacksRounds(s.now.Wall) && previousRound < e.getLastRound() {
		clear(e.memberGates[:])
		e.backfill.backoff = backoff{}
	}
}

// computeIsolatedWall returns the time that has passed for a member that has only inbound gossip links, or the zero time. Any
// number of malicious validators can open those, so their clocks only limit a time for which there is other evidence:
//   - Peers that this node chose have proven an earlier time, and the monotonic clock has advanced since.
//   - f other members have signed a round, and the links have agreed for timing.RedialTime. The links are not theirs, so
//     that takes more than f validators.
func (s *signer) computeIsolatedWall(e *epochState) time.Time {
	var routes []Route
	for _, link := range s.peers.ListLinks() {
		if e.Announcement.ShareIndex(link.Peer) == 0 {
			routes = replaceRoute(routes, link.GetRoute())
		}
	}
	offsets := s.readClockOffsets(routes)
	provenWall := e.clock.GetProvenWall(*s.now, offsets)
	linkWall := e.inboundClock.UpdateForSigning(*s.now, offsets, len(offsets))
	if round := min(e.findRoundSignedByOthers(), e.getDueRound(linkWall)); round > e.getDueRound(provenWall) {
		return e.schedule.GetDueTime(round)
	}
	return provenWall
}

// findRoundSignedByOthers returns the highest pending round with the verified partial signatures of f other members, and of
// at least one, or 0.
func (e *epochState) findRoundSignedByOthers() (highest uint64) {
	for round, p := range e.pending {
		count := 0
		for shareIndex, partial := range p.partials {
			if partial.isVerified && shareIndex != e.ShareIndex {
				count++
			}
		}
		if count >= max(e.Announcement.FaultLimit(), 1) {
			highest = max(highest, round)
		}
	}
	return highest
}

func (s *signer) readClockOffsets(routes []Route) (offsets []time.Duration) {
	for _, route := range routes {
		if offset, isKnown := s.peers.GetClockOffset(route.Peer); isKnown {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// advanceSigning sends the partial signatures of the current rounds to their collectors.
func (s *signer) advanceSigning(e *epochState) {
	if !e.canSign(1) || e.Rounds.CountMissing(e.getLastRound()) == 0 {
		return
	}
	s.updateConfirmedWall(e)
	signableRound := e.getSignableRound()
	if !e.IsChainPaced() && signableRound < e.getLastRound() {
		s.outbox.wakeAfter(s.now.Monotonic, e.schedule.GetDueTime(signableRound+1).Sub(e.confirmedWall))
		if e.confirmedWall.IsZero() || signableRound < e.getDueRound(s.now.Wall) {
			s.outbox.wakeAfter(s.now.Monotonic, clockPollInterval)
		}
	}
	missing := e.listMissingCurrent(signableRound)
	// Just after a start, this node would be its own only collector.
	if len(missing) > 0 && len(s.peers.meshPeers) == 0 {
		s.outbox.wakeAfter(s.now.Monotonic, clockPollInterval)
		return
	}
	for _, p := range e.current {
		if p.Round <= signableRound && !p.isBackfilled() {
			s.advanceCollectors(p)
		}
	}
	// These differ from the rounds with timers if this node's clock is ahead, or its share is late.
	for _, round := range missing {
		if p := e.openRound(round, s.now.Monotonic); p.timers == nil || !p.signing.isStarted() {
			s.advanceCollectors(p)
		}
	}
}

func (s *signer) advanceCollectors(p *pendingRound) {
	state := &p.signing
	if state.collectorCount == 0 {
		state.collectorCount = collectorCount
		state.reserveAt = s.now.Monotonic + reserveDelay
		s.sendPartial(p, s.peers.selectCollectors(p, 0, collectorCount)...)
	}
	if state.collectorCount > collectorCount || p.mayComplete() {
		return
	}
	if sendAt := s.load.computeSendTime(s.now.Monotonic, state.reserveAt, priorityCurrent); sendAt > s.now.Monotonic {
		s.outbox.WakeAt.ArmBy(sendAt)
		return
	}
	state.collectorCount += reserveCollectorCount
	routes := s.peers.selectCollectors(p, collectorCount, state.collectorCount)
	s.load.recordFrames(priorityCurrent, len(routes)*reserveFrameWeight)
	s.sendPartial(p, routes...)
}

// sendPartial is the only path on which this node signs a round or sends its partial signature. It runs again when
// the signature is computed, so the guard holds at the moment of sending.
func (s *signer) sendPartial(p *pendingRound, recipients ...Route) {
	e, state := p.epoch, &p.signing
	for _, route := range recipients {
		if route.Peer != s.peers.Self {
			state.recipients = replaceRoute(state.recipients, route)
		}
	}
	s.updateConfirmedWall(e)
	if !e.canSign(p.Round) || p.Round > e.getSignableRound() {
		state.isNeeded = false
		return
	}
	state.isNeeded = state.signature == nil
	if !state.isNeeded {
		p.partials[e.ShareIndex] = heldPartial{signature: *state.signature}
		s.outbox.sendMessage(state.recipients, Message{Key: p.Key, Kind: KindPartial, Signature: *state.signature})
		state.recipients = nil
	}
	s.rounds.queueJob(p)
}
