package health

import "github.com/tuvara-chain/tuvara/internal/protocol/handover"

// HasEpochEnded reports whether most voting peers, and at least two, report only epochs that start after epoch. A report
// begins with its sender's active epoch.
func (e *Exchange) HasEpochEnded(epoch handover.Epoch) bool {
	_, reports := e.selectReports()
	voteCount := 0
	for _, report := range reports {
		if len(report.Epochs) > 0 && report.Epochs[0].StartMilliseconds > epoch.Start.UnixMilli() {
			voteCount++
		}
	}
	return voteCount >= max(minWitnessCount, len(reports)/2+1)
}
