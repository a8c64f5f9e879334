package beacon

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// successionWaitTime is the time in which a member that has just started connects to most others.
	successionWaitTime = 3 * time.Second
	// minIsolationTime without a peer exceeds that of an ordinary start.
	minIsolationTime = time.Second
	// successionInterval is the time between two requests while a limit holds. A cancellation can remove the successor.
	successionInterval = 4 * time.Second
	// maxUnansweredCount requests outlast a reconnection. After them a statement expires.
	maxUnansweredCount = 5
)

// statedEnd is the content of KindLastRound.
type statedEnd struct {
	lastRound, successor uint64
	isLowerBound         bool
	cause                uint64
}

// unknownEnd is the statement of a node that is certain of no end.
var unknownEnd = statedEnd{lastRound: math.MaxUint64}

type endStatement struct {
	statedEnd
	unansweredCount int
	// isAfterHandover means that the epoch was superseded when the statement arrived.
	isAfterHandover bool
}

// countRequest reports whether the statement has expired.
func (s *endStatement) countRequest() bool {
	s.unansweredCount++
	return s.unansweredCount > maxUnansweredCount
}

// successionCheck keeps members whose chain nodes are behind from continuing a clock-paced epoch that has ended.
//
// Every node states the epoch's last round, and the successor that causes it, to its connected members: on request, and when
// either changes. A member signs no round that is after the end according to f+1 other members, or to its gossip peers outside
// the committee. It ignores a statement whose successor its own plan covers. Without such statements it signs, as it must in a
// partition.
type successionCheck struct {
	// isRunning holds for a member until the epoch is superseded or cancelled, and for any node while mayLackInsertedEpoch.
	isRunning, wasSuperseded bool
	// isWaiting holds until waitEnd, so that the first replies precede the first signature.
	isWaiting                          bool
	waitEnd, advancedAt, nextRequestAt time.Duration
	// isolatedAt is armed while this node has no peer.
	isolatedAt timing.Deadline
	// statements holds the last statement of each member and of each gossip peer.
	statements map[chain.ValidatorID]*endStatement
	// nonMemberEnd is the last statement on which the other gossip peers agreed. It outlasts their links until it expires.
	nonMemberEnd endStatement
	lastRound    uint64
}

func (c *successionCheck) allowsRound(round uint64) bool {
	return !c.isRunning || (!c.isWaiting && round <= c.lastRound)
}

func (f *endFinder) advanceSuccession(e *epochState) {
	c, now := &e.succession, f.now.Monotonic
	if (!e.isMember || e.IsChainPaced() || e.IsSuperseded || e.IsCancelled) && !e.mayLackInsertedEpoch() {
		*c = successionCheck{wasSuperseded: e.IsSuperseded}
		return
	}
	if wasPaused := now-c.advancedAt > maxTimerInterval+successionWaitTime; !c.isRunning || wasPaused {
		f.startSuccession(e)
	}
	c.advancedAt = now
	if len(f.peers.meshPeers) == 0 && len(f.peers.ListLinks()) == 0 {
		c.isolatedAt.ArmBy(now + minIsolationTime)
	} else {
		f.endIsolation(e)
	}
	c.isWaiting = now < c.waitEnd
	if c.isWaiting {
		f.outbox.WakeAt.ArmBy(c.waitEnd)
	}
	f.updateLimit(e)
	if e.mayLackInsertedEpoch() {
		e.end.maxStatedRound = f.findMaxStatedRound(e)
	}
	if c.lastRound == math.MaxUint64 {
		return
	}
	if e.mayLackInsertedEpoch() && c.lastRound < e.getScheduledLastRound() {
		e.end.isDisputed = true
		f.outbox.WakeAt.ArmBy(now)
	}
	if now >= c.nextRequestAt {
		maps.DeleteFunc(c.statements, func(_ chain.ValidatorID, statement *endStatement) bool { return statement.countRequest() })
		if c.nonMemberEnd.countRequest() {
			c.nonMemberEnd = endStatement{statedEnd: unknownEnd}
		}
		f.askPeers(e)
		c.nextRequestAt = now + successionInterval
	}
	f.outbox.WakeAt.ArmBy(c.nextRequestAt)
}

func (f *endFinder) startSuccession(e *epochState) {
	c := &e.succession
	// A restart, a pause or the lack of a mesh may have kept statements from this member.
	isReturning := e.IsLoadedAtStart || c.isRunning || c.wasSuperseded
	if !c.isRunning {
		*c = successionCheck{isRunning: true, statements: map[chain.ValidatorID]*endStatement{}, nonMemberEnd: endStatement{statedEnd: unknownEnd}}
	}
	if isReturning {
		f.startWait(e)
	}
	f.askPeers(e)
}

