package agreement

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// RoundKind says where the value of a round comes from.
type RoundKind uint8

const (
	// ScheduledRound has one proposer, which everybody knows in advance. One of MaxFaultyCount+1 such rounds has an honest
	// proposer, but the faulty members may have all earlier turns.
	ScheduledRound RoundKind = iota
	// LeaderlessRound has no proposer. Each member prevotes its own value, so it decides if q values are equal.
	// In round 1 a member first obtains the values of round 0, so its own is their union.
	LeaderlessRound
	// LotteryRound has several proposers with unpredictable ranks, and members prevote the proposal of the lowest. A
	// silent member costs nothing, and a malicious one has the lowest rank with a probability below 1/3.
	LotteryRound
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

// The times of a round are multiples of a hop, counted from its start. Proposers learn the locks in the
// first hop, their proposals arrive in the second, and voters fetch what they lack in the third.
const (
	proposalHop = iota + 1
	prevoteHop
	timeoutHop
)

const (
	// maxHopDoublings limits the growth of the hop time. It doubles every MaxFaultyCount+1 rounds, so malicious proposers
	// alone double it at most once.
	maxHopDoublings = 6
	// With a lottery, the hop time also doubles every two rounds from firstLongRound to lastLongRound. Malicious members fail
	// all earlier rounds in at most one agreement of 27, so a slow honest member is the likelier cause. The growth ends
	// because the remaining rounds would otherwise make the worst case last hours.
	firstLongRound = 5
	lastLongRound  = 12
	// Without a lottery, malicious proposers can fail those rounds at will. There, each prevote quorum that gave no decision
	// extends one round instead, because its last vote may have been slow. The minimum hop time doubles with each, up to
	// maxExtensionDoublings times. Malicious members can cause such quorums too, so at most maxExtendedRoundCount rounds are extended.
	maxExtensionDoublings = 4
	maxExtendedRoundCount = 6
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

// ClassifyRound returns the kind of a round. It reads only MaxFaultyCount, HasLottery and LastLeaderlessRound.
func (c Config) ClassifyRound(round uint32) RoundKind {
	switch {
	case !c.HasLottery || int(round) > c.MaxFaultyCount:
		return ScheduledRound
	case round <= c.LastLeaderlessRound:
		return LeaderlessRound
	default:
		return LotteryRound
	}
}

// ComputeRoundTimeout returns how long a member stays in a round in which it has signed voteCount votes, from 0 to 2.
func (c Config) ComputeRoundTimeout(round uint32, voteCount int, hopTime time.Duration) time.Duration {
	var hopCount int
	switch {
	case c.ClassifyRound(round) == ScheduledRound:
		// A vote adds a whole timeout, because without relays it needs a sync to cross a missing link.
		hopCount = timeoutHop * (1 + voteCount)
	case round == 0:
		// After their prevotes, members fetch each other's values in one hop, and their entries in the next.
		hopCount = 2 * max(1, voteCount)
	default:
		hopCount = timeoutHop + voteCount
	}
	return time.Duration(hopCount) * c.scaleHopTime(round, hopTime)
}

func (c Config) scaleHopTime(round uint32, hopTime time.Duration) time.Duration {
	doublings := min(int(round)/(c.MaxFaultyCount+1), maxHopDoublings)
	if c.HasLottery && round >= firstLongRound && round <= lastLongRound {
		doublings = max(doublings, 1+int(round-firstLongRound)/2)
	}
	return hopTime << doublings
}

// roundTimer starts when the member is ready, and again in each round. Every honest member prevotes in a leaderless
// round 0, so there the timeout starts only with the q-th prevote.
type roundTimer struct {
	isRunning bool
	round     uint32
	startedAt time.Duration
	// hop is that of the last Conditions.
	hop                            HopTimes
	hasLostLottery, awaitsPrevotes bool
	// extendedHopTime is 0 unless the round is extended.
	extendedHopTime time.Duration
}

func (a *Agreement) updateTimer(conditions Conditions) {
	if !conditions.IsReady {
		return
	}
	if round := a.GetRound(); !a.timer.isRunning || a.timer.round != round {
		a.timer = roundTimer{isRunning: true, round: round, startedAt: conditions.Now}
		a.timer.awaitsPrevotes = a.config.HasLottery && round == 0
		if !a.config.HasLottery && a.extendedRoundCount < min(a.quorumCount, maxExtendedRoundCount) && a.highestQuorum.Round < round {
			a.extendedRoundCount++
			a.timer.extendedHopTime = conditions.Hop.Minimum << min(a.extendedRoundCount, maxExtensionDoublings)
		}
	}
	if a.timer.awaitsPrevotes && a.getVoters(0).HasQuorum() {
		a.timer.awaitsPrevotes = false
		a.timer.startedAt = conditions.Now
	}
	a.timer.hop = conditions.Hop
}

func (a *Agreement) computeHopEnd(hop int, hopTime time.Duration) time.Duration {
	return a.timer.startedAt + time.Duration(hop)*a.config.scaleHopTime(a.timer.round, hopTime)
}

// computeProposalTime leaves time to collect locks, if there can be any. A lottery round follows a round in which the
// values differed, so its proposers always wait, for the items that made them differ. A message takes half a hop,
// so a proposer whose own delay exceeds the other half starts that much earlier.
func (a *Agreement) computeProposalTime() time.Duration {
	switch {
	case !a.isScheduled(a.timer.round):
		return a.computeHopEnd(proposalHop, a.timer.hop.Minimum) - max(0, a.timer.hop.Local-a.timer.hop.Minimum/2)
	case a.timer.round > 0 && a.isLockPossible:
		return a.computeHopEnd(proposalHop, a.timer.hop.Measured)
	default:
		return a.timer.startedAt
	}
}

// computePrevoteTime leaves time for all proposals of a lottery. Like computeProposalTime it uses no time that peers
// influence, because they could make one member prevote before the others propose. A slow member may have entered the
// round on its own request, a commit ahead of the others. It waits that much longer, unless an honest member has prevoted.
func (a *Agreement) computePrevoteTime() time.Duration {
	if a.config.ClassifyRound(a.timer.round) == LotteryRound && !a.getVoters(a.timer.round).ExceedsFaultLimit() {
		return a.computeHopEnd(prevoteHop, a.timer.hop.Minimum) + a.timer.hop.Local
	}
	return a.timer.startedAt
}

// computeFetchEnd returns until when a member in a leaderless round 1 waits for the values of round 0.
func (a *Agreement) computeFetchEnd() time.Duration {
	if a.timer.round == 0 || a.config.ClassifyRound(a.timer.round) != LeaderlessRound {
		return a.timer.startedAt
	}
	return a.computeHopEnd(prevoteHop, a.timer.hop.Measured)
}

func (a *Agreement) computeRoundEnd(hopTime time.Duration) time.Duration {
	voteCount := 0
	for _, step := range []Step{StepPrevote, StepPrecommit} {
		if a.hasSigned(step) {
			voteCount++
		}
	}
	return a.timer.startedAt + a.config.ComputeRoundTimeout(a.timer.round, voteCount, hopTime)
}

// computeTimeoutTime returns when this member asks for the next round. That is earlier once f+1 members have asked, so that
// all enter the next round together. Members become ready at different times, so round 0 is never cut short.
func (a *Agreement) computeTimeoutTime() time.Duration {
	hopTime := max(a.timer.hop.Measured, a.timer.extendedHopTime)
	switch round := a.timer.round; {
	case round == 0 || a.supported.round <= round:
	case a.isScheduled(round):
		// f of the requests may be malicious, and one from a member that only lacks a link to the proposer.
		hopTime = hopTime * prevoteHop / timeoutHop
	default:
		hopTime = 0
	}
	// A slow member whose vote the quorum lacks must get to vote.
	return a.computeRoundEnd(max(hopTime, a.timer.hop.Local))
}

// computeJoinTime returns when a member that is still in its round asks for a distant one that f+1 members ask for. Any
// sooner, one member's wrong suspicions and f malicious requests would skip honest proposers.
func (a *Agreement) computeJoinTime() time.Duration {
	return a.computeTimeoutTime() + timeoutHop*a.timer.hop.Measured
}

// selectRoundChange returns the round to ask for, or 0.
func (a *Agreement) selectRoundChange(conditions Conditions) uint32 {
	round, requested := a.GetRound(), a.GetRequestedRound(a.config.Self)
	hasTimedOut := !a.timer.awaitsPrevotes && conditions.Now >= a.computeTimeoutTime()
	switch {
	case requested <= round && (hasTimedOut || a.hasFailedProposer(conditions) || a.isSplit(conditions)):
		next := round + 1
		for next <= round+uint32(a.config.MaxFaultyCount) && a.isSkipped(next, conditions) {
			next++
		}
		return next
	case requested < min(round, a.supported.round):
		// Other members may need this request to enter the round.
		return min(round, a.supported.round)
	case requested < a.supported.round && hasTimedOut && conditions.Now >= a.computeJoinTime():
		return a.supported.round
	default:
		return 0
	}
}

// hasFailedProposer ends a scheduled round before its timeout. Two proposals split the prevotes.
func (a *Agreement) hasFailedProposer(conditions Conditions) bool {
	round := a.GetRound()
	if len(a.proposals[round]) == 0 {
		return a.isSkipped(round, conditions)
	}
	return a.isScheduled(round) && len(a.proposals[round]) > 1
}

// isSplit ends a leaderless round without a quorum before its timeout, if no prevote is awaited and no value is left to fetch.
func (a *Agreement) isSplit(conditions Conditions) bool {
	round := a.GetRound()
	voters := a.getVoters(round)
	if a.config.ClassifyRound(round) != LeaderlessRound || !voters.HasQuorum() || a.highestQuorum != nil || !a.holdsPrevotedValues(conditions) {
		return false
	}
	return !slices.ContainsFunc(a.config.Proposers, func(member int) bool {
		// A silent member may only be slow. Its value can wait for another leaderless round, but a proposer must know it.
		return !voters.Contains(member) && !conditions.IsSuspected(member) && (round == a.config.LastLeaderlessRound || !conditions.IsSilent(member))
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
func (a *Agreement) isSkipped(round uint32, conditions Conditions) bool {
	return a.isScheduled(round) && round < uint32(len(a.config.Proposers)) && conditions.IsSuspected(a.getScheduledProposer(round))
}

func (a *Agreement) isScheduled(round uint32) bool {
	return a.config.ClassifyRound(round) == ScheduledRound
}

func (a *Agreement) getScheduledProposer(round uint32) int {
	return a.config.Proposers[round%uint32(len(a.config.Proposers))]
}

// AddDeadlines adds the times at which Next may return a statement without new input.
func (a *Agreement) AddDeadlines(now time.Duration, wake *timing.Deadline) {
	if a.decision != nil || !a.timer.isRunning || a.timer.awaitsPrevotes {
		return
	}
	wake.ArmByNext(now, a.computeProposalTime(), a.computePrevoteTime(), a.computeFetchEnd(), a.computeTimeoutTime(), a.computeJoinTime())
}
