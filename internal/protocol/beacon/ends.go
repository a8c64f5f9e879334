package beacon

import (
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// A clock-paced epoch ends at the start of its successor. But a node that was away may lack the true successor, because the
// chain repeats only the active epoch and later ones. So a node that learned of its successor only after that one's start
// signs no round of the epoch until f+1 members of one committee state the same last round.
// It states none itself until then, so such nodes never confirm each other, and f liars confirm nothing.
// A member whose chain node is behind may lack a cancellation, so it counts only if it holds this node's successor or active epoch.
// A confirmed end is not final: the cancellation of an epoch that the node lacks moves it, and the members may have lacked that
// cancellation. So the node keeps asking, and f+1 equal statements of a later end replace it.

// maxEndRetryDelay bounds the time between two requests for an epoch's last round.
const maxEndRetryDelay = 5 * time.Minute

// unscheduledEnd replaces the round of a statement that is only a lower bound, as behind a chain-paced successor. Its author
// may still be backfilling, so such statements confirm only that the epoch ends at the highest verified round.
const unscheduledEnd = math.MaxUint64

// endState holds what this node knows about a clock-paced epoch's end beyond the plan.
type endState struct {
	// isPreempted means that a chain-paced epoch has taken over, and no round shows that a successor ever started before it.
	isPreempted bool
	// isDisputed means that the successionCheck has found an earlier end than that of a successor which was stored on time.
	isDisputed bool
	// statements holds the last round according to each member that has replied, or unscheduledEnd.
	statements map[chain.ValidatorID]uint64
	// causes holds the number of the epoch that causes each of statements, or 0.
	causes map[chain.ValidatorID]uint64
	// holdsLaterEpoch marks the members that have shown that they hold one of listLaterCommittees.
	holdsLaterEpoch map[chain.ValidatorID]bool
	// confirmedRound is valid if isConfirmed.
	confirmedRound uint64
	isConfirmed    bool
	// confirmedCause is the epoch that f+1 of the statements of confirmedRound name, or 0.
	confirmedCause uint64
	// hadLaterRound means that this node held a round after confirmedRound at the confirmation.
	hadLaterRound bool
	requests      backoff
	// recheckUntil is set when any peer states an end after confirmedRound. It covers at least two requests.
	recheckUntil time.Duration
	// maxStatedRound is the last result of findMaxStatedRound. It outlasts the successionCheck.
	maxStatedRound uint64
	// onTimeAt is armed while the peers' clocks are before the end.
	onTimeAt timing.Deadline
}

// hasScheduledEnd reports whether all nodes can compute the epoch's last round from the announcements.
func (e *epochState) hasScheduledEnd() bool {
	return !e.IsChainPaced() && !e.End.IsZero() && !e.end.isPreempted && e.end.confirmedRound != unscheduledEnd
}

func (e *epochState) getScheduledLastRound() uint64 {
	return e.schedule.GetCurrentRound(e.End.Add(-time.Nanosecond))
}

// isPruned reports whether the epoch has returned to retention, and no peer has supplied one of its deleted rounds yet.
func (e *epochState) isPruned() bool {
	return e.WasPruned && e.isRetired() && e.Rounds.GetHighest() == 0
}

// isEndUnconfirmed reports whether this node lacks rounds that may be after the epoch's true end.
func (e *epochState) isEndUnconfirmed() bool {
	return (e.MayEndEarlier || e.end.isDisputed) && e.IsSuperseded && !e.end.isConfirmed && !e.IsCancelled && !e.isPruned() &&
		e.hasScheduledEnd() && e.Rounds.CountMissing(e.getScheduledLastRound()) > 0
}

// mayLackInsertedEpoch reports whether the rounds stop short of an end that nothing else puts in doubt. The chain may have
// announced an earlier successor after the one that this node stored.
func (e *epochState) mayLackInsertedEpoch() bool {
	return e.IsSuperseded && !e.MayEndEarlier && !e.end.isDisputed && !e.IsCancelled && !e.isPruned() &&
		e.hasScheduledEnd() && e.Rounds.GetHighest()+1 < e.getScheduledLastRound()
}

// mayEndLater reports whether the confirmed end is before the one in this node's plan.
func (e *epochState) mayEndLater() bool {
	return e.end.isConfirmed && !e.end.isPreempted && !e.IsCancelled && !e.isPruned() && e.getLastRound() < e.getScheduledLastRound()
}

// needsStatements reports whether the members' statements can change the epoch's last round.
func (e *epochState) needsStatements() bool { return e.isEndUnconfirmed() || e.mayEndLater() }

// needsCommitteeDials reports whether the requests for statements also go to unconnected members. After a confirmation they
// do so only on a sign of a later end: if too few members know that end to sign a round, no round shows it.
func (e *epochState) needsCommitteeDials(now time.Duration) bool {
	return e.isEndUnconfirmed() || (now < e.end.recheckUntil && e.mayEndLater())
}

// getLastRound returns the last round that members sign. Later ones exist if the end was once later.
func (e *epochState) getLastRound() uint64 {
	switch {
	case e.IsCancelled, e.isPruned():
		return 0
	case e.isEndUnconfirmed():
		return min(e.getScheduledLastRound(), e.Rounds.GetHighest())
	case e.hasScheduledEnd() && e.end.isConfirmed:
		return min(e.getScheduledLastRound(), e.end.confirmedRound)
	case e.hasScheduledEnd():
		return e.getScheduledLastRound()
	case e.isRetired() && !e.IsChainPaced():
		// A chain-paced successor starts at another time on each node, but the nodes converge on the highest round.
		return e.Rounds.GetHighest()
	}
	return math.MaxUint64
}

// endFinder determines the last rounds of superseded clock-paced epochs. It owns each endState.
type endFinder struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
	rounds *roundTable
	signer *signer
}

