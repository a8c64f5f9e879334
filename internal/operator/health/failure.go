package health

import (
	"fmt"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const maxNamedMembers = 8

// ExplainFailure adds to a member's view of a ceremony without a key the first step that lacked a quorum, and the members
// that did not finish it. It reads stored progress, so the explanation survives a restart and a cancellation.
// progressAtEnd is the members' progress when the ceremony ended, or nil if the node does not know that.
func ExplainFailure(epoch *api.Epoch, progressAtEnd []api.MemberProgress) {
	ended := &api.Epoch{Members: progressAtEnd}
	counts := ended.SumWeights()
	if counts.Dealt == 0 || (epoch.State != api.StateFailed && epoch.State != api.StateTimedOut) {
		return
	}
	// With threshold dealers, a connected member may not have been asked to deal.
	hasDealt := func(member api.MemberProgress) bool {
		return member.Dealt || (member.Connected && epoch.Dealers == chain.DealersThreshold)
	}
	for _, step := range []struct {
		messages        string
		count, required int
		hasFinished     func(api.MemberProgress) bool
	}{
		{"dealings", counts.Dealt, epoch.GetDealerQuorum(), hasDealt},
		{"verification reports", counts.Reported, epoch.Quorum(), func(member api.MemberProgress) bool { return member.Reported }},
		{"confirmations", counts.Confirmed, epoch.Quorum(), func(member api.MemberProgress) bool { return member.Confirmed }},
	} {
		if step.count >= step.required {
			continue
		}
		if step.count == 0 {
			// The agreement before this step lacked votes. Only the members that did not run until the deadline are to blame.
			step.hasFinished = func(member api.MemberProgress) bool { return member.Connected }
		}
		epoch.Reason += fmt.Sprintf("; this node held the %s of %d of %d %s, and %d are required",
			step.messages, step.count, epoch.GetTotalWeight(), epoch.GetWeightUnit(), step.required)
		epoch.Missing = listMembersExcept(ended, step.hasFinished)
		if len(epoch.Missing) > 0 {
			epoch.Reason += "; missing: " + FormatMembers(epoch.Missing)
		}
		return
	}
}

func listMembersExcept(epoch *api.Epoch, isExcluded func(api.MemberProgress) bool) (ids []chain.ValidatorID) {
	for _, member := range epoch.Members {
		if !isExcluded(member) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// FormatMembers returns the short form of the first maxNamedMembers IDs and the count of the others.
func FormatMembers(ids []chain.ValidatorID) string {
	var words []string
	for _, id := range ids[:min(len(ids), maxNamedMembers)] {
		words = append(words, id.Short())
	}
	if len(ids) > maxNamedMembers {
		words = append(words, fmt.Sprintf("and %d more", len(ids)-maxNamedMembers))
	}
	return strings.Join(words, " ")
}
