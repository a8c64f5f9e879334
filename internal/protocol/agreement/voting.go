package agreement

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Conditions is what the caller knows and the agreement does not.
type Conditions struct {
	// Now is a monotonic clock reading.
	Now time.Duration
	// IsReady is true once this member could propose a value of its own. It gates the timer, never voting.
	IsReady bool
	// Latency is the measured duration of a disk commit plus a round trip to a quorum. Timeouts allow for it.
	Latency time.Duration
	// BuildValue returns a new valid value. It is called only if IsReady.
	BuildValue func() chain.Hash
	// IsValid reports whether this member holds the whole value and may vote for it.
	IsValid func(chain.Hash) bool
	// IsSuspected reports whether a member is unlikely to propose.
	IsSuspected func(member int) bool
}

// Next returns the statement that this member must sign now, if any. The caller passes it to Observe and calls Next
// again. This is the only source of the member's statements.
func (a *Agreement) Next(conditions Conditions) (Statement, bool) {
	if a.decision != nil {
		return Statement{}, false
	}
	a.updateTimer(conditions)
	round := a.Round()
	if value, ok := a.selectProposal(conditions); ok {
		return Statement{StepProposal, a.config.Self, Ballot{round, value}}, true
	}
	if value, ok := a.selectPrevote(conditions); ok {
		return Statement{StepPrevote, a.config.Self, Ballot{round, value}}, true
	}
	if !a.hasSigned(StepPrecommit) && a.highestQuorum != nil && a.highestQuorum.Round == round {
		return Statement{StepPrecommit, a.config.Self, *a.highestQuorum}, true
	}
	if requested := a.selectRoundChange(conditions); requested > max(round, a.RequestedRound()) {
		return Statement{StepRoundChange, a.config.Self, Ballot{Round: requested}}, true
	}
	if a.supportedRound > a.RequestedRound() {
		return Statement{StepRoundChange, a.config.Self, Ballot{Round: a.supportedRound}}, true
	}
	return Statement{}, false
}

func (a *Agreement) hasSigned(step Step) bool {
	return a.ownSteps[roundStep{a.Round(), step}]
}

func (a *Agreement) mustPropose() bool {
	return a.timer.isRunning && a.Proposer(a.Round()) == a.config.Self && !a.hasSigned(StepProposal)
}

func (a *Agreement) selectProposal(conditions Conditions) (chain.Hash, bool) {
	if !a.mustPropose() || conditions.Now < a.computeProposalTime() {
		return chain.Hash{}, false
	}
	if a.highestQuorum != nil {
		return a.highestQuorum.Value, conditions.IsValid(a.highestQuorum.Value)
	}
	return conditions.BuildValue(), true
}

func (a *Agreement) selectPrevote(conditions Conditions) (chain.Hash, bool) {
	if a.hasSigned(StepPrevote) {
		return chain.Hash{}, false
	}
	for _, value := range a.proposals[a.Round()] {
		if a.lockPermits(value) && conditions.IsValid(value) {
			return value, true
		}
	}
	return chain.Hash{}, false
}

// IsBlockedByLock reports whether the current round has a proposal that this member may prevote only with a prevote
// quorum that it lacks.
func (a *Agreement) IsBlockedByLock() bool {
	return slices.ContainsFunc(a.proposals[a.Round()], func(value chain.Hash) bool { return !a.lockPermits(value) })
}

func (a *Agreement) lockPermits(value chain.Hash) bool {
	if a.lock == nil || a.lock.Value == value {
		return true
	}
	for round := a.lock.Round; round <= a.Round(); round++ {
		if a.hasPrevoteQuorum(Ballot{round, value}) {
			return true
		}
	}
	return false
}