// advanceEnds updates each epoch's end, and asks for the unconfirmed ones.
func (f *endFinder) advanceEnds() {
	isPreempted := false
	for _, e := range slices.Backward(f.rounds.epochs) {
		e.end.isPreempted = isPreempted
		if e.IsEligible() && e.HasStarted && (e.IsChainPaced() || e.Rounds.GetHighest() > 0) {
			isPreempted = e.IsChainPaced()
		}
		// The first round after the confirmed end is evidence of a cancellation, so the confirmation starts again.
		if e.mayEndLater() && !e.end.hadLaterRound && e.Rounds.GetHighest() > e.end.confirmedRound {
			e.end = endState{}
		}
		if e.needsStatements() {
			f.advanceRequests(e)
		}
		if e.isEndUnconfirmed() {
			f.confirmByClocks(e)
		}
		f.advanceSuccession(e)
		f.publishStatement(e)
	}
}

func (f *endFinder) advanceRequests(e *epochState) {
	state := &e.end.requests
	if f.now.Monotonic >= state.dueAt {
		routes := f.peers.listVersion3Routes()
		// A node that is cut off starts again when it has links.
		if len(routes) == 0 {
			state.attemptCount = 0
		}
		for _, committee := range f.listCommittees(e) {
			routes = append(routes, f.peers.listMembers(committee, true)...)
			if state.attemptCount >= firstProbeAttempt && e.needsCommitteeDials(f.now.Monotonic) {
				f.dialCommittee(e, committee)
			}
		}
		f.requestLastRound(e, routes...)
		state.dueAt = f.now.Monotonic + timing.ComputeBackoff(retryDelay, maxEndRetryDelay, state.attemptCount)
		state.attemptCount++
	}
	f.outbox.WakeAt.ArmBy(state.dueAt)
}

// confirmByClocks confirms the own end of a member whose clock is ahead. If the successor has not started on the clocks of
// the members and of most dialed peers, it was not stored late. The first peers may be malicious, so that must hold for
// timing.RedialTime.
func (f *endFinder) confirmByClocks(e *epochState) {
	if e.ShareIndex == 0 {
		return
	}
	f.signer.updateConfirmedWall(e)
	links := slices.DeleteFunc(slices.Clone(f.peers.ListLinks()), func(link Link) bool { return !link.IsOutbound })
	lateCount := 0
	for _, link := range links {
		if offset, isKnown := f.peers.GetClockOffset(link.Peer); isKnown && !f.now.Wall.Add(offset).Before(e.End) {
			lateCount++
		}
	}
	switch {
	case !e.confirmedWall.Before(e.End) || 2*lateCount > len(links):
		e.end.onTimeAt.Stop()
		return
	case e.confirmedWall.IsZero():
		e.end.onTimeAt.Stop()
	case e.end.onTimeAt.IsDue(f.now.Monotonic):
		f.confirmEnd(e, e.getScheduledLastRound(), 0)
	default:
		e.end.onTimeAt.ArmBy(f.now.Monotonic + timing.RedialTime)
	}
	f.outbox.wakeAfter(f.now.Monotonic, clockPollInterval)
}

