package health

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestAttestationNeedsReportOfSamePeriod(t *testing.T) {
	numbers, later := []uint64{1}, []*wire.HealthEpoch{{Number: 2, StartMilliseconds: 2000}}
	for name, test := range map[string]struct {
		report                *wire.HealthReport
		isAttested, isDropped bool
	}{
		"no epoch":            {&wire.HealthReport{BeaconPeriodSeconds: 1}, false, false},
		"witness":             {&wire.HealthReport{WitnessedEpochs: numbers, WitnessedPeriodSeconds: []uint32{1}}, true, false},
		"earlier release":     {&wire.HealthReport{Epochs: []*wire.HealthEpoch{{Number: 1, BeaconPeriodSeconds: 1}}}, true, false},
		"guess":               {&wire.HealthReport{BeaconPeriodSeconds: 1, Epochs: later, WitnessedEpochs: numbers, WitnessedPeriodSeconds: []uint32{0}}, false, false},
		"attestation":         {&wire.HealthReport{BeaconPeriodSeconds: 1, AttestedEpochs: numbers}, true, false},
		"another attestation": {&wire.HealthReport{BeaconPeriodSeconds: 3, AttestedEpochs: numbers}, false, false},
		"later epoch":         {&wire.HealthReport{Epochs: later}, false, true},
	} {
		exchange := newPublishedExchange(time.Second)
		addReport(exchange, 1, true, wire.Marshal(test.report))
		isAttested, isDropped := exchange.FindAttestation(newRecord(1, 0, time.Second).Epoch)
		if isAttested != test.isAttested || isDropped != test.isDropped {
			t.Errorf("%s: isAttested is %t and isDropped %t, expected %t and %t", name, isAttested, isDropped, test.isAttested, test.isDropped)
		}
	}
}
