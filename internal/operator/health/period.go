package health

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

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

// ListWitnessedPeriods returns the period that each voting peer, and each peer, reports as a witness of epoch, or 0.
func (e *Exchange) ListWitnessedPeriods(epoch uint64) (voters, all map[chain.ValidatorID]time.Duration) {
	e.mutex.Lock()
	voterReports, allReports := e.listReports()
	e.mutex.Unlock()
	return readWitnessedPeriods(voterReports, epoch), readWitnessedPeriods(allReports, epoch)
}

// readWitnessedPeriods counts a peer of an earlier release as a witness of the epochs that it reports.
func readWitnessedPeriods(reports map[chain.ValidatorID]*wire.HealthReport, epoch uint64) map[chain.ValidatorID]time.Duration {
	periods := make(map[chain.ValidatorID]time.Duration, len(reports))
	for peer, report := range reports {
		periods[peer] = findPeriod(report.Epochs, epoch)
		if index := slices.Index(report.WitnessedEpochs, epoch); index >= 0 {
			periods[peer] = time.Duration(report.WitnessedPeriodSeconds[index]) * time.Second
		}
	}
	return periods
}
