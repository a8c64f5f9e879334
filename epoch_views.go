package tuvara

import (
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// convertView returns a view that shares no memory with the node.
func convertView(view epochs.View) api.Epoch {
	status := view.Status
	epoch := api.Epoch{
		Epoch: view.Number, CeremonyID: view.CeremonyID, State: status.State, Phase: status.Phase,
		Reason: status.Reason, WaitingFor: copyList(status.WaitingFor), ProjectedFinish: view.ProjectedFinish,
		CeremonyStart: view.CeremonyStart, CeremonyDeadline: view.CeremonyDeadline, EpochStart: view.Start, ChainPaced: view.IsChainPaced(),
		MemberCount: len(status.Members), Threshold: view.Announcement.Threshold, Dealers: view.Announcement.Dealers,
		GroupKey: status.GroupKey, Commitments: copyList(status.Commitments),
		ShareIndex: status.ShareIndex, PublicShare: status.PublicShare, DealingHash: status.DealingHash,
		VerifiedCount: status.VerifiedCount, DealingCount: status.DealingCount,
		BurnCPUSeconds: status.BurnCPU.Seconds(), CheckSeconds: status.CheckTime.Seconds(),
		EvidenceCount: status.EvidenceCount, DealingRound: status.DealingRound, ComplaintRound: status.ComplaintRound,
		Pruned: view.IsTranscriptPruned, Cancelled: view.IsCancelled, Included: view.IsIncluded,
		Members: copyList(status.Members), Timeline: copyList(view.Timeline),
	}
	if view.Announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		epoch.TotalWeight = view.Announcement.TotalWeight()
	}
	hasFollowed := epoch.State == api.StateRunning || epoch.CountMembers().Dealt > 0
	if len(status.Qualified) > 0 || (epoch.ShareIndex > 0 && epoch.State != api.StateCertified && hasFollowed) {
		epoch.Qualified = copyList(status.Qualified)
		epoch.Absent = copyList(status.Absent)
		epoch.Disqualified = copyList(status.Disqualified)
	}
	if view.IsCancelled {
		epoch.Phase = api.PhaseDone
		epoch.Reason = "the chain has cancelled this epoch"
		epoch.WaitingFor = []chain.ValidatorID{}
	}
	health.ExplainFailure(&epoch, status.ProgressAtEnd)
	return epoch
}

// copyList returns a copy that the caller may modify, and that JSON encodes as [] if it is empty.
func copyList[Item comparable](items []Item) []Item {
	return append([]Item{}, items...)
}
