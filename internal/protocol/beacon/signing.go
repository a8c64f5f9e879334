package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// signingState is the progress of this node's partial signature of one round.
type signingState struct {
	// signature is nil until it is computed, which isNeeded asks for.
	signature []byte
	isNeeded  bool
	// recipients get the signature when the round is due and the signature is computed.
	recipients []Route
	stage      collectorStage
	// The reserve collectors follow the first ones at reserveAt.
	reserveAt time.Duration
}

// collectorStage says which collectors have been made recipients.
type collectorStage uint8

const (
	stageUnsent collectorStage = iota
	stageFirstCollectors
	stageReserveCollectors
)

func (s *signingState) isStarted() bool { return s.isNeeded || s.signature != nil }

// signer decides when this node signs, and who gets the signature. It owns each signingState.
type signer struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
	rounds *roundTable
	load   *loadLimiter
}

// advanceSigning sends the partial signatures of the current rounds to their collectors.
func (s *signer) advanceSigning(e *epochState) {
	if !e.canSign(1) || e.Rounds.CountMissing(e.getLastRound()) == 0 {
		return
	}
	e.updateReleaseMark(s.peers, *s.now)
	mark := e.marks.released
	if e.ticker != nil && mark < e.getLastRound() {
		s.outbox.wakeAfter(s.now.Monotonic, e.ticker.computeMarkDelay(e.marks))
	}
	missing := e.listMissingCurrent(mark)
	// Just after a start, this node would be its own only collector.
	if len(missing) > 0 && len(s.peers.meshPeers) == 0 {
		s.outbox.wakeAfter(s.now.Monotonic, clockPollInterval)
		return
	}
	for _, p := range e.current {
		if p.Round <= mark && !p.isBackfilled() {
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
	if state.stage == stageUnsent {
		state.stage = stageFirstCollectors
		state.reserveAt = s.now.Monotonic + reserveDelay
		set := s.peers.selectCollectors(p, s.load.allowsRegions())
		s.sendPartial(p, slices.Concat(set.global, set.regional)...)
	}
	if state.stage == stageReserveCollectors || p.mayComplete() {
		return
	}
	if sendAt := s.load.computeSendTime(s.now.Monotonic, state.reserveAt, priorityCurrent); sendAt > s.now.Monotonic {
		s.outbox.WakeAt.ArmBy(sendAt)
		return
	}
	state.stage = stageReserveCollectors
	routes := s.peers.selectCollectors(p, s.load.allowsRegions()).reserve
	s.load.recordFrames(priorityCurrent, len(routes)*reserveFrameWeight)
	s.sendPartial(p, routes...)
}

// maySend is the one guard of this node's partial signatures, for those that it proxies too.
func (s *signer) maySend(p *pendingRound) bool {
	e := p.epoch
	e.updateReleaseMark(s.peers, *s.now)
	return e.canSign(p.Round) && p.Round <= e.marks.released
}

// sendPartial is the only path on which this node signs a round or sends KindPartial. It runs again when
// the signature is computed, so the guard holds at the moment of sending.
func (s *signer) sendPartial(p *pendingRound, recipients ...Route) {
	e, state := p.epoch, &p.signing
	for _, route := range recipients {
		if route.Peer != s.peers.Self {
			state.recipients = replaceRoute(state.recipients, route)
		}
	}
	if !s.maySend(p) {
		state.isNeeded = false
		return
	}
	state.isNeeded = state.signature == nil
	if !state.isNeeded {
		p.putPartial(e.position, heldPartial{encoded: state.signature})
		s.outbox.sendMessage(state.recipients, Message{Key: p.Key, Kind: KindPartial, Partial: state.signature})
		state.recipients = nil
	}
	s.rounds.queueJob(p)
}
