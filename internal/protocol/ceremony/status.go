package ceremony

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// Certificate returns the certificate held, or nil. Success outranks failure.
func (c *Ceremony) Certificate() *chain.Certificate {
	return cmp.Or(c.outcome.success, c.outcome.failure)
}

// Shares returns this member's secret shares in ascending order if they belong to the certified key, or else nil.
func (c *Ceremony) Shares() []dkg.Share {
	if !c.hasCertifiedShares() {
		return nil
	}
	return splitShares(c.outcome.summary.Share)
}

func (c *Ceremony) hasCertifiedShares() bool {
	summary := c.outcome.summary
	return c.outcome.success != nil && c.parameters.hasOwnShareCount(summary.Share) && bytes.Equal(summary.ResultDigest, c.outcome.successDigest[:])
}

// NeedsShare reports whether the epoch has a key and this member can still obtain its missing share.
func (c *Ceremony) NeedsShare() bool {
	return c.parameters.self != 0 && c.outcome.success != nil && c.outcome.summary.Share == nil && c.outcome.keyError == nil
}

// State returns the state as of the last event. The legal transitions are:
//
//	running   -> timed_out, failed, certified, succeeded
//	timed_out -> failed, certified, succeeded (and running, if the clock steps back before an abort)
//	certified -> succeeded
//	failed    -> certified, succeeded (only if members both confirmed and aborted)
func (c *Ceremony) State() api.State {
	switch {
	case c.hasCertifiedShares():
		return api.StateSucceeded
	case c.outcome.success != nil:
		return api.StateCertified
	case c.outcome.failure != nil:
		return api.StateFailed
	case c.guard.isExpiredAt(c.clock.Wall):
		return api.StateTimedOut
	default:
		return api.StateRunning
	}
}

// Phase returns the first step that this member has not finished.
func (c *Ceremony) Phase() api.Phase {
	return c.computePhase(c.State())
}

// GetWorkPhase is Phase, except that a member whose own clock is past the deadline is not done while it takes part.
func (c *Ceremony) GetWorkPhase() api.Phase {
	state := c.State()
	if state == api.StateTimedOut && c.isParticipant() && !c.guard.isExpired() {
		state = api.StateRunning
	}
	return c.computePhase(state)
}

// GetClockCorrection returns the negative offset from the own clock by which the other members' clocks postpone the deadline,
// or 0.
func (c *Ceremony) GetClockCorrection() time.Duration {
	if c.Certificate() != nil {
		return 0
	}
	return c.guard.getClockCorrection()
}

func (c *Ceremony) computePhase(state api.State) api.Phase {
	switch {
	case state != api.StateRunning && (!c.isObtainingShare() || c.config.IsArchived):
		return api.PhaseDone
	case c.parameters.self == 0:
		return api.PhaseObserving
	case c.guard.isStandby:
		return api.PhaseStandby
	case !c.guard.isStarted():
		return api.PhaseWaiting
	case c.guard.isCatchingUp():
		return api.PhaseCatchingUp
	case !c.dealings.isComplete() && !c.dealings.items.isReady:
		return api.PhaseDealing
	case !c.dealings.isComplete():
		return api.PhaseDealingAgreement
	case !c.verification.isComplete() && c.outcome.keyError == nil:
		return api.PhaseVerifying
	case !c.reports.isComplete() && !c.reports.items.isReady:
		return api.PhaseReporting
	case !c.reports.isComplete():
		return api.PhaseComplaintAgreement
	case c.outcome.summary.Share == nil && c.outcome.keyError == nil:
		return api.PhaseRecovering
	default:
		return api.PhaseConfirming
	}
}

// countDealings returns the number of agreed dealings, or before the first decision the number held, up to that of the primary dealers.
func (c *Ceremony) countDealings() int {
	if c.dealings.isComplete() {
		return len(c.dealings.decidedEntries)
	}
	// Only the summary is available before the first event, and after pruning.
	heldCount := min(c.dealings.items.authors.CountMembers(), c.parameters.dealers.primaryCount)
	return max(heldCount, int(c.outcome.summary.VerifiedCount), len(c.outcome.summary.Qualified)+len(c.outcome.summary.Disqualified))
}

