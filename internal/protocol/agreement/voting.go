package agreement

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Conditions is what the caller knows and the agreement does not.
type Conditions struct {
	// Now is a monotonic clock reading.
	Now time.Duration
	// IsReady is true once this member could propose a value of its own. It gates the timer, never voting.
	IsReady bool
	// AreAllReady is true once the other honest members have stopped waiting too, whatever they have received.
	AreAllReady bool
	// Latency is the measured duration of a disk commit plus a round trip to a quorum. Timeouts allow for it.
	Latency time.Duration
	// BuildValue returns a new valid value. It is called only if IsReady.
	BuildValue func() chain.Hash
	// IsValid reports whether this member holds the whole value and may vote for it.
	IsValid func(chain.Hash) bool
	// IsWasteful reports whether this member would prefer another round to a valid value. It may be nil.
	IsWasteful func(chain.Hash) bool
	// IsCensoring reports whether a wasteful value lacks an item that its proposer must hold. It is set with IsWasteful.
	IsCensoring func(chain.Hash) bool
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
	if a.isSkipped(a.Round(), conditions) {
		// The others are leaving this round. A proposal could lock some of them, which delays the next one.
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
		if a.lockPermits(value) && conditions.IsValid(value) && !a.objectsTo(value, conditions) {
			return value, true
		}
	}
	return chain.Hash{}, false
}

// objectsTo withholds the prevote from a wasteful value. That only delays a decision: it applies in the first f+1
// rounds, one of which has an honest proposer; not to a value that a quorum may have locked; and no longer once half
// of the honest members have prevoted the value, so that a few members with an unusual view cannot fail a round.
func (a *Agreement) objectsTo(value chain.Hash, conditions Conditions) bool {
	ballot := Ballot{a.Round(), value}
	isJustified := a.highestQuorum != nil && a.highestQuorum.Value == value
	isOverruled := 2*a.prevoteCounts[ballot] >= a.config.FaultLimit+a.config.Quorum
	return conditions.IsWasteful != nil && int(ballot.Round) <= a.config.FaultLimit && !isJustified && !isOverruled && conditions.IsWasteful(value)
}

// IsBlocked reports whether the current round has a proposal that this member has not prevoted. It may lack the prevote
// quorum that overrides its lock or its objection.
func (a *Agreement) IsBlocked() bool {
	return a.decision == nil && len(a.proposals[a.Round()]) > 0 && !a.hasSigned(StepPrevote)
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