// endIsolation makes a node that was without peers wait for statements, as after a start.
func (f *endFinder) endIsolation(e *epochState) {
	if e.succession.isolatedAt.IsDue(f.now.Monotonic) {
		f.startWait(e)
	}
	e.succession.isolatedAt.Stop()
}

// startWait does nothing unless this node lacks the last two due rounds.
func (f *endFinder) startWait(e *epochState) {
	if c := &e.succession; e.getDueRound(f.now.Wall) > e.Rounds.GetHighest()+1 {
		c.isWaiting, c.waitEnd = true, f.now.Monotonic+successionWaitTime
		f.outbox.WakeAt.ArmBy(c.waitEnd)
	}
}

func (f *endFinder) askPeers(e *epochState) {
	f.requestLastRound(e, slices.Concat(f.peers.listVersion3Routes(), f.peers.listMembers(e, true))...)
}

func (f *endFinder) recordSuccession(e *epochState, peer chain.ValidatorID, end statedEnd) {
	c := &e.succession
	if !c.isRunning {
		return
	}
	previous, previousLimit := c.statements[peer], c.lastRound
	c.statements[peer] = &endStatement{statedEnd: end, isAfterHandover: e.IsSuperseded}
	if previous == nil || previous.statedEnd != end {
		f.updateLimit(e)
	}
	if c.lastRound != previousLimit {
		f.outbox.wakeAfter(f.now.Monotonic, retryDelay)
	}
}

func (f *endFinder) updateLimit(e *epochState) {
	c := &e.succession
	f.updateNonMemberEnd(e)
	c.lastRound = f.getLimit(e, c.nonMemberEnd.statedEnd)
	committees := []*epochState{e}
	// Later committees count only after the handover, so they cannot stop the active epoch.
	if e.mayLackInsertedEpoch() {
		committees = f.listCommittees(e)
	}
	for _, committee := range committees {
		c.lastRound = min(c.lastRound, f.computeCommitteeLimit(e, committee))
	}
	if f.hasVerifiedSuccessorRound(e) {
		c.lastRound = min(c.lastRound, e.Rounds.GetHighest())
	}
}

// computeCommitteeLimit returns the lowest round after which e has ended according to f+1 members of committee, or math.MaxUint64.
// Members of a later committee must name an epoch that this node lacks. Otherwise they may only lack a cancellation.
func (f *endFinder) computeCommitteeLimit(e, committee *epochState) uint64 {
	var limits []uint64
	for _, member := range committee.Announcement.Members {
		statement := e.succession.statements[member.ID]
		if statement != nil && statement.statedEnd != unknownEnd && (committee == e || f.lacksNamedEpoch(statement.statedEnd)) {
			limits = append(limits, f.getLimit(e, statement.statedEnd))
		}
	}
	if faultLimit := committee.Announcement.FaultLimit(); len(limits) > faultLimit {
		slices.Sort(limits)
		return limits[faultLimit]
	}
	return math.MaxUint64
}

// hasVerifiedSuccessorRound reports whether a later eligible chain-paced epoch has a verified round. The plan supersedes e only
// after that round is synced, which a stalled disk delays.
// A non-member in a later committee ignores those after a clock-paced epoch with a round, so that it can still confirm the end.
func (f *endFinder) hasVerifiedSuccessorRound(e *epochState) bool {
	keepsEnd := !e.isMember && slices.ContainsFunc(f.listLaterCommittees(e), func(later *epochState) bool { return later.isMember })
	for _, later := range f.listLaterEpochs(e) {
		if later.IsEligible() && later.Rounds.GetHighest() > 0 && (later.IsChainPaced() || keepsEnd) {
			return later.IsChainPaced()
		}
	}
	return false
}

func (f *endFinder) listLaterEpochs(e *epochState) []*epochState {
	return f.rounds.epochs[slices.Index(f.rounds.epochs, e)+1:]
}

// getLimit returns math.MaxUint64 if this node's plan covers end.successor. A chain-paced one has no start time, so the plan
// covers it only with its first verified round, which supersedes e, or with its cancellation.
func (f *endFinder) getLimit(e *epochState, end statedEnd) uint64 {
	// A lower bound names the active epoch, and its cause may be a chain-paced one in between. If this node holds a cancelled
	// one, the author may only lack that cancellation, so it must name a cause that this node lacks.
	isCancelledChainPaced := func(later *epochState) bool { return later.IsCancelled && later.IsChainPaced() }
	lacksCause := f.lacksCause(end)
	if end.isLowerBound && e.mayLackInsertedEpoch() && (lacksCause || !slices.ContainsFunc(f.listLaterEpochs(e), isCancelledChainPaced)) {
		return end.lastRound
	}
	// An author that has skipped the cause learns of its cancellation only from the statements of the nodes that hold it.
	if e.mayLackInsertedEpoch() && !end.isLowerBound && f.isCauseCancelled(end) && !f.lacksStatedEpoch(e) {
		return math.MaxUint64
	}
	successor := f.rounds.findEpoch(end.successor)
	if end.successor != e.Number && successor != nil && (successor.IsCancelled || !successor.IsChainPaced()) {
		return math.MaxUint64
	}
	return end.lastRound
}

