package ceremonysim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// adoptionTimeout bounds the time in which a connected member adopts an existing result, apart from its burns.
	adoptionTimeout = 5 * time.Minute
	// observationTime is how long a run without any certificate continues after its deadline and its last fault.
	observationTime = time.Minute
)

// findPendingEpoch returns an epoch in which an honest, online node does not report the expected state, or nil. The
// node is expected to succeed in all epochs but the main one.
func (n *node) findPendingEpoch(expected api.State) *epoch {
	for _, announced := range n.epochs {
		if n.isHonest() && !n.isOffline && (n.process == nil || n.getEpochReport(announced).Status.State != expected) {
			return announced
		}
		expected = api.StateSucceeded
	}
	return nil
}

func (n *node) isPending(expected api.State) bool { return n.findPendingEpoch(expected) != nil }

// hasState reports whether all transient faults have ended and every honest, online node reports the expected state.
func (s *simulation) hasState(expected api.State) bool {
	return s.isStable && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isPending(expected) })
}

func (s *simulation) requireState(checkName string, expected api.State, deadline time.Time) {
	if s.runUntil(deadline, func() bool { return s.hasState(expected) }) {
		return
	}
	for _, n := range s.selectNodes(func(n *node) bool { return n.isPending(expected) }) {
		pending := n.findPendingEpoch(expected)
		status := n.process.findParticipant(pending).machine.Status()
		s.traceEvent("member %d is %s in phase %s: %s", n.member, status.State, status.Phase, status.Reason)
		pending.reportViolation("%s: member %d is %s in phase %s (%s), expected %s",
			checkName, n.member, status.State, status.Phase, status.Reason, expected)
	}
}

// requireSuccess checks G3.
func (s *simulation) requireSuccess() {
	s.requireState("G3 liveness", api.StateSucceeded, s.announcement.CeremonyDeadline)
}

// requireLateShares checks the second half of G6: offline members get their shares when they return.
func (s *simulation) requireLateShares(offline []*node) {
	for _, n := range offline {
		n.bringOnline()
	}
	s.requireState("G6 late share", api.StateSucceeded, s.computeAdoptionDeadline())
}

// requireCommonOutcome checks G4 after faults beyond the limit: once the network is stable, a certificate that an
// honest node holds, or that the messages of correct members form, reaches every honest node. A connected majority without
// confirmations declares the failure.
func (s *simulation) requireCommonOutcome() {
	s.runUntil(s.Now().Add(fullTimeout), func() bool { return s.isStable && s.Now().After(s.announcement.CeremonyDeadline) })
	s.runUntil(s.Now().Add(observationTime), func() bool { return s.findOutcome() != "" })
	if s.hasMajorityToAbort() && !s.runUntil(s.computeAdoptionDeadline(), func() bool { return s.findOutcome() != "" }) {
		s.reportViolation("G4 failure: a connected majority has not confirmed, and no certificate exists")
	}
	if s.findOutcome() == chain.OutcomeFailure {
		// A double signer may still complete a success certificate, which outranks the failure.
		s.runUntil(s.computeAdoptionDeadline(), func() bool { return s.hasState(api.StateFailed) || s.findOutcome() == chain.OutcomeSuccess })
	}
	switch s.findOutcome() {
	case chain.OutcomeSuccess:
		s.requireState("G4 adoption", api.StateSucceeded, s.computeAdoptionDeadline())
	case chain.OutcomeFailure:
		s.requireState("G4 adoption", api.StateFailed, s.Now())
	default:
		s.markReached(pathNoCertificate)
	}
}

// hasMajorityToAbort counts the correct members that run, have not confirmed, and have stored that their disk is complete.
func (s *simulation) hasMajorityToAbort() bool {
	nodes := s.selectNodes(func(n *node) bool {
		if !n.isCorrect() || n.process == nil || n.getReport().Certificate != nil {
			return false
		}
		var summary wire.StoredSummary
		return mustSucceed(&summary, proto.Unmarshal(n.getMachine().EncodeSummary().Value, &summary)).GetMayAbort() &&
			!n.getMachine().Status().Members[n.member-1].Confirmed
	})
	return s.sumNodeWeights(nodes) >= s.getMajority() && s.counters[pathMissingLinks] == 0
}

func (s *simulation) findOutcome() chain.Outcome {
	isHeld := func(outcome chain.Outcome) bool {
		return slices.ContainsFunc(s.nodes, func(n *node) bool {
			return n.process != nil && n.getReport().Certificate != nil && n.getReport().Certificate.Outcome == outcome
		})
	}
	confirmationWeight := s.ledger.sentWeights[statement{kind: ceremony.KindConfirmation, subject: s.ledger.confirmedDigest}]
	switch {
	case isHeld(chain.OutcomeSuccess) || confirmationWeight >= s.quorum:
		return chain.OutcomeSuccess
	case isHeld(chain.OutcomeFailure) || s.ledger.sentWeights[statement{kind: ceremony.KindAbort}] >= s.getMajority():
		return chain.OutcomeFailure
	default:
		return ""
	}
}

func (s *simulation) computeAdoptionDeadline() time.Time {
	var slowestBurn time.Duration
	for _, n := range s.nodes {
		slowestBurn = max(slowestBurn, n.burn)
	}
	return s.Now().Add(adoptionTimeout + time.Duration(s.memberCount)*slowestBurn)
}
