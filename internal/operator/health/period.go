package health

import (
	"cmp"
	"time"
)

// FindMajorityPeriod returns the beacon period that most voting peers report, or 0. That is the period of their network
// files, except where they report one for epoch, which may be nil.
func (e *Exchange) FindMajorityPeriod(epoch *uint64) time.Duration {
	_, reports := e.selectReports()
	periods := tally[time.Duration]{}
	for peer, report := range reports {
		period := time.Duration(report.BeaconPeriodSeconds) * time.Second
		if epoch != nil {
			period = cmp.Or(findPeriod(report.Epochs, *epoch), period)
		}
		periods.addVote(period, peer)
	}
	return periods.findLowestClaim(len(reports)/2 + 1).Value
}