func (f *endFinder) lacksCause(end statedEnd) bool {
	return end.cause != 0 && f.rounds.findEpoch(end.cause) == nil
}

func (f *endFinder) lacksNamedEpoch(end statedEnd) bool {
	return f.rounds.findEpoch(end.successor) == nil || f.lacksCause(end)
}

func (f *endFinder) isCauseCancelled(end statedEnd) bool {
	cause := f.rounds.findEpoch(end.cause)
	return end.cause != 0 && cause != nil && cause.IsCancelled
}

// lacksStatedEpoch reports whether any peer states that e ends before e.End because of an epoch that this node lacks.
func (f *endFinder) lacksStatedEpoch(e *epochState) bool {
	for _, statement := range e.succession.statements {
		if statement.lastRound < e.getScheduledLastRound() && f.lacksNamedEpoch(statement.statedEnd) {
			return true
		}
	}
	return false
}

// findMaxStatedRound returns the highest end after the scheduled one that f+1 members of one committee state, or 0. This node may
// lack a cancellation, or they an inserted epoch, so the result only selects the error for an absent round.
func (f *endFinder) findMaxStatedRound(e *epochState) (maxRound uint64) {
	for _, candidate := range e.succession.statements {
		hasSameEnd := func(member chain.ValidatorID) bool {
			statement := e.succession.statements[member]
			return statement != nil && statement.isAfterHandover && statement.statedEnd == candidate.statedEnd
		}
		if candidate.lastRound != math.MaxUint64 && candidate.lastRound > max(maxRound, e.getScheduledLastRound()) && f.exceedsFaultLimit(e, hasSameEnd) {
			maxRound = candidate.lastRound
		}
	}
	return maxRound
}

// updateNonMemberEnd looks for a statement of the gossip peers outside the committee. No fault limit holds for them, so one
// honest dialed peer must suffice to prevent a false end: every dialed non-member must agree. In a network with few non-members
// all of those can be malicious, so they must also be most of the dialed peers, most of all peers, and more than minDialedFaultLimit.
func (f *endFinder) updateNonMemberEnd(e *epochState) {
	c := &e.succession
	isDialed := map[chain.ValidatorID]bool{}
	for _, link := range f.peers.ListLinks() {
		isDialed[link.Peer] = isDialed[link.Peer] || link.IsOutbound
	}
	type tally struct {
		peerCount, dialedCount, unansweredCount int
		// cause is 0 unless all dialed peers of the tally name it.
		cause uint64
	}
	tallies, dialedCount, dialedNonMemberCount := map[statedEnd]tally{}, 0, 0
	for peer, isOutbound := range isDialed {
		if isOutbound {
			dialedCount++
		}
		if e.Announcement.ShareIndex(peer) != 0 {
			continue
		}
		if isOutbound {
			dialedNonMemberCount++
		}
		if statement := c.statements[peer]; statement != nil {
			// A peer that has skipped the chain-paced epoch agrees on the end without naming it.
			end := statement.statedEnd
			end.cause = 0
			votes := tallies[end]
			votes.peerCount++
			votes.unansweredCount = max(votes.unansweredCount, statement.unansweredCount)
			if isOutbound {
				if votes.dialedCount == 0 {
					votes.cause = statement.cause
				} else if votes.cause != statement.cause {
					votes.cause = 0
				}
				votes.dialedCount++
			}
			tallies[end] = votes
		}
	}
	for end, votes := range tallies {
		isMajority := votes.peerCount > max(len(isDialed)/2, minDialedFaultLimit) && votes.dialedCount > dialedCount/2
		if isMajority && votes.dialedCount == dialedNonMemberCount {
			end.cause = votes.cause
			c.nonMemberEnd = endStatement{statedEnd: end, unansweredCount: votes.unansweredCount}
		}
	}
	if len(c.statements) > len(isDialed)+len(e.Announcement.Members) {
		maps.DeleteFunc(c.statements, func(peer chain.ValidatorID, _ *endStatement) bool {
			_, hasLink := isDialed[peer]
			return !hasLink && e.Announcement.ShareIndex(peer) == 0
		})
	}
}
