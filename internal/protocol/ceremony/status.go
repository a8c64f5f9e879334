package ceremony

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// State returns the state as of the last event. The legal transitions are:
//
//	running   -> timed_out, failed, certified, succeeded
//	timed_out -> failed, certified, succeeded (and running, if the clock steps back before an abort)
//	certified -> succeeded
//	failed    -> certified, succeeded (only if members both confirmed and aborted)
func (c *Ceremony) State() State {
	_, hasShare := c.Share()
	switch {
	case hasShare:
		return StateSucceeded
	case c.success != nil:
		return StateCertified
	case c.failure != nil:
		return StateFailed
	case c.isExpired():
		return StateTimedOut
	default:
		return StateRunning
	}
}

// Phase returns the first step that this member has not finished.
func (c *Ceremony) Phase() Phase {
	switch state := c.State(); {
	case state != StateRunning && (!c.NeedsShare() || c.config.IsArchived):
		return PhaseDone
	case c.self == 0:
		return PhaseObserving
	case c.isStandby:
		return PhaseStandby
	case !c.isStarted:
		return PhaseWaiting
	case c.isCatchingUp():
		return PhaseCatchingUp
	case c.dealings.decidedItems == nil && !c.dealings.isReady:
		return PhaseDealing
	case c.dealings.decidedItems == nil:
		return PhaseDealingAgreement
	case !c.isVerified() && c.keyError == nil:
		return PhaseVerifying
	case c.reports.decidedItems == nil && !c.reports.isReady:
		return PhaseReporting
	case c.reports.decidedItems == nil:
		return PhaseComplaintAgreement
	case c.summary.Share == nil && c.keyError == nil:
		return PhaseRecovering
	default:
		return PhaseConfirming
	}
}

// countDealings returns the number of agreed dealings, or before the first decision the number held.
func (c *Ceremony) countDealings() int {
	if c.dealings.decidedItems != nil {
		return len(c.dealings.decidedItems)
	}
	// Only the summary is available before the first event, and after pruning.
	return max(len(c.dealings.items), int(c.summary.VerifiedCount), len(c.summary.Qualified)+len(c.summary.Disqualified))
}

// RemainingJobCount returns the number of dealings that this member holds and still has to verify.
func (c *Ceremony) RemainingJobCount() int {
	return max(0, c.countDealings()-int(c.summary.VerifiedCount))
}

// Status describes the ceremony as of the last event. It contains no secret.
func (c *Ceremony) Status() Status {
	reason, awaited := c.explainStatus()
	status := Status{
		CeremonyID: c.id, State: c.State(), Phase: c.Phase(),
		Reason: reason, WaitingFor: listIDs(c, awaited),
		ShareIndex: c.self, Qualified: listIDs(c, c.summary.Qualified), Absent: listIDs(c, c.summary.Absent),
		Disqualified:  listIDs(c, c.summary.Disqualified),
		VerifiedCount: int(c.summary.VerifiedCount), DealingCount: c.countDealings(),
		BurnCPU:       time.Duration(c.summary.BurnCpuNanoseconds),
		CheckTime:     time.Duration(c.summary.CheckNanoseconds),
		EvidenceCount: len(c.transcript.evidence),
		DealingRound:  c.dealings.agreement.Round(), ComplaintRound: c.reports.agreement.Round(),
		Members: make([]MemberProgress, c.memberCount()),
	}
	copy(status.DealingHash[:], c.summary.DealingHash)
	if c.success != nil {
		status.GroupKey, status.Commitments = c.success.GroupKey, slices.Clone(c.success.Commitments)
	}
	if status.State == StateSucceeded {
		copy(status.PublicShare[:], c.summary.PublicShare)
	}
	for index := range status.Members {
		member := index + 1
		status.Members[index] = MemberProgress{
			ID: c.memberID(member), Connected: c.isResponsive(member),
			Dealt:    hasParticipant(c.summary, KindDealing, member) || slices.Contains(c.summary.Qualified, uint32(member)),
			Reported: hasParticipant(c.summary, KindReport, member), Confirmed: hasParticipant(c.summary, KindConfirmation, member),
			Aborted: hasParticipant(c.summary, KindAbort, member),
		}
	}
	return status
}