// CountPrimaryDealers returns the number of dealings that a ceremony without faults has.
func (c *Ceremony) CountPrimaryDealers() int { return c.parameters.dealers.primaryCount }

// RemainingJobCount returns the number of dealings that this member holds and still has to verify.
func (c *Ceremony) RemainingJobCount() int {
	return max(0, c.countDealings()-int(c.outcome.summary.VerifiedCount))
}

// Status describes the ceremony as of the last event. It contains no secret.
func (c *Ceremony) Status() Status {
	reason, awaited := c.explainStatus()
	status := Status{
		CeremonyID: c.parameters.id, State: c.State(), Phase: c.Phase(),
		Reason: reason, WaitingFor: listIDs(c.parameters, awaited),
		ShareIndex: c.parameters.getShareIndex(c.parameters.self),
		Qualified:  listIDs(c.parameters, c.outcome.summary.Qualified), Absent: listIDs(c.parameters, c.outcome.summary.Absent),
		Disqualified:  listIDs(c.parameters, c.outcome.summary.Disqualified),
		VerifiedCount: int(c.outcome.summary.VerifiedCount), DealingCount: c.countDealings(),
		BurnCPU:       time.Duration(c.outcome.summary.BurnCpuNanoseconds),
		CheckTime:     time.Duration(c.outcome.summary.CheckNanoseconds),
		EvidenceCount: len(c.transcript.evidence),
		DealingView:   c.dealings.agreement.GetView(), ComplaintView: c.reports.agreement.GetView(),
		ProgressAtEnd:     c.outcome.listProgressAtEnd(),
		IsNonVoter:        c.IsNonVoter(),
		IsPastDeadline:    c.guard.isExpiredAt(c.clock.Wall),
		HasUnsignedReveal: c.publisher.hasUnsignedReveal,
		Members:           make([]api.MemberProgress, c.parameters.memberCount),
	}
	copy(status.DealingHash[:], c.outcome.summary.DealingHash)
	if success := c.outcome.success; success != nil {
		status.GroupKey = success.GroupKey
		status.Commitments = slices.Clone(success.Commitments)
		if !c.parameters.isVersion1() && len(status.Qualified) == 0 {
			c.parameters.setCertifiedDealers(&status, success)
		}
	}
	if hasNoKey := status.State == api.StateFailed || status.State == api.StateTimedOut; hasNoKey && c.outcome.summary.Dealt != nil && len(status.Qualified) == 0 {
		status.Absent = listIDs(c.parameters, c.parameters.dealers.listAbsent(selectParticipants(c.outcome.summary, KindDealing).contains))
	}
	if status.State == api.StateSucceeded {
		copy(status.PublicShare[:], c.outcome.summary.PublicShare)
	}
	for index := range status.Members {
		member := index + 1
		status.Members[index] = api.MemberProgress{
			ID: c.parameters.getMemberID(member), Connected: c.peers.isResponsive(member),
			Dealt:    c.outcome.hasParticipant(KindDealing, member) || slices.Contains(c.outcome.summary.Qualified, uint32(member)),
			Reported: c.outcome.hasParticipant(KindReport, member), Confirmed: c.outcome.hasParticipant(KindConfirmation, member),
			Aborted: c.outcome.hasParticipant(KindAbort, member),
		}
	}
	c.parameters.setWeights(status.Members)
	if status.IsNonVoter && status.State == api.StateRunning {
		status.Members[c.parameters.self-1].Problem = api.ProblemNotVoting
	}
	return status
}

// setCertifiedDealers takes the lists of dealers from a success certificate.
func (p *parameters) setCertifiedDealers(status *Status, success *chain.Certificate) {
	var agreed []int
	convertDealers := func(shareIndexes []int) []chain.ValidatorID {
		firstIndex := len(agreed)
		for _, shareIndex := range shareIndexes {
			agreed = append(agreed, p.getHolder(shareIndex))
		}
		return listIDs(p, agreed[firstIndex:])
	}
	status.Qualified = convertDealers(success.Qualified)
	status.Disqualified = convertDealers(success.Disqualified)
	status.Absent = listIDs(p, p.dealers.listAbsent(p.committee.NewSet(agreed...).Contains))
}

