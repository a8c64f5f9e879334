package agreement

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Conditions is what the caller knows and the agreement does not.
type Conditions struct {
	// Now is a monotonic clock reading.
	Now time.Duration
	// IsReady is true once this member has a value of its own, and every other honest member can obtain one. Until then its
	// view has no timeout, and it signs only precommits.
	IsReady bool
	// MayPrevoteEarly also permits the prevote of a leaderless view 0 until then.
	MayPrevoteEarly bool
	Hop             HopTimes
	// BuildValue returns this member's own value. It is called only if IsReady or MayPrevoteEarly.
	BuildValue func() chain.Hash
	// IsValid reports whether this member holds the whole value and may vote for it.
	IsValid func(chain.Hash) bool
	// ObjectsTo reports whether a valid value lacks something that this member requires.
	ObjectsTo func(chain.Hash) bool
	// IsSuspected reports whether a member is unlikely to propose.
	IsSuspected func(member int) bool
	// IsSilent reports whether a member has sent nothing for so long that it has probably stopped.
	IsSilent func(member int) bool
	// WinsLottery reports whether this member may propose in a lottery view.
	WinsLottery func(view uint32) bool
}

// Next returns the statement that this member must sign now, if any. The caller passes it to Observe, a lottery proposal
// with its Rank, and calls Next again.
func (a *Agreement) Next(conditions Conditions) (Statement, bool) {
	if a.decision != nil {
		return Statement{}, false
	}
	a.updateTimer(conditions)
	view := a.GetView()
	if a.config.HasLottery && view > 0 && a.timer.isRunning && len(a.ownSteps) == 0 && a.lock == nil {
		// The first prevote fixes what this member requires. Without it, a new item in each view would make it object.
		return a.buildStatement(StepPrevote, Ballot{0, conditions.BuildValue()}), true
	}
	value, ok := a.selectProposal(conditions)
	if ok {
		return a.buildStatement(StepProposal, Ballot{view, value}), true
	}
	if value, ok := a.selectPrevote(conditions); ok {
		return a.buildStatement(StepPrevote, Ballot{view, value}), true
	}
	if !a.hasSigned(StepPrecommit) && a.highestQuorum != nil && a.highestQuorum.View == view {
		return a.buildStatement(StepPrecommit, *a.highestQuorum), true
	}
	if !a.timer.isRunning {
		return Statement{}, false
	}
	requested := a.selectViewChange(conditions)
	return a.buildStatement(StepViewChange, Ballot{View: requested}), requested > 0
}

func (a *Agreement) buildStatement(step Step, ballot Ballot) Statement {
	return Statement{Step: step, Author: a.config.Self, Ballot: ballot}
}

func (a *Agreement) hasSigned(step Step) bool {
	return a.ownSteps[viewStep{a.GetView(), step}]
}

func (a *Agreement) selectProposal(conditions Conditions) (chain.Hash, bool) {
	if !a.timer.isRunning || a.timer.hasLostLottery || a.hasSigned(StepProposal) || conditions.Now < a.computeProposalTime() {
		return chain.Hash{}, false
	}
	if a.highestQuorum != nil && !conditions.IsValid(a.highestQuorum.Value) {
		return chain.Hash{}, false
	}
	isProposer := false
	switch view := a.GetView(); a.config.ClassifyView(view) {
	case ScheduledView:
		// If the others are skipping this view, a proposal could lock some of them, which delays the next one.
		isProposer = a.getScheduledProposer(view) == a.config.Self && !a.isSkipped(view, conditions)
	case LotteryView:
		// A proposal after the prevotes have begun could only split them.
		isProposer = !a.hasSigned(StepPrevote) && conditions.WinsLottery(view)
		a.timer.hasLostLottery = !isProposer
	}
	switch {
	case !isProposer:
		return chain.Hash{}, false
	case a.highestQuorum != nil:
		return a.highestQuorum.Value, true
	default:
		return conditions.BuildValue(), true
	}
}

func (a *Agreement) selectPrevote(conditions Conditions) (chain.Hash, bool) {
	isDue := a.timer.isRunning || (conditions.MayPrevoteEarly && a.GetView() == 0)
	if !isDue || a.hasSigned(StepPrevote) || conditions.Now < a.computePrevoteTime() {
		return chain.Hash{}, false
	}
	if a.config.ClassifyView(a.GetView()) == LeaderlessView {
		return a.selectLeaderlessPrevote(conditions)
	}
	for _, proposal := range a.proposals[a.GetView()] {
		if a.mayPrevote(proposal.Value, conditions) {
			return proposal.Value, true
		}
	}
	return chain.Hash{}, false
}

func (a *Agreement) selectLeaderlessPrevote(conditions Conditions) (chain.Hash, bool) {
	if ballot := selectHigher(a.highestQuorum, a.lock); ballot != nil {
		return ballot.Value, a.mayPrevote(ballot.Value, conditions)
	}
	if conditions.Now < a.computeFetchEnd() && !a.holdsPrevotedValues(conditions) {
		return chain.Hash{}, false
	}
	return conditions.BuildValue(), true
}

// mayPrevote applies the lock and the objection. A prevote quorum overrides the objection, because members may be locked
// on that value, and because it proves that at most f honest members objected.
func (a *Agreement) mayPrevote(value chain.Hash, conditions Conditions) bool {
	quorumView, hasQuorum := a.quorumViews[value]
	isUnlocked := a.lock == nil || a.lock.Value == value || (hasQuorum && quorumView >= a.lock.View)
	return isUnlocked && conditions.IsValid(value) && (hasQuorum || !conditions.ObjectsTo(value))
}

// IsBlocked reports whether the prevote for the current view's proposal is overdue at now. The member may lack the
// prevote quorum that overrides its lock or its objection.
func (a *Agreement) IsBlocked(now time.Duration) bool {
	return a.decision == nil && a.timer.isRunning && now >= a.computePrevoteTime() &&
		len(a.proposals[a.GetView()]) > 0 && !a.hasSigned(StepPrevote)
}
