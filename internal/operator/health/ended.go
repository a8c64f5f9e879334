package health

import (
	"cmp"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// HasEpochEnded reports whether most voting peers, and at least two, report only epochs that follow epoch. A report begins
// with its sender's active epoch. One peer that still reports epoch overrides them, unless most of its own peers agree with them.
func (e *Exchange) HasEpochEnded(epoch handover.Epoch) bool {
	hasMajority, objectors := e.tallyEnd(epoch)
	return hasMajority && len(objectors) == 0
}

// HasEpochEndedForMember is HasEpochEnded for a member of announcement, where a wrong false costs burns. So it takes more than f
// peers to override the majority. The connected members count too, and the honest ones among them report an epoch that is in use.
func (e *Exchange) HasEpochEndedForMember(epoch handover.Epoch, announcement *chain.Announcement, members *MemberMonitor) bool {
	hasMajority, objectors := e.tallyEnd(epoch)
	if !hasMajority {
		return false
	}
	for _, member := range announcement.Members {
		if members.reportsEpoch(member.ID, epoch.Number) {
			objectors[member.ID] = true
		}
	}
	return len(objectors) <= announcement.FaultLimit()
}

// tallyEnd also returns the voting peers that still use epoch.
func (e *Exchange) tallyEnd(epoch handover.Epoch) (hasMajority bool, objectors map[chain.ValidatorID]bool) {
	_, reports := e.selectReports()
	objectors = map[chain.ValidatorID]bool{}
	voteCount := 0
	for peer, report := range reports {
		if containsEpoch(report.Epochs, epoch.Number) {
			objectors[peer] = true
		} else if beginsAfter(report, epoch) && !e.isCancelled(report.Epochs[0].Number) {
			voteCount++
		}
	}
	return voteCount >= max(minWitnessCount, len(reports)/2+1), objectors
}

func (e *Exchange) isCancelled(number uint64) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	planned, _ := e.plan.FindEpoch(number)
	return planned.IsCancelled
}

func beginsAfter(report *wire.HealthReport, epoch handover.Epoch) bool {
	if len(report.Epochs) == 0 {
		return false
	}
	first := report.Epochs[0]
	return cmp.Or(cmp.Compare(first.StartMilliseconds, epoch.Start.UnixMilli()), cmp.Compare(first.Number, epoch.Number)) > 0
}

func (m *MemberMonitor) reportsEpoch(peer chain.ValidatorID, number uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.members[peer] != nil && containsEpoch(m.members[peer].report.GetEpochs(), number)
}

// containsEpoch ignores an entry whose sender is behind its own peers.
func containsEpoch(reported []*wire.HealthEpoch, number uint64) bool {
	return slices.ContainsFunc(reported, func(epoch *wire.HealthEpoch) bool { return epoch.Number == number && !epoch.HasEndedOnPeers })
}