func (f *endFinder) confirmEnd(e *epochState, lastRound, cause uint64) {
	e.end.isConfirmed = true
	e.end.confirmedRound = lastRound
	e.end.confirmedCause = cause
	e.end.hadLaterRound = e.Rounds.GetHighest() > lastRound
	e.resetBackoff()
	f.outbox.WakeAt.ArmBy(f.now.Monotonic)
}

// dialCommittee leaves a non-member with the active committee, so that its dials do not grow with the number of epochs.
func (f *endFinder) dialCommittee(e, committee *epochState) {
	lacksLastRound := e.Rounds.GetHighest() < e.getScheduledLastRound()
	if e.IsStandby || (!e.isMember && (!committee.IsActive || !lacksLastRound)) {
		return
	}
	e.dials.addPeers(f.now.Monotonic, f.peers.listMembers(committee, false))
}

// listCommittees returns the epochs whose members can confirm the end of e: e itself, the active one, and the successor,
// whose key proves that a quorum stored it on time.
func (f *endFinder) listCommittees(e *epochState) []*epochState {
	return slices.DeleteFunc(slices.Clone(f.rounds.epochs), func(other *epochState) bool {
		isSuccessor := other.IsEligible() && other.Start.Equal(e.End)
		return other != e && !other.IsActive && !isSuccessor
	})
}

func (f *endFinder) listLaterCommittees(e *epochState) []*epochState {
	return slices.DeleteFunc(f.listCommittees(e), func(committee *epochState) bool { return committee == e })
}

// recordHeldEpoch notes that peer holds the key of heldEpoch, if that lets it confirm the end of e.
func (f *endFinder) recordHeldEpoch(e *epochState, peer chain.ValidatorID, heldEpoch uint64) {
	isHeld := func(later *epochState) bool { return later.Number == heldEpoch }
	if !e.needsStatements() || !slices.ContainsFunc(f.listLaterCommittees(e), isHeld) || !f.canConfirm(e, peer) {
		return
	}
	if e.end.holdsLaterEpoch == nil {
		e.end.holdsLaterEpoch = map[chain.ValidatorID]bool{}
	}
	e.end.holdsLaterEpoch[peer] = true
}

func (f *endFinder) canConfirm(e *epochState, peer chain.ValidatorID) bool {
	return slices.ContainsFunc(f.listCommittees(e), func(committee *epochState) bool { return committee.Announcement.ShareIndex(peer) != 0 })
}

// requestLastRound does nothing unless the end of e is in doubt.
func (f *endFinder) requestLastRound(e *epochState, routes ...Route) {
	if !e.needsStatements() && !e.succession.isRunning {
		return
	}
	var recipients []Route
	for _, route := range routes {
		if (e.succession.isRunning && !route.IsMesh) || f.canConfirm(e, route.Peer) {
			recipients = replaceRoute(recipients, route)
		}
	}
	if e.needsStatements() {
		// A peer replies only for an epoch that it holds, and in the order of the requests.
		unproven := slices.DeleteFunc(slices.Clone(recipients), func(route Route) bool { return e.end.holdsLaterEpoch[route.Peer] })
		for _, later := range f.listLaterCommittees(e) {
			f.outbox.sendMessage(unproven, Message{Key: Key{Epoch: later.Number}, Kind: KindLastRoundRequest})
		}
	}
	f.outbox.sendMessage(recipients, Message{Key: Key{Epoch: e.Number}, Kind: KindLastRoundRequest})
}

func (f *endFinder) handleRequest(e *epochState, from Route) {
	f.outbox.chargePeer(from.Peer, requestCost)
	f.sendStatement(e, f.computeStatement(e), from)
}

// computeStatement returns unknownEnd unless this node is certain of an end, which may be in the future.
func (f *endFinder) computeStatement(e *epochState) statedEnd {
	knowsEnd := e.isRetired() || (e.hasScheduledEnd() && !e.MayEndEarlier)
	if !knowsEnd || e.IsChainPaced() || e.isEndUnconfirmed() || e.isPruned() || (e.IsSuperseded && e.succession.isWaiting) {
		return unknownEnd
	}
	end := statedEnd{lastRound: e.getLastRound(), successor: e.Number, isLowerBound: !e.hasScheduledEnd() && !e.IsCancelled}
	if index := slices.IndexFunc(f.rounds.epochs, e.isEndedBy); index >= 0 {
		end.successor = f.rounds.epochs[index].Number
	}
	if end.isLowerBound {
		end.cause = f.findChainPacedSuccessor(e)
	} else if e.mayEndLater() {
		end.cause = e.end.confirmedCause
	}
	return end
}

