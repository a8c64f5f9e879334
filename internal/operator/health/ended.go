package health

import (
	"slices"

	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// HasEpochEnded reports whether most voting peers, and at least two, report only epochs that start after epoch. A report
// begins with its sender's active epoch. One peer that still reports epoch overrides them: a wrong true keeps a member from its
// share, and a wrong false only costs burns.
func (e *Exchange) HasEpochEnded(epoch handover.Epoch) bool {
	_, reports := e.selectReports()
	voteCount := 0
	for _, report := range reports {
		if slices.ContainsFunc(report.Epochs, func(reported *wire.HealthEpoch) bool { return reported.Number == epoch.Number }) {
			return false
		}
		if len(report.Epochs) > 0 && report.Epochs[0].StartMilliseconds > epoch.Start.UnixMilli() {
			voteCount++
		}
	}
	return voteCount >= max(minWitnessCount, len(reports)/2+1)
}
