package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// AssessProgress reports whether the ceremony has a key or is projected to get one by its deadline,
// and says so in one sentence that includes what the node waits for.
func (e Epoch) AssessProgress(now time.Time) (onTime bool, sentence string) {
	timeLeft := max(0, e.CeremonyDeadline.Sub(now)).Round(time.Second)
	var quorumClause string
	if e.LacksQuorum() {
		quorumClause = fmt.Sprintf(", and only %d of a quorum of %d members are connected", e.CountMembers().Connected, e.Quorum())
	} else if e.IsQuorumAtRisk() {
		quorumClause = fmt.Sprintf(", and fewer than a quorum of %d members are without a problem: %s", e.Quorum(), e.DescribeProblems())
	}
	switch {
	case e.Cancelled:
		return true, fmt.Sprintf("epoch %d is cancelled", e.Epoch)
	case e.State == StateSucceeded:
		return true, fmt.Sprintf("epoch %d has its key and this node has its share", e.Epoch)
	case e.State == StateCertified && e.ShareIndex == 0:
		return true, fmt.Sprintf("epoch %d has its key; this node is not a member", e.Epoch)
	case e.State == StateCertified:
		needsShare := e.ReleasedRound > 0 || (!e.ChainPaced && !now.Before(e.EpochStart))
		onTime = !needsShare && e.Phase == PhaseVerifying
		sentence = "has its key, but this node has no share yet"
	case e.State == StateFailed:
		sentence = "failed"
	case e.State == StateTimedOut:
		sentence = "failed: it timed out"
	case now.Before(e.CeremonyStart):
		return quorumClause == "", fmt.Sprintf("the ceremony of epoch %d starts in %s%s", e.Epoch, e.CeremonyStart.Sub(now).Round(time.Second), quorumClause)
	case e.ShareIndex == 0:
		// A node outside the committee sees no progress before the certificate.
		return true, fmt.Sprintf("the ceremony of epoch %d has %s left; this node is not a member", e.Epoch, timeLeft)
	case quorumClause != "":
		sentence = fmt.Sprintf("is in phase %s with %s left%s", e.Phase, timeLeft, quorumClause)
	case e.ProjectedFinish.After(e.CeremonyDeadline):
		overrun := e.ProjectedFinish.Sub(e.CeremonyDeadline).Round(time.Second)
		sentence = fmt.Sprintf("is in phase %s and projected to miss its deadline by %s", e.Phase, overrun)
	case e.IsLate(now):
		sentence = fmt.Sprintf("is still in phase %s after half of its timeout, with %s left", e.Phase, timeLeft)
	default:
		onTime = true
		sentence = fmt.Sprintf("is in phase %s with %s left", e.Phase, timeLeft)
	}
	if e.Reason != "" {
		sentence += " (" + e.Reason + ")"
	}
	return onTime, fmt.Sprintf("epoch %d %s", e.Epoch, sentence)
}

// IsLate reports whether the ceremony has started, and is projected to miss its deadline or has used half of its timeout.
func (e Epoch) IsLate(now time.Time) bool {
	elapsed := now.Sub(e.CeremonyStart)
	return elapsed > e.CeremonyDeadline.Sub(now) || (elapsed >= 0 && e.ProjectedFinish.After(e.CeremonyDeadline))
}

// LacksQuorum reports whether this node is a member of a coming or running ceremony, and reaches less than a quorum.
func (e Epoch) LacksQuorum() bool {
	return e.IsTakingPart() && e.CountMembers().Connected < e.Quorum()
}

// IsTakingPart reports whether this node is an active member of a coming or running ceremony.
func (e Epoch) IsTakingPart() bool {
	return e.ShareIndex > 0 && e.State == StateRunning && !e.Cancelled && e.Phase != PhaseStandby
}

// IsQuorumAtRisk reports whether fewer than a quorum of members are without a problem.
func (e Epoch) IsQuorumAtRisk() bool {
	healthyCount := e.MemberCount
	for _, count := range e.CountProblems() {
		healthyCount -= count
	}
	return healthyCount < e.Quorum()
}

// CountProblems returns the number of members with each problem that occurs.
func (e Epoch) CountProblems() map[MemberProblem]int {
	counts := map[MemberProblem]int{}
	for _, member := range e.Members {
		if member.Problem != "" {
			counts[member.Problem]++
		}
	}
	return counts
}

// DescribeProblems formats CountProblems, as in "1 cpu_insufficient, 2 unreachable".
func (e Epoch) DescribeProblems() string {
	counts := e.CountProblems()
	var parts []string
	for _, problem := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[problem], problem))
	}
	return strings.Join(parts, ", ")
}

// MemberCounts counts the members for which each field of MemberProgress is true.
type MemberCounts struct {
	Connected, Dealt, Reported, Confirmed, Aborted int
}

// CountMembers sums Members.
func (e Epoch) CountMembers() MemberCounts {
	var counts MemberCounts
	increment := func(count *int, isSet bool) {
		if isSet {
			*count++
		}
	}
	for _, member := range e.Members {
		increment(&counts.Connected, member.Connected)
		increment(&counts.Dealt, member.Dealt)
		increment(&counts.Reported, member.Reported)
		increment(&counts.Confirmed, member.Confirmed)
		increment(&counts.Aborted, member.Aborted)
	}
	return counts
}

// Quorum returns the number of confirmations that a success certificate needs.
func (e Epoch) Quorum() int { return e.MemberCount - (e.MemberCount-1)/3 }