// findChainPacedSuccessor returns the number of the chain-paced epoch that ends e in this node's plan, or 0.
func (f *endFinder) findChainPacedSuccessor(e *epochState) uint64 {
	for _, later := range f.listLaterEpochs(e) {
		if later.IsEligible() && later.IsChainPaced() && (e.End.IsZero() || e.end.isPreempted) {
			return later.Number
		}
	}
	return 0
}

// isEndedBy reports whether other is the cause of the epoch's last round.
func (e *epochState) isEndedBy(other *epochState) bool {
	switch {
	case e.IsCancelled || other == e:
		return false
	case e.hasScheduledEnd():
		return other.IsEligible() && other.Start.Equal(e.End) && e.getLastRound() == e.getScheduledLastRound()
	}
	return other.IsActive
}

// publishStatement tells the connected members when this node's statement has changed.
func (f *endFinder) publishStatement(e *epochState) {
	end := f.computeStatement(e)
	if end == e.publishedEnd {
		return
	}
	e.publishedEnd = end
	// A mesh connection may close with the epoch, so a link is preferred.
	routes := f.peers.listMembers(e, true)
	for _, route := range f.peers.listVersion3Routes() {
		if e.Announcement.ShareIndex(route.Peer) != 0 {
			routes = replaceRoute(routes, route)
		}
	}
	f.sendStatement(e, end, routes...)
}

func (f *endFinder) sendStatement(e *epochState, end statedEnd, routes ...Route) {
	f.outbox.sendMessage(routes, Message{
		Key: Key{e.Number, end.lastRound}, Kind: KindLastRound,
		Successor: end.successor, IsLowerBound: end.isLowerBound, Cause: end.cause,
	})
}

func (f *endFinder) handleStatement(e *epochState, peer chain.ValidatorID, message Message) {
	f.outbox.chargePeer(peer, requestCost)
	lastRound := message.Round
	f.recordSuccession(e, peer, statedEnd{lastRound, message.Successor, message.IsLowerBound, message.Cause})
	for _, other := range f.rounds.epochs {
		f.recordHeldEpoch(other, peer, e.Number)
	}
	f.recordHeldEpoch(e, peer, message.Successor)
	if lastRound == math.MaxUint64 || !e.needsStatements() {
		return
	}
	if e.isMember && e.mayEndLater() && !message.IsLowerBound && lastRound > e.getLastRound() {
		e.end.recheckUntil = f.now.Monotonic + 2*maxEndRetryDelay
	}
	if !e.end.holdsLaterEpoch[peer] {
		return
	}
	if successor := f.rounds.findEpoch(message.Successor); successor != nil && successor.IsCancelled {
		return
	}
	isLater := lastRound > e.getLastRound()
	if message.IsLowerBound {
		lastRound = unscheduledEnd
		isLater = e.Rounds.GetHighest() > e.getLastRound()
	}
	if e.end.statements == nil {
		e.end.statements = map[chain.ValidatorID]uint64{}
		e.end.causes = map[chain.ValidatorID]uint64{}
	}
	cause := message.Cause
	if !message.IsLowerBound && message.Successor != e.Number {
		cause = message.Successor
	}
	e.end.statements[peer], e.end.causes[peer] = lastRound, cause
	if e.end.isConfirmed && !isLater {
		return
	}
	hasSameRound := func(member chain.ValidatorID) bool {
		stated, found := e.end.statements[member]
		return found && stated == lastRound
	}
	if !f.exceedsFaultLimit(e, hasSameRound) {
		return
	}
	if !f.exceedsFaultLimit(e, func(member chain.ValidatorID) bool { return hasSameRound(member) && e.end.causes[member] == cause }) {
		cause = 0
	}
	f.confirmEnd(e, lastRound, cause)
}

// exceedsFaultLimit reports whether isCounted holds for f+1 members of one of listCommittees.
func (f *endFinder) exceedsFaultLimit(e *epochState, isCounted func(member chain.ValidatorID) bool) bool {
	return slices.ContainsFunc(f.listCommittees(e), func(committee *epochState) bool {
		count := 0
		for _, member := range committee.Announcement.Members {
			if isCounted(member.ID) {
				count++
			}
		}
		return count > committee.Announcement.FaultLimit()
	})
}
