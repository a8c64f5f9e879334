package history

import (
	"slices"
	"time"
)

// checkTimelySuccess checks G3: with at most f faulty members, no other member is without its key at the deadline.
func (e *epochChecker) checkTimelySuccess() {
	start, deadline := e.announcement.CeremonyStart, e.announcement.Deadline
	isFaulty := func(member validatorID) bool {
		// A member that receives the announcement in the second half of the ceremony counts as faulty.
		announcedAt, isAnnounced := e.announcedAt[member]
		return !isAnnounced || announcedAt.After(start.Add(deadline.Sub(start)/2)) || e.faults.hasFault(member, start, deadline)
	}
	if e.announcement.SumWeights(isFaulty) > e.announcement.GetFaultLimit() || e.mayBeCancelledAt(deadline) {
		return
	}
	for view := range e.views.visitReplies {
		if e.announcement.GetShareIndex(view.node) == 0 || isFaulty(view.node) || e.faults.hasFault(view.node, deadline, view.end, FaultDiskLost, FaultDuplicate) {
			continue
		}
		if isSuccess := view.value.State == stateSucceeded; isSuccess || view.start.After(deadline) {
			e.assert(TimelySuccess, isSuccess, "%s reports %s after the deadline, although at most weight %d was faulty",
				view.instance, view.value.State, e.announcement.GetFaultLimit())
		}
	}
}

// sumWeights returns the weight of the members at whose position, from 0, isIncluded is true.
func (e *epochChecker) sumWeights(isIncluded []bool) (sum int) {
	for index, member := range e.announcement.Members {
		if index < len(isIncluded) && isIncluded[index] {
			sum += member.GetWeight()
		}
	}
	return sum
}

func (e *epochChecker) isMajority(weight int) bool { return 2*weight > e.announcement.GetTotalWeight() }

// checkUniqueOutcome checks that G4's success excludes failure.
func (e *epochChecker) checkUniqueOutcome() {
	instances := map[bool]string{} // By whether the instance reports a key.
	for view := range e.states.visitReplies {
		if view.value.hasOutcome() {
			instances[view.value.hasKey()] = view.instance
		}
	}
	for certificate := range e.certificates.visitReplies {
		instances[certificate.value.IsSuccess()] = certificate.instance
	}
	e.assert(CleanFailure, len(instances) < 2, "%s reports a key, but %s reports failed", instances[true], instances[false])
}

// checkCleanFailure checks the rest of G4: success needs a quorum, and every node declares an outcome at the deadline.
func (e *epochChecker) checkCleanFailure() {
	success, hasSuccess := e.findEarliest(stateSucceeded, stateCertified)
	stoppedWeight := e.announcement.SumWeights(func(member validatorID) bool {
		return e.faults.isStoppedThroughout(member, e.announcement.CeremonyStart, e.announcement.Deadline)
	})
	if stoppedWeight > e.announcement.GetFaultLimit() {
		e.assert(CleanFailure, !hasSuccess, "%s reports a key, although weight %d was stopped until the deadline", success.instance, stoppedWeight)
	}
	for _, views := range e.views {
		replies := slices.DeleteFunc(slices.Clone(views), func(view observation[epochView]) bool { return view.value == nil })
		e.checkDeadlineStates(replies)
		e.checkTimedOut(replies)
	}
	e.checkAbortsMeet()
}

// checkAbortsMeet checks that a majority of fault-free members that did not confirm reaches failed: each of them must
// abort, and they can reach each other.
func (e *epochChecker) checkAbortsMeet() {
	start := e.announcement.CeremonyStart
	timedOut := map[validatorID]bool{}
	for view := range e.views.visitReplies {
		if view.value.State == stateTimedOut && !view.value.hasConfirmed && e.isAnnouncedBefore(view.node, start) &&
			e.isOverdue(view, e.announcement.Deadline, ReactionTimeLimit) && e.isOverdue(view, start, AbortDelay+ReactionTimeLimit) &&
			!e.mayBeCancelledAt(view.end) && !e.faults.hasFault(view.node, start, view.end) {
			timedOut[view.node] = true
		}
	}
	if weight := e.announcement.SumWeights(func(member validatorID) bool { return timedOut[member] }); weight > 0 {
		e.assert(CleanFailure, !e.isMajority(weight), "fault-free members of weight %d without a confirmation remain timed_out, expected failed", weight)
	}
}

func (e *epochChecker) checkDeadlineStates(views []observation[epochView]) {
	deadline := e.announcement.Deadline
	for _, view := range views {
		state := view.value.State
		if state == stateFailed || (state == stateTimedOut && !e.hasWrongClock(view)) {
			e.assert(CleanFailure, view.end.After(deadline.Add(-clockTolerance)), "%s reports %s before the deadline", view.instance, state)
		}
		if e.isOverdue(view, deadline, ReactionTimeLimit) {
			e.assert(CleanFailure, state != stateRunning, "%s still reports running %s after the deadline", view.instance, ReactionTimeLimit)
		}
	}
	if failure, ok := findFirst(views, stateFailed); ok {
		for _, certificate := range e.certificates[failure.instance] {
			if isOnSameDisk(e.faults, failure, certificate) {
				e.assert(CleanFailure, certificate.value != nil, "%s reported failed, then served no certificate (status %d)", failure.instance, certificate.status)
			}
		}
	}
}

