package agreement

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ViewKind says where the value of a view comes from.
type ViewKind uint8

const (
	// ScheduledView has one proposer, which everybody knows in advance. One of MaxFaultyCount+1 such views has an honest
	// proposer, but the faulty members may have all earlier turns.
	ScheduledView ViewKind = iota
	// LeaderlessView has no proposer. Each member prevotes its own value, so it decides if q values are equal.
	// In view 1 a member first obtains the values of view 0, so its own is their union.
	LeaderlessView
	// LotteryView has several proposers with unpredictable ranks, and members prevote the proposal of the lowest. A
	// silent member costs nothing, and a malicious one has the lowest rank with a probability below 1/3.
	LotteryView
)

// HopTimes holds estimates of a hop: the time in which a message of each member reaches the others.
type HopTimes struct {
	// Minimum is equal on all members.
	Minimum time.Duration
	// Local is the time that this member's own disk and CPU need per hop.
	Local time.Duration
	// Measured includes Local and the delay of the network.
	Measured time.Duration
}

// The times of a view are multiples of a hop, counted from its start. Proposers learn the locks in the
// first hop, their proposals arrive in the second, and voters fetch what they lack in the third.
const (
	proposalHop = iota + 1
	prevoteHop
	timeoutHop
)

const (
	// maxHopDoublings limits the growth of the hop time. It doubles every MaxFaultyCount+1 views, so malicious proposers
	// alone double it at most once.
	maxHopDoublings = 6
	// With a lottery, the hop time also doubles every two views from firstLongView to lastLongView. Malicious members fail
	// all earlier views in at most one agreement of 27, so a slow honest member is the likelier cause. The growth ends
	// because the remaining views would otherwise make the worst case last hours.
	firstLongView = 5
	lastLongView  = 12
	// Without a lottery, malicious proposers can fail those views at will. There, each prevote quorum that gave no decision
	// extends one view instead, because its last vote may have been slow. The minimum hop time doubles with each, up to
	// maxExtensionDoublings times. Malicious members can cause such quorums too, so at most maxExtendedViewCount views are extended.
	maxExtensionDoublings = 4
	maxExtendedViewCount  = 6
)

// CountMaxFaulty returns the number of the lightest members that together weigh at most f. It is f if every weight is 1.
func CountMaxFaulty(members *committee.Committee) int {
	weights := make([]committee.Weight, members.CountMembers())
	for index := range weights {
		weights[index] = members.GetWeight(index + 1)
	}
	slices.Sort(weights)
	count := 0
	for remaining := members.GetFaultLimit(); weights[count] <= remaining; count++ {
		remaining -= weights[count]
	}
	return count
}

// ClassifyView returns the kind of a view. It reads only MaxFaultyCount, HasLottery and LastLeaderlessView.
func (c Config) ClassifyView(view uint32) ViewKind {
	switch {
	case !c.HasLottery || int(view) > c.MaxFaultyCount:
		return ScheduledView
	case view <= c.LastLeaderlessView:
		return LeaderlessView
	default:
		return LotteryView
	}
}

// ComputeViewTimeout returns how long a member stays in a view in which it has signed voteCount votes, from 0 to 2.
func (c Config) ComputeViewTimeout(view uint32, voteCount int, hopTime time.Duration) time.Duration {
	var hopCount int
	switch {
	case c.ClassifyView(view) == ScheduledView:
		// A vote adds a whole timeout, because without relays it needs a sync to cross a missing link.
		hopCount = timeoutHop * (1 + voteCount)
	case view == 0:
		// After their prevotes, members fetch each other's values in one hop, and their entries in the next.
		hopCount = 2 * max(1, voteCount)
	default:
		hopCount = timeoutHop + voteCount
	}
	return time.Duration(hopCount) * c.scaleHopTime(view, hopTime)
}

func (c Config) scaleHopTime(view uint32, hopTime time.Duration) time.Duration {
	doublings := min(int(view)/(c.MaxFaultyCount+1), maxHopDoublings)
	if c.HasLottery && view >= firstLongView && view <= lastLongView {
		doublings = max(doublings, 1+int(view-firstLongView)/2)
	}
	return hopTime << doublings
}

