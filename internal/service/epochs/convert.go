package epochs

import (
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

func convertStatus(announcement *chain.Announcement, status ceremony.Status) api.Epoch {
	members := make([]api.MemberProgress, len(status.Members))
	for index, member := range status.Members {
		members[index] = api.MemberProgress(member)
	}
	return api.Epoch{
		Epoch: announcement.Epoch, CeremonyID: status.CeremonyID, State: api.State(status.State), Phase: api.Phase(status.Phase),
		Reason: status.Reason, WaitingFor: status.WaitingFor,
		CeremonyStart: announcement.CeremonyStart, CeremonyDeadline: announcement.CeremonyDeadline,
		EpochStart: announcement.EpochStart, MemberCount: len(members), Threshold: announcement.Threshold,
		GroupKey: status.GroupKey, Commitments: status.Commitments,
		ShareIndex: status.ShareIndex, PublicShare: status.PublicShare, DealingHash: status.DealingHash,
		Qualified: status.Qualified, Absent: status.Absent, Disqualified: status.Disqualified,
		VerifiedCount: status.VerifiedCount, DealingCount: status.DealingCount,
		BurnCPUSeconds: status.BurnCPU.Seconds(), CheckSeconds: status.CheckTime.Seconds(),
		EvidenceCount: status.EvidenceCount, DealingRound: status.DealingRound, ComplaintRound: status.ComplaintRound,
		Members: members,
	}
}

func convertEvidence(evidence []ceremony.Evidence) []api.Evidence {
	converted := make([]api.Evidence, len(evidence))
	for index, item := range evidence {
		converted[index] = api.Evidence{Kind: item.Kind, Offender: item.Offender, Messages: convertMessages(item.Messages)}
	}
	return converted
}

func convertMessages(messages []ceremony.SignedMessage) []api.SignedMessage {
	converted := make([]api.SignedMessage, len(messages))
	for index, message := range messages {
		converted[index] = api.SignedMessage{
			Kind: message.Kind, Author: message.Author, Stage: message.Stage, Round: message.Round,
			Subject: message.Subject, Body: message.Body, Signature: message.Signature, Hash: message.Hash,
		}
	}
	return converted
}
