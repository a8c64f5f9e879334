package agreement

import "time"

const (
	// baseTimeout is how long a ready member waits for a proposal. It doubles every f+1 rounds, of which one has an
	// honest proposer, so malicious proposers alone cannot inflate it.
	baseTimeout         = 2 * time.Second
	maxTimeoutDoublings = 5
	// latenciesPerTimeout allows for a commit in progress and the sender's own commit.
	latenciesPerTimeout = 2
	// lockWaitDivisor sets the part of a timeout in which a proposer after round 0 collects prevote quorums.
	lockWaitDivisor = 4
	// After fullTimeoutCount timeouts the latency has been measured, and a proposal that this member can prevote is awaited
	// for only the latencies, at least minShortTimeout. That ends after round f, so a wrong measurement costs f short rounds.
	fullTimeoutCount = 2
	minShortTimeout  = 500 * time.Millisecond
)

type roundTimer struct {
	isRunning bool
	round     uint32
	startedAt time.Duration
	timeout   time.Duration
	// shortTimeout is 0 in a round that gets the full timeout.
	shortTimeout time.Duration
	// isFetching means that a proposal of this round named items which this member lacked. It restores the full timeout.
	isFetching bool
}

func (a *Agreement) updateTimer(conditions Conditions) {
	if !conditions.IsReady {
		return
	}
	round := a.Round()
	if !a.timer.isRunning || a.timer.round != round {
		a.timer = roundTimer{isRunning: true, round: round, startedAt: conditions.Now}
		// Without AreAllReady, one member that is ready early and f malicious requests could use up the first f+1 rounds.
		if conditions.AreAllReady && a.timeoutCount >= fullTimeoutCount && int(round) <= a.config.FaultLimit {
			a.timer.shortTimeout = max(minShortTimeout, latenciesPerTimeout*conditions.Latency)
		}
	}
	for _, value := range a.proposals[round] {
		a.timer.isFetching = a.timer.isFetching || !conditions.IsValid(value)
	}
	doublings := min(int(round)/(a.config.FaultLimit+1), maxTimeoutDoublings)
	a.timer.timeout = baseTimeout<<doublings + latenciesPerTimeout*conditions.Latency
}

// computeProposalTime leaves time to collect locks, if there can be any. Prevotes that are still in flight can hide a
// lock and fail this round, but the later proposers have received them.
func (a *Agreement) computeProposalTime() time.Duration {
	if a.timer.round == 0 || !a.isLockPossible {
		return a.timer.startedAt
	}
	if a.timer.shortTimeout != 0 {
		// Members that expect no lock leave the round after shortTimeout.
		return a.timer.startedAt + a.timer.shortTimeout/2
	}
	return a.timer.startedAt + a.timer.timeout/lockWaitDivisor
}

// computeRoundEnd grants one timeout for the proposal and one more for each vote that this member has cast.
func (a *Agreement) computeRoundEnd() time.Duration {
	if a.timer.shortTimeout != 0 && !a.hasSigned(StepPrevote) && !a.hasSigned(StepPrecommit) && !a.timer.isFetching {
		return a.computeProposalTime() + a.timer.shortTimeout
	}
	end := a.timer.startedAt + a.timer.timeout
	for _, step := range []Step{StepPrevote, StepPrecommit} {
		if a.hasSigned(step) {
			end += a.timer.timeout
		}
	}
	return end
}

// selectRoundChange returns the round to ask for because the current one failed, or 0.
func (a *Agreement) selectRoundChange(conditions Conditions) uint32 {
	round := a.Round()
	if !a.timer.isRunning || a.RequestedRound() > round {
		return 0
	}
	if conditions.Now >= a.computeRoundEnd() {
		a.timeoutCount++
	} else if !a.hasFailedProposer(round, conditions) {
		return 0
	}
	next := round + 1
	for next <= round+uint32(a.config.FaultLimit) && a.isSkipped(next, conditions) {
		next++
	}
	return next
}

// hasFailedProposer ends a round before its timeout. Two proposals split the prevotes, and waiting for them would
// cost a second timeout. A censoring value would only wait for prevotes that the honest members withhold.
func (a *Agreement) hasFailedProposer(round uint32, conditions Conditions) bool {
	switch values := a.proposals[round]; len(values) {
	case 0:
		return a.isSkipped(round, conditions)
	case 1:
		return a.IsBlocked() && conditions.IsValid(values[0]) && a.objectsTo(values[0], conditions) && conditions.IsCensoring(values[0])
	default:
		return true
	}
}

// isSkipped applies suspicion only to each member's first turn. In a sparsely connected mesh every proposer is
// suspected by someone, and later turns leave time to relay a proposal.
func (a *Agreement) isSkipped(round uint32, conditions Conditions) bool {
	return round < uint32(len(a.config.Proposers)) && conditions.IsSuspected(a.Proposer(round))
}

// TimeoutCount returns how many rounds have timed out on this member.
func (a *Agreement) TimeoutCount() int {
	return a.timeoutCount
}

// WakeAt returns the first time after now at which Next may return a statement without new input.
func (a *Agreement) WakeAt(now time.Duration) (time.Duration, bool) {
	if a.decision != nil || !a.timer.isRunning {
		return 0, false
	}
	if proposalTime := a.computeProposalTime(); a.mustPropose() && proposalTime > now {
		return proposalTime, true
	}
	end := a.computeRoundEnd()
	return end, end > now
}