// checkTimedOut checks that a node does not confirm after it timed out, and that it leaves that state when
// it holds the signatures for a certificate.
func (e *epochChecker) checkTimedOut(views []observation[epochView]) {
	timedOutUnconfirmed := false
	certifiableSince := endOfTime
	for _, view := range views {
		if timedOutUnconfirmed && !e.faults.mayLackOwnVotes(view.node, e.announcement.CeremonyStart) {
			e.assert(CleanFailure, !view.value.hasConfirmed, "%s confirmed after it reported timed_out", view.instance)
		}
		if view.value.State != stateTimedOut || e.hasWrongClock(view) {
			continue
		}
		timedOutUnconfirmed = timedOutUnconfirmed || !view.value.hasConfirmed
		abortedWeight, confirmedWeight := e.sumWeights(view.value.aborted), e.sumWeights(view.value.confirmed)
		isCertifiable := e.isMajority(abortedWeight) || confirmedWeight >= e.announcement.GetQuorum()
		if isCertifiable && view.end.Before(certifiableSince) {
			certifiableSince = view.end
		}
		e.assert(CleanFailure, !isCertifiable || !e.isOverdue(view, certifiableSince, ReactionTimeLimit),
			"%s remains timed_out with aborts of weight %d and confirmations of weight %d", view.instance, abortedWeight, confirmedWeight)
	}
}

// hasWrongClock reports whether view may show a timed_out that the return of the clock reverses.
func (e *epochChecker) hasWrongClock(view observation[epochView]) bool {
	return e.faults.hasFault(view.node, view.start.Add(-ReactionTimeLimit), view.end, FaultWrongClock)
}

// isOverdue reports whether view was requested more than limit after since, and its node had no fault within limit.
func (e *epochChecker) isOverdue(view observation[epochView], since time.Time, limit time.Duration) bool {
	windowStart := view.start.Add(-limit)
	return windowStart.After(since) && !e.faults.hasFault(view.node, windowStart, view.end)
}

func (e *epochChecker) isMalicious(member validatorID) bool {
	return e.faults.hasFault(member, e.announcement.CeremonyStart, e.announcement.CeremonyStart, FaultMalicious)
}

// checkAccusations checks the first half of G6: only a malicious member is disqualified or proven to cheat.
func (e *epochChecker) checkAccusations() {
	for reply := range e.evidence.visitReplies {
		for _, evidence := range reply.value.Evidence {
			e.assert(NoExclusion, e.isMalicious(evidence.Offender) || evidence.Kind == conflictEvidenceKind && e.faults.mayLackOwnVotes(evidence.Offender, e.announcement.CeremonyStart),
				"%s holds %s evidence against %s", reply.instance, evidence.Kind, evidence.Offender)
		}
	}
	for view := range e.views.visitReplies {
		honest := slices.DeleteFunc(slices.Clone(view.value.Disqualified), e.isMalicious)
		e.assert(NoExclusion, len(honest) == 0, "%s reports %v as disqualified", view.instance, honest)
	}
}

// checkLateShares checks the second half of G6: a member that returns obtains the certificate and then its share.
func (e *epochChecker) checkLateShares() {
	success, hasSuccess := e.findEarliest(stateSucceeded)
	ceremonyTimeout := e.announcement.Deadline.Sub(e.announcement.CeremonyStart)
	for view := range e.views.visitReplies {
		if !hasSuccess || view.value.State == stateSucceeded || e.announcement.GetShareIndex(view.node) == 0 || e.mayBeCancelledAt(view.end) {
			continue
		}
		if view.value.State == stateCertified && e.announcement.ProtocolVersion >= 2 && e.mayBeSuperseded(e.epochRecord, view.end) {
			continue // The share of an ended epoch is obtained only when it is needed.
		}
		limit := GossipTimeLimit
		if view.value.State == stateCertified {
			limit += ceremonyTimeout // The member must still verify every dealing.
		}
		if e.isOverdue(view, success.end, limit) && e.isOverdue(view, e.announcedAt[view.node], limit) {
			e.assert(NoExclusion, !e.isKeyAvailable(view.start.Add(-limit), view.end), "%s still reports %s after it could reach a succeeded member for %s", view.instance, view.value.State, limit)
		}
	}
}

// isKeyAvailable reports whether some member had succeeded before start, and had no fault from then to end.
func (e *epochChecker) isKeyAvailable(start, end time.Time) bool {
	for _, views := range e.views {
		if success, ok := findFirst(views, stateSucceeded); ok && success.end.Before(start) && !e.faults.hasFault(success.node, start, end) {
			return true
		}
	}
	return false
}