// explainStatus returns why the ceremony is in its state, and the members that it waits for.
func (c *Ceremony) explainStatus() (string, []int) {
	quorum, faultLimit := c.config.Announcement.Quorum(), c.config.Announcement.FaultLimit()
	switch state := c.State(); {
	case state == StateSucceeded:
		return "", nil
	case state == StateFailed:
		return fmt.Sprintf("at least %d members aborted at the deadline, so the epoch has no key", faultLimit+1), nil
	case c.keyError != nil:
		return "this node gets no share: " + c.keyError.Error(), nil
	case state == StateTimedOut:
		return "the deadline passed without a certificate; one can still arrive", nil
	case c.self == 0:
		return "this node is not a member of the committee", nil
	}
	switch c.Phase() {
	case PhaseStandby:
		return "another instance of this validator is running", nil
	case PhaseWaiting:
		return "waiting for ceremony_start", c.selectMembers(func(member int) bool { return !c.isResponsive(member) })
	case PhaseCatchingUp:
		return fmt.Sprintf("synced with %d of the %d members required after a start", c.delivery.syncedCount, faultLimit+1),
			c.selectMembers(func(member int) bool { return member != c.self && !c.delivery.peers[member].isSynced })
	case PhaseDealing, PhaseDealingAgreement:
		return c.explainBroadcast(c.dealings)
	case PhaseVerifying:
		return fmt.Sprintf("verified %d of %d dealings", c.summary.VerifiedCount, c.countDealings()), nil
	case PhaseReporting, PhaseComplaintAgreement:
		return c.explainBroadcast(c.reports)
	case PhaseRecovering:
		return "a qualified dealer sent an invalid share; waiting for other members to reveal theirs", nil
	case PhaseConfirming:
		awaited := c.selectMembers(func(member int) bool { return !c.hasMessage(KindConfirmation, member) })
		return fmt.Sprintf("holding %d of the %d confirmations required", c.memberCount()-len(awaited), quorum), awaited
	default:
		return "the epoch has a key, but this node has no matching share", nil
	}
}

func (c *Ceremony) explainBroadcast(round *broadcastRound) (string, []int) {
	if _, isDecided := round.agreement.Decision(); isDecided {
		return fmt.Sprintf("fetching the agreed %ss", round.itemKind), nil
	}
	if !round.isReady {
		return fmt.Sprintf("holding %ss of %d of %d members; %d are required", round.itemKind, len(round.items),
			c.memberCount(), c.config.Announcement.Quorum()), c.listAwaitedMembers(round)
	}
	number := round.agreement.Round()
	lacksMessage := func(kind Kind, member int) bool {
		return len(c.transcript.bySlot[slot{topic{kind: kind, stage: round.stage, round: number}, member}]) == 0
	}
	if proposer := round.agreement.Proposer(number); lacksMessage(KindProposal, proposer) {
		return fmt.Sprintf("waiting for the proposal of round %d on the %ss", number, round.itemKind), []int{proposer}
	}
	return fmt.Sprintf("waiting for the votes of round %d on the %ss", number, round.itemKind),
		c.selectMembers(func(member int) bool { return lacksMessage(KindPrevote, member) })
}

func (c *Ceremony) hasMessage(kind Kind, author int) bool {
	return len(c.transcript.listByAuthor(kind, author)) > 0
}

func listIDs[Index int | uint32](c *Ceremony, members []Index) []chain.ValidatorID {
	ids := make([]chain.ValidatorID, len(members))
	for index, member := range members {
		ids[index] = c.memberID(int(member))
	}
	return ids
}
