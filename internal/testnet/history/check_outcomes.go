package history

import (
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// checkTimelySuccess checks G3: with at most f faulty members, no other member is without its key at the deadline.
func (e *epochChecker) checkTimelySuccess() {
	start, deadline := e.announcement.CeremonyStart, e.announcement.CeremonyDeadline
	isFaulty := func(member chain.ValidatorID) bool {
		// A member that receives the announcement in the second half of the ceremony counts as faulty.
		announcedAt, isAnnounced := e.announcedAt[member]
		return !isAnnounced || announcedAt.After(start.Add(deadline.Sub(start)/2)) || e.faults.hasFault(member, start, deadline)
	}
	if e.countMembers(isFaulty) > e.announcement.FaultLimit() || e.mayBeCancelledAt(deadline) {
		return
	}
	for view := range e.views.visitReplies {
		if e.announcement.ShareIndex(view.node) == 0 || isFaulty(view.node) || e.faults.hasFault(view.node, deadline, view.end, FaultDiskLost, FaultDuplicate) {
			continue
		}
		if isSuccess := view.value.state == api.StateSucceeded; isSuccess || view.start.After(deadline) {
			e.assert(TimelySuccess, isSuccess, "%s reports %s after the deadline, although at most %d members were faulty",
				view.instance, view.value.state, e.announcement.FaultLimit())
		}
	}
}

func (e *epochChecker) countMembers(matches func(chain.ValidatorID) bool) (count int) {
	for _, member := range e.announcement.Members {
		if matches(member.ID) {
			count++
		}
	}
	return count
}

// checkCleanFailure checks G4: success needs a quorum, excludes failure, and every node declares an outcome at the deadline.
func (e *epochChecker) checkCleanFailure() {
	success, hasSuccess := e.findEarliest(api.StateSucceeded, api.StateCertified)
	failure, hasFailure := e.findEarliest(api.StateFailed)
	e.assert(CleanFailure, !hasSuccess || !hasFailure, "%s reports a key, but %s reports failed", success.instance, failure.instance)

	stoppedCount := e.countMembers(func(member chain.ValidatorID) bool {
		return e.faults.isStoppedThroughout(member, e.announcement.CeremonyStart, e.announcement.CeremonyDeadline)
	})
	if stoppedCount > e.announcement.FaultLimit() {
		e.assert(CleanFailure, !hasSuccess, "%s reports a key, although %d members were stopped until the deadline", success.instance, stoppedCount)
	}
	for certificate := range e.certificates.visitReplies {
		if certificate.value.Outcome != chain.OutcomeSuccess {
			_, err := chain.VerifyCertificate(e.chainID, e.announcement, certificate.value)
			e.assert(CleanFailure, errors.Is(err, chain.ErrEpochFailed), "%s serves an invalid failure certificate: %v", certificate.instance, err)
		}
	}
	for _, views := range e.views {
		replies := slices.DeleteFunc(slices.Clone(views), func(view observation[epochView]) bool { return view.value == nil })
		e.checkDeadlineStates(replies)
		e.checkTimedOut(replies)
	}
	e.checkAbortsMeet()
}

// checkAbortsMeet checks that f+1 fault-free members that did not confirm reach failed: each of them must
// abort, and they can reach each other.
func (e *epochChecker) checkAbortsMeet() {
	start := e.announcement.CeremonyStart
	timedOut := map[chain.ValidatorID]bool{}
	for view := range e.views.visitReplies {
		if view.value.state == api.StateTimedOut && !view.value.hasConfirmed && e.isAnnouncedBefore(view.node, start) &&
			e.isOverdue(view, e.announcement.CeremonyDeadline, ReactionTimeLimit) && e.isOverdue(view, start, AbortDelay+ReactionTimeLimit) &&
			!e.mayBeCancelledAt(view.end) && !e.faults.hasFault(view.node, start, view.end) {
			timedOut[view.node] = true
		}
	}
	if count := e.countMembers(func(member chain.ValidatorID) bool { return timedOut[member] }); count > 0 {
		e.assert(CleanFailure, count <= e.announcement.FaultLimit(), "%d fault-free members without a confirmation remain timed_out, expected failed", count)
	}
}

func (e *epochChecker) checkDeadlineStates(views []observation[epochView]) {
	deadline := e.announcement.CeremonyDeadline
	for _, view := range views {
		state := view.value.state
		if state == api.StateFailed || (state == api.StateTimedOut && !e.hasWrongClock(view)) {
			e.assert(CleanFailure, view.end.After(deadline.Add(-clockTolerance)), "%s reports %s before the deadline", view.instance, state)
		}
		if e.isOverdue(view, deadline, ReactionTimeLimit) {
			e.assert(CleanFailure, state != api.StateRunning, "%s still reports running %s after the deadline", view.instance, ReactionTimeLimit)
		}
	}
	if failure, ok := findFirst(views, api.StateFailed); ok {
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
		if view.value.state != api.StateTimedOut || e.hasWrongClock(view) {
			continue
		}
		timedOutUnconfirmed = timedOutUnconfirmed || !view.value.hasConfirmed
		isCertifiable := view.value.abortedCount > e.announcement.FaultLimit() || view.value.confirmedCount >= e.announcement.Quorum()
		if isCertifiable && view.end.Before(certifiableSince) {
			certifiableSince = view.end
		}
		e.assert(CleanFailure, !isCertifiable || !e.isOverdue(view, certifiableSince, ReactionTimeLimit),
			"%s remains timed_out with %d aborts and %d confirmations", view.instance, view.value.abortedCount, view.value.confirmedCount)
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

// checkNoExclusion checks G6. No node of a recorded network cheats, so none may be disqualified or accused;
// and a member that returns must obtain the certificate and then its share.
func (e *epochChecker) checkNoExclusion() {
	for reply := range e.evidence.visitReplies {
		for _, evidence := range reply.value.Evidence {
			e.assert(NoExclusion, evidence.Kind == conflictEvidenceKind, "%s holds %s evidence against %s", reply.instance, evidence.Kind, evidence.Offender)
		}
	}
	success, hasSuccess := e.findEarliest(api.StateSucceeded)
	ceremonyTimeout := e.announcement.CeremonyDeadline.Sub(e.announcement.CeremonyStart)
	for view := range e.views.visitReplies {
		e.assert(NoExclusion, len(view.value.disqualified) == 0, "%s reports %v as disqualified", view.instance, view.value.disqualified)
		if !hasSuccess || view.value.state == api.StateSucceeded || e.announcement.ShareIndex(view.node) == 0 || e.mayBeCancelledAt(view.end) {
			continue
		}
		if view.value.state == api.StateCertified && e.announcement.ProtocolVersion >= chain.ProtocolVersion2 && e.mayBeSuperseded(e.epochRecord, view.end) {
			continue // The share of an ended epoch is obtained only when it is needed.
		}
		limit := GossipTimeLimit
		if view.value.state == api.StateCertified {
			limit += ceremonyTimeout // The member must still verify every dealing.
		}
		if e.isOverdue(view, success.end, limit) && e.isOverdue(view, e.announcedAt[view.node], limit) {
			e.assert(NoExclusion, !e.isKeyAvailable(view.start.Add(-limit), view.end), "%s still reports %s after it could reach a succeeded member for %s", view.instance, view.value.state, limit)
		}
	}
}

// isKeyAvailable reports whether some member had succeeded before start, and had no fault from then to end.
func (e *epochChecker) isKeyAvailable(start, end time.Time) bool {
	for _, views := range e.views {
		if success, ok := findFirst(views, api.StateSucceeded); ok && success.end.Before(start) && !e.faults.hasFault(success.node, start, end) {
			return true
		}
	}
	return false
}
