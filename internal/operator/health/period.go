package health

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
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

// FindAttestation reports whether a peer has witnessed or attests epoch.BeaconPeriod, and whether one reports only later epochs.
// One peer suffices for each, because they only let a node use the period of its own network file.
func (e *Exchange) FindAttestation(epoch handover.Epoch) (isAttested, isDropped bool) {
	e.mutex.Lock()
	_, reports := e.listReports()
	e.mutex.Unlock()
	for peer, period := range readWitnessedPeriods(reports, epoch.Number) {
		report := reports[peer]
		if slices.Contains(report.AttestedEpochs, epoch.Number) {
			period = time.Duration(report.BeaconPeriodSeconds) * time.Second
		}
		isAttested = isAttested || period == epoch.BeaconPeriod
		isDropped = isDropped || (beginsAfter(report, epoch) && !slices.Contains(report.WitnessedEpochs, epoch.Number))
	}
	return isAttested, isDropped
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
