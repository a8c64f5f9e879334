package health

import "time"

// FindMajorityPeriod returns the beacon period that most voting peers report for epoch, or 0. With nil it is that of their
// network files.
func (e *Exchange) FindMajorityPeriod(epoch *uint64) time.Duration {
	_, reports := e.selectReports()
	periods := tally[time.Duration]{}
	for peer, report := range reports {
		period := time.Duration(report.BeaconPeriodSeconds) * time.Second
		if epoch != nil {
			period = findPeriod(report.Epochs, *epoch)
		}
		periods.addVote(period, peer)
	}
	return periods.findLowestClaim(len(reports)/2 + 1).Value
}
