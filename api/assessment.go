package api

import (
	"fmt"
	"time"
)

// AssessProgress reports whether the ceremony has a key or is projected to get one by its deadline,
// and says so in one sentence that includes what the node waits for.
func (e Epoch) AssessProgress(now time.Time) (onTime bool, sentence string) {
	timeLeft := max(0, e.CeremonyDeadline.Sub(now)).Round(time.Second)
	var quorumClause string
	if e.LacksQuorum() {
		quorumClause = fmt.Sprintf(", and only %d of a quorum of %d members are connected", e.CountMembers().Connected, e.Quorum())
	}
	switch {
	case e.Cancelled:
		return true, fmt.Sprintf("epoch %d is cancelled", e.Epoch)
	case e.State == StateSucceeded:
		return true, fmt.Sprintf("epoch %d has its key and this node has its share", e.Epoch)
	case e.State == StateCertified && e.ShareIndex == 0:
		return true, fmt.Sprintf("epoch %d has its key; this node is not a member", e.Epoch)
	case e.State == StateCertified:
		onTime, sentence = now.Before(e.EpochStart), "has its key, but this node has no share yet"
	case e.State == StateFailed:
		sentence = "failed"
	case e.State == StateTimedOut:
		sentence = "timed out"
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
	case timeLeft < e.CeremonyDeadline.Sub(e.CeremonyStart)/2:
		sentence = fmt.Sprintf("is still in phase %s after half of its timeout, with %s left", e.Phase, timeLeft)
	default:
		onTime, sentence = true, fmt.Sprintf("is in phase %s with %s left", e.Phase, timeLeft)
	}
	if e.Reason != "" {
		sentence += " (" + e.Reason + ")"
	}
	return onTime, fmt.Sprintf("epoch %d %s", e.Epoch, sentence)
}

// LacksQuorum reports whether this node is a member of a coming or running ceremony, and reaches less than a quorum.
func (e Epoch) LacksQuorum() bool {
	return e.ShareIndex > 0 && e.State == StateRunning && !e.Cancelled && e.CountMembers().Connected < e.Quorum()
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