// viewTimer starts when the member is ready, and again in each view. Every honest member prevotes in a leaderless
// view 0, so there the timeout starts only with the q-th prevote.
type viewTimer struct {
	isRunning bool
	view      uint32
	startedAt time.Duration
	// hop is that of the last Conditions.
	hop                            HopTimes
	hasLostLottery, awaitsPrevotes bool
	// extendedHopTime is 0 unless the view is extended.
	extendedHopTime time.Duration
}

func (a *Agreement) updateTimer(conditions Conditions) {
	if !conditions.IsReady {
		return
	}
	if view := a.GetView(); !a.timer.isRunning || a.timer.view != view {
		a.timer = viewTimer{isRunning: true, view: view, startedAt: conditions.Now}
		a.timer.awaitsPrevotes = a.config.HasLottery && view == 0
		if !a.config.HasLottery && a.extendedViewCount < min(a.quorumCount, maxExtendedViewCount) && a.highestQuorum.View < view {
			a.extendedViewCount++
			a.timer.extendedHopTime = conditions.Hop.Minimum << min(a.extendedViewCount, maxExtensionDoublings)
		}
	}
	if a.timer.awaitsPrevotes && a.getVoters(0).HasQuorum() {
		a.timer.awaitsPrevotes = false
		a.timer.startedAt = conditions.Now
	}
	a.timer.hop = conditions.Hop
}

func (a *Agreement) computeHopEnd(hop int, hopTime time.Duration) time.Duration {
	return a.timer.startedAt + time.Duration(hop)*a.config.scaleHopTime(a.timer.view, hopTime)
}

// computeProposalTime leaves time to collect locks, if there can be any. A lottery view follows a view in which the
// values differed, so its proposers always wait, for the items that made them differ. A message takes half a hop,
// so a proposer whose own delay exceeds the other half starts that much earlier.
func (a *Agreement) computeProposalTime() time.Duration {
	switch {
	case !a.isScheduled(a.timer.view):
		return a.computeHopEnd(proposalHop, a.timer.hop.Minimum) - max(0, a.timer.hop.Local-a.timer.hop.Minimum/2)
	case a.timer.view > 0 && a.isLockPossible:
		return a.computeHopEnd(proposalHop, a.timer.hop.Measured)
	default:
		return a.timer.startedAt
	}
}

// computePrevoteTime leaves time for all proposals of a lottery. Like computeProposalTime it uses no time that peers
// influence, because they could make one member prevote before the others propose. A slow member may have entered the
// view on its own request, a commit ahead of the others. It waits that much longer, unless an honest member has prevoted.
func (a *Agreement) computePrevoteTime() time.Duration {
	if a.config.ClassifyView(a.timer.view) == LotteryView && !a.getVoters(a.timer.view).ExceedsFaultLimit() {
		return a.computeHopEnd(prevoteHop, a.timer.hop.Minimum) + a.timer.hop.Local
	}
	return a.timer.startedAt
}

// computeFetchEnd returns until when a member in a leaderless view 1 waits for the values of view 0.
func (a *Agreement) computeFetchEnd() time.Duration {
	if a.timer.view == 0 || a.config.ClassifyView(a.timer.view) != LeaderlessView {
		return a.timer.startedAt
	}
	return a.computeHopEnd(prevoteHop, a.timer.hop.Measured)
}

func (a *Agreement) computeViewEnd(hopTime time.Duration) time.Duration {
	voteCount := 0
	for _, step := range []Step{StepPrevote, StepPrecommit} {
		if a.hasSigned(step) {
			voteCount++
		}
	}
	return a.timer.startedAt + a.config.ComputeViewTimeout(a.timer.view, voteCount, hopTime)
}

