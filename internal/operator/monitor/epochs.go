package monitor

import (
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
)

// GetEpoch returns an epoch's view with its members' problems and its release mark. It may wait for the disk.
func (m *Monitor) GetEpoch(epoch uint64) (api.Epoch, error) {
	view, err := supervisor.Read(m.Supervisor, m.Epochs.GetView, epoch)
	if err != nil {
		return api.Epoch{}, err
	}
	converted := views.ConvertEpoch(view)
	m.addMemberProblems(&converted, view.Announcement)
	if view.IsChainPaced() {
		converted.ReleasedRound = m.Beacon.GetReleaseMark(epoch)
	}
	return converted, nil
}

// addMemberProblems corrects which members of view are connected, and sets their problems until the ceremony's result.
func (m *Monitor) addMemberProblems(view *api.Epoch, announcement *chain.Announcement) {
	if view.ShareIndex == 0 {
		return
	}
	isResponsive := make(map[chain.ValidatorID]bool, len(view.Members))
	for _, connection := range m.Mesh.Peers() {
		isResponsive[connection.Peer] = !connection.IsSilent
	}
	// A pruned ceremony follows no connection, but a cancellation can make its epoch active again.
	hasPrunedSuccess := view.Pruned && (view.State == api.StateSucceeded || view.State == api.StateCertified)
	for index := range view.Members {
		member := &view.Members[index]
		var problem api.MemberProblem
		switch {
		case member.ID != m.Self.ID:
			member.Connected = (member.Connected || hasPrunedSuccess) && isResponsive[member.ID]
			problem = m.Members.FindProblem(view, *member)
		case announcement.Members[index] != m.Self:
			problem = api.ProblemEncryptionKeyMismatch
		case member.Problem == api.ProblemNotVoting:
			problem = member.Problem
		case m.projectLoad(view).IsExcessive():
			problem = api.ProblemCPUInsufficient
		}
		member.Connected = problem != api.ProblemUnreachable
		if !view.IsTakingPart() {
			problem = ""
		}
		member.Problem = problem
	}
}

func (m *Monitor) projectLoad(view *api.Epoch) health.Load {
	dealingCount := view.CountDealers()
	return health.Load{
		DealingCount: dealingCount, Duration: m.Pacer.ProjectMinimumDuration(dealingCount, m.host.Load().Cores),
		Timeout: view.CeremonyDeadline.Sub(view.CeremonyStart), IsPending: view.ShareIndex > 0 && view.State == api.StateRunning,
	}
}
