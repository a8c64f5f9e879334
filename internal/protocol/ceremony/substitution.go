package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
)

// substitution decides when a member that is no primary dealer deals: once the higher-ranked dealings that it holds or
// still expects weigh less than t. A needless dealing costs traffic but no burn, so a wrong suspicion is harmless.
//
// A malicious member answers liveness checks without dealing, so expectations also expire. After two timeouts enough
// honest members have dealt, however many substitutes are faulty too.
type substitution struct {
	*parameters
	peers    *peerTable
	dealings *stageState

	step substitutionStep
	// startedAt and stepStartedAt are monotonic times.
	startedAt, stepStartedAt time.Duration
	// wakeAt is when isDue may change without another event.
	wakeAt time.Duration
	// nextScanAt is when another event may read the higher-ranked members again.
	nextScanAt time.Duration
}

// substitutionStep says whose missing dealings are expected.
type substitutionStep uint8

const (
	substitutionNotStarted substitutionStep = iota
	expectingAll
	// expectingSubstitutes replaces only the weight of the silent primary dealers.
	expectingSubstitutes
	// expectingNone makes every candidate deal that holds less than t above its rank.
	expectingNone
	// askingAll extends that to every member, a dealing window after the start. An honest candidate whose clock is behind
	// starts only on dealings of weight f+1, which the other candidates may not reach.
	askingAll
)

// isDue runs on each event from the start of the ceremony, or the end of a catch-up, until this member has dealt.
func (s *substitution) isDue() bool {
	now := s.peers.clock.Monotonic
	if _, isDecided := s.dealings.agreement.GetDecision(); isDecided {
		s.wakeAt = never
		return false
	}
	if now < min(s.wakeAt, s.nextScanAt) {
		s.wakeAt = min(s.wakeAt, s.nextScanAt)
		return false
	}
	s.nextScanAt = now + scanInterval
	s.updateStep()
	if s.step != askingAll && !s.dealers.isCandidate(s.self) {
		return false
	}
	var weight committee.Weight
	for _, member := range s.dealers.order {
		if member == s.self || weight >= s.committee.GetThreshold() {
			break
		}
		if s.isCounted(member) {
			weight += s.committee.GetWeight(member)
		}
	}
	return weight < s.committee.GetThreshold()
}

func (s *substitution) updateStep() {
	now := s.peers.clock.Monotonic
	if s.step == substitutionNotStarted {
		s.startedAt = now
	}
	if s.step == substitutionNotStarted || now >= s.computeStepEnd() {
		s.step++
		s.stepStartedAt = now
	}
	s.wakeAt = s.computeStepEnd()
}

// computeStepEnd extends a step while dealings arrive, since further ones would only congest a slow link. The dealing
// window bounds that extension.
func (s *substitution) computeStepEnd() time.Duration {
	items := s.dealings.items
	timeoutAt, windowEnd := s.stepStartedAt+s.peers.getHopTime()+failureTimeout, s.startedAt+items.window
	switch s.step {
	case askingAll:
		return never
	case expectingNone:
		return max(timeoutAt, windowEnd)
	default:
		return max(timeoutAt, min(items.quietAt, windowEnd))
	}
}

// isCounted omits a dealer with two dealings, so that a proposer can replace it. It lowers wakeAt to the member's failure.
func (s *substitution) isCounted(member int) bool {
	switch transcript := s.dealings.transcript; {
	case transcript.hasMessage(KindDealing, member):
		return len(transcript.listByAuthor(KindDealing, member)) == 1
	case transcript.hasViolation(member), s.step >= expectingNone, s.step == expectingSubstitutes && s.dealers.isPrimary(member):
		return false
	}
	failureAt := s.peers.computeFailureTime(member)
	if failureAt <= s.peers.clock.Monotonic {
		return false
	}
	s.wakeAt = min(s.wakeAt, failureAt)
	return true
}