// computeTimeoutTime returns when this member asks for the next view. That is earlier once f+1 members have asked, so that
// all enter the next view together. Members become ready at different times, so view 0 is never cut short.
func (a *Agreement) computeTimeoutTime() time.Duration {
	hopTime := max(a.timer.hop.Measured, a.timer.extendedHopTime)
	switch view := a.timer.view; {
	case view == 0 || a.supported.view <= view:
	case a.isScheduled(view):
		// f of the requests may be malicious, and one from a member that only lacks a link to the proposer.
		hopTime = hopTime * prevoteHop / timeoutHop
	default:
		hopTime = 0
	}
	// A slow member whose vote the quorum lacks must get to vote.
	return a.computeViewEnd(max(hopTime, a.timer.hop.Local))
}

// computeJoinTime returns when a member that is still in its view asks for a distant one that f+1 members ask for. Any
// sooner, one member's wrong suspicions and f malicious requests would skip honest proposers.
func (a *Agreement) computeJoinTime() time.Duration {
	return a.computeTimeoutTime() + timeoutHop*a.timer.hop.Measured
}

// selectViewChange returns the view to ask for, or 0.
func (a *Agreement) selectViewChange(conditions Conditions) uint32 {
	view, requested := a.GetView(), a.GetRequestedView(a.config.Self)
	hasTimedOut := !a.timer.awaitsPrevotes && conditions.Now >= a.computeTimeoutTime()
	switch {
	case requested <= view && (hasTimedOut || a.hasFailedProposer(conditions) || a.isSplit(conditions)):
		next := view + 1
		for next <= view+uint32(a.config.MaxFaultyCount) && a.isSkipped(next, conditions) {
			next++
		}
		return next
	case requested < min(view, a.supported.view):
		// Other members may need this request to enter the view.
		return min(view, a.supported.view)
	case requested < a.supported.view && hasTimedOut && conditions.Now >= a.computeJoinTime():
		return a.supported.view
	default:
		return 0
	}
}

// hasFailedProposer ends a scheduled view before its timeout. Two proposals split the prevotes.
func (a *Agreement) hasFailedProposer(conditions Conditions) bool {
	view := a.GetView()
	if len(a.proposals[view]) == 0 {
		return a.isSkipped(view, conditions)
	}
	return a.isScheduled(view) && len(a.proposals[view]) > 1
}

// isSplit ends a leaderless view without a quorum before its timeout, if no prevote is awaited and no value is left to fetch.
func (a *Agreement) isSplit(conditions Conditions) bool {
	view := a.GetView()
	voters := a.getVoters(view)
	if a.config.ClassifyView(view) != LeaderlessView || !voters.HasQuorum() || a.highestQuorum != nil || !a.holdsPrevotedValues(conditions) {
		return false
	}
	return !slices.ContainsFunc(a.config.Proposers, func(member int) bool {
		// A silent member may only be slow. Its value can wait for another leaderless view, but a proposer must know it.
		return !voters.Contains(member) && !conditions.IsSuspected(member) && (view == a.config.LastLeaderlessView || !conditions.IsSilent(member))
	})
}

func (a *Agreement) holdsPrevotedValues(conditions Conditions) bool {
	for ballot := range a.prevoteWeights {
		if !conditions.IsValid(ballot.Value) {
			return false
		}
	}
	return true
}

// isSkipped applies suspicion only to each member's first turn. In a sparsely connected mesh every proposer is
// suspected by someone, and later turns leave time to relay a proposal.
func (a *Agreement) isSkipped(view uint32, conditions Conditions) bool {
	return a.isScheduled(view) && view < uint32(len(a.config.Proposers)) && conditions.IsSuspected(a.getScheduledProposer(view))
}

func (a *Agreement) isScheduled(view uint32) bool {
	return a.config.ClassifyView(view) == ScheduledView
}

func (a *Agreement) getScheduledProposer(view uint32) int {
	return a.config.Proposers[view%uint32(len(a.config.Proposers))]
}

// AddDeadlines adds the times at which Next may return a statement without new input.
func (a *Agreement) AddDeadlines(now time.Duration, wake *timing.Deadline) {
	if a.decision != nil || !a.timer.isRunning || a.timer.awaitsPrevotes {
		return
	}
	wake.ArmByNext(now, a.computeProposalTime(), a.computePrevoteTime(), a.computeFetchEnd(), a.computeTimeoutTime(), a.computeJoinTime())
}
