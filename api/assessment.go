package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// AssessProgress reports whether the ceremony has a key or is projected to get one by its deadline,
// and says so in one sentence that includes what the node waits for.
func (e Epoch) AssessProgress(now time.Time) (onTime bool, sentence string) {
	timeLeft := max(0, e.CeremonyDeadline.Sub(now)).Round(time.Second)
	var quorumClause string
	if e.LacksQuorum() {
		quorumClause = fmt.Sprintf(", and only %d of a quorum of %d %s are connected", e.SumWeights().Connected, e.Quorum(), e.GetWeightUnit())
	} else if e.IsQuorumAtRisk() {
		quorumClause = fmt.Sprintf(", and fewer than a quorum of %d %s are without a problem: %s", e.Quorum(), e.GetWeightUnit(), e.DescribeProblems())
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
	return e.IsTakingPart() && e.SumWeights().Connected < e.Quorum()
}

// IsTakingPart reports whether this node is an active member of a coming or running ceremony.
func (e Epoch) IsTakingPart() bool {
	return e.ShareIndex > 0 && e.State == StateRunning && !e.Cancelled && e.Phase != PhaseStandby
}

// IsQuorumAtRisk reports whether the members without a problem weigh less than a quorum.
func (e Epoch) IsQuorumAtRisk() bool {
	healthyWeight := e.GetTotalWeight()
	for _, weight := range e.SumProblemWeights() {
		healthyWeight -= weight
	}
	return healthyWeight < e.Quorum()
}

// CountProblems returns the number of members with each problem that occurs.
func (e Epoch) CountProblems() map[MemberProblem]int { return e.sumProblems(countOnce) }

// SumProblemWeights returns the weight of the members with each problem that occurs.
func (e Epoch) SumProblemWeights() map[MemberProblem]int {
	return e.sumProblems(MemberProgress.GetWeight)
}

func countOnce(MemberProgress) int { return 1 }

func (e Epoch) sumProblems(measure func(MemberProgress) int) map[MemberProblem]int {
	counts := map[MemberProblem]int{}
	for _, member := range e.Members {
		if member.Problem != "" {
			counts[member.Problem] += measure(member)
		}
	}
	return counts
}

// DescribeProblems formats SumProblemWeights, as in "1 cpu_insufficient, 2 unreachable".
func (e Epoch) DescribeProblems() string {
	counts := e.SumProblemWeights()
	var parts []string
	for _, problem := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[problem], problem))
	}
	return strings.Join(parts, ", ")
}

// MemberCounts counts the members for which each field of MemberProgress is true, or sums their weights.
type MemberCounts struct {
	Connected, Dealt, Reported, Confirmed, Aborted int
}

// CountMembers sums Members.
func (e Epoch) CountMembers() MemberCounts { return e.sumMembers(countOnce) }

// SumWeights is CountMembers by weight, which is what [Epoch.Quorum] and Threshold count.
func (e Epoch) SumWeights() MemberCounts { return e.sumMembers(MemberProgress.GetWeight) }

func (e Epoch) sumMembers(measure func(MemberProgress) int) MemberCounts {
	var counts MemberCounts
	for _, member := range e.Members {
		increment := func(count *int, isSet bool) {
			if isSet {
				*count += measure(member)
			}
		}
		increment(&counts.Connected, member.Connected)
		increment(&counts.Dealt, member.Dealt)
		increment(&counts.Reported, member.Reported)
		increment(&counts.Confirmed, member.Confirmed)
		increment(&counts.Aborted, member.Aborted)
	}
	return counts
}

// GetWeight returns the number of the member's shares in any protocol version.
func (m MemberProgress) GetWeight() int { return max(m.Weight, 1) }

// GetTotalWeight returns the number of shares in any protocol version.
func (e Epoch) GetTotalWeight() int { return max(e.TotalWeight, e.MemberCount) }

// GetWeightUnit names what quorums and thresholds count: "members" if every weight is 1, and otherwise "shares".
func (e Epoch) GetWeightUnit() string {
	if e.GetTotalWeight() > e.MemberCount {
		return "shares"
	}
	return "members"
}

// FindPosition returns the position of this node in Members, from 1, or 0 if it is not a member.
func (e Epoch) FindPosition() int {
	firstShare := 1
	for index, member := range e.Members {
		if firstShare == e.ShareIndex {
			return index + 1
		}
		firstShare += member.GetWeight()
	}
	return 0
}

// Quorum returns the weight of the confirmations that a success certificate needs.
func (e Epoch) Quorum() int { return e.GetTotalWeight() - (e.GetTotalWeight()-1)/3 }

// GetDealerQuorum returns the weight of the dealings that the ceremony needs.
func (e Epoch) GetDealerQuorum() int {
	if e.Dealers == chain.DealersThreshold {
		return e.Threshold
	}
	return e.Quorum()
}

// CountDealers returns the number of dealings, and so of burns, in a ceremony without faults.
func (e Epoch) CountDealers() (count int) {
	if e.Dealers != chain.DealersThreshold {
		return e.MemberCount
	}
	missingWeight := e.Threshold
	for _, member := range slices.SortedFunc(slices.Values(e.Members), func(a, b MemberProgress) int { return b.GetWeight() - a.GetWeight() }) {
		if missingWeight > 0 {
			missingWeight -= member.GetWeight()
			count++
		}
	}
	return count
}