// explainStatus returns why the ceremony is in its state, and the members that it waits for.
func (c *Ceremony) explainStatus() (string, []int) {
	switch state := c.State(); {
	case state == api.StateSucceeded:
		return "", nil
	case state == api.StateFailed:
		return fmt.Sprintf("at least %d members aborted at the deadline, so the epoch has no key", len(c.outcome.failure.Signatures)), nil
	case c.outcome.keyError != nil:
		return "this node gets no share: " + c.outcome.keyError.Error(), nil
	case state == api.StateTimedOut:
		return "the deadline passed without a certificate; one can still arrive", nil
	case c.parameters.self == 0:
		return "this node is not a member of the committee", nil
	}
	switch c.Phase() {
	case api.PhaseStandby:
		return "another instance of this validator is running", nil
	case api.PhaseWaiting:
		return "waiting for ceremony_start", c.parameters.selectMembers(func(member int) bool { return !c.peers.isResponsive(member) })
	case api.PhaseCatchingUp:
		return fmt.Sprintf("synced with %d of the %d %s required after a start",
				c.sync.GetSynced().GetWeight(), c.parameters.committee.GetFaultLimit()+1, c.parameters.getWeightUnit()),
			c.parameters.selectMembers(func(member int) bool { return member != c.parameters.self && !c.sync.IsSynced(member) })
	case api.PhaseDealing, api.PhaseDealingAgreement:
		reason, awaited := c.dealings.explainStatus()
		if download := c.bodies.DescribeDownload(); download != "" {
			reason += "; download: " + download
		}
		return reason, awaited
	case api.PhaseVerifying:
		return fmt.Sprintf("verified %d of %d dealings", c.outcome.summary.VerifiedCount, c.countDealings()), nil
	case api.PhaseReporting, api.PhaseComplaintAgreement:
		return c.reports.explainStatus()
	case api.PhaseRecovering:
		return "a qualified dealer sent an invalid share; waiting for other members to reveal theirs", nil
	case api.PhaseConfirming:
		awaited := c.parameters.selectMembers(func(member int) bool { return !c.transcript.hasMessage(KindConfirmation, member) })
		members := c.parameters.committee
		return fmt.Sprintf("holding %d of the %d confirmations required", members.GetTotalWeight()-members.NewSet(awaited...).GetWeight(), members.GetQuorum()), awaited
	default:
		return "the epoch has a key, but this node has no matching share", nil
	}
}

func (s *stageState) explainStatus() (string, []int) {
	itemKind := s.stage.getItemKind()
	if _, isDecided := s.agreement.GetDecision(); isDecided {
		return fmt.Sprintf("fetching the agreed %ss", itemKind), nil
	}
	if !s.items.isReady {
		awaited := s.items.listMissingMembers()
		if s.stage == StageDealings {
			awaited = s.dealers.listAbsent(s.items.hasItem)
		}
		return fmt.Sprintf("holding %ss of %d of %d %s; %d are required", itemKind, s.items.authors.GetWeight(),
			s.committee.GetTotalWeight(), s.getWeightUnit(), s.rules.getRequiredItemWeight()), awaited
	}
	view := s.agreement.GetView()
	if proposer := s.agreement.GetProposer(); proposer != 0 && !s.transcript.hasStatement(KindProposal, s.stage, view, proposer) {
		return fmt.Sprintf("waiting for the proposal of round %d on the %ss", view, itemKind), []int{proposer}
	}
	return fmt.Sprintf("waiting for the votes of round %d on the %ss", view, itemKind),
		s.selectMembers(func(member int) bool { return !s.transcript.hasStatement(KindPrevote, s.stage, view, member) })
}

// getWeightUnit returns what the weights in a reason count.
func (p *parameters) getWeightUnit() string {
	if int(p.committee.GetTotalWeight()) == p.memberCount {
		return "members"
	}
	return "shares"
}

func listIDs[Index int | uint32](c *parameters, members []Index) []chain.ValidatorID {
	ids := make([]chain.ValidatorID, len(members))
	for index, member := range members {
		ids[index] = c.getMemberID(int(member))
	}
	return ids
}
