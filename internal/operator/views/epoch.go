// Package views converts the services' state into the types of package api. No result of a conversion shares memory with the node.
package views

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// ConvertEpoch omits what other services than the epochs know: the members' problems and the release mark.
func ConvertEpoch(view epochs.View) api.Epoch {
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
		EvidenceCount: status.EvidenceCount, DealingRound: status.DealingView, ComplaintRound: status.ComplaintView,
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

// logEpoch records a change of an epoch's state or phase.
func logEpoch(logger *slog.Logger, epoch api.Epoch) {
	logger = logger.With("epoch", epoch.Epoch, "state", epoch.State, "phase", epoch.Phase)
	switch {
	case epoch.Cancelled:
		logger.Info("epoch is cancelled")
	case epoch.State == api.StateRunning:
		logger.Info("ceremony phase changed", "ceremony_id", epoch.CeremonyID, "reason", epoch.Reason)
	case epoch.State == api.StateTimedOut:
		// Every epoch that is announced after its deadline, as after a failover, passes through this state.
		logger.Info("waiting for the epoch's certificate", "reason", epoch.Reason)
	case epoch.State == api.StateFailed:
		logger.Warn("epoch has no key", "reason", epoch.Reason)
	default:
		logger.Info("epoch has a key", "group_key", epoch.GroupKey, "share_index", epoch.ShareIndex)
	}
}

// CopyCertificate sorts the lists as the certificate's encodings do.
func CopyCertificate(original *chain.Certificate) *chain.Certificate {
	certificate := *original
	certificate.Commitments = slices.Clone(original.Commitments)
	certificate.Signatures = slices.SortedFunc(slices.Values(original.Signatures), func(a, b chain.MemberSignature) int {
		return cmp.Compare(a.ShareIndex, b.ShareIndex)
	})
	certificate.Qualified = slices.Sorted(slices.Values(original.Qualified))
	certificate.Disqualified = slices.Sorted(slices.Values(original.Disqualified))
	return &certificate
}
