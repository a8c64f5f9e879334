package pacer

import (
	"math"
	"testing"
	"time"
)

// simulateQuota runs one worker for a second beside a co-tenant, and returns the worker's CPU time.
func simulateQuota(cores, coTenantCores float64) (burned time.Duration) {
	var usage time.Duration
	gate := quotaGate{cores: cores, readUsage: func() time.Duration { return usage }}
	for elapsed := time.Duration(0); elapsed < time.Second; {
		step := gate.computePause(time.Unix(0, 0).Add(elapsed))
		if step == 0 {
			step, burned = quotaStep, burned+quotaStep
		}
		elapsed += step
		usage = burned + time.Duration(coTenantCores*float64(elapsed))
	}
	return burned
}

func TestBurnTakesWhatTheCoTenantLeavesOfTheQuota(t *testing.T) {
	for _, test := range []struct{ cores, coTenantCores, expectedSeconds float64 }{
		{1, 0, 1}, {1, 1, 0}, {1, 0.3, 0.7}, {0.5, 0, 0.5}, {2, 1, 1}, {4, 3.5, 0.5},
	} {
		if burned := simulateQuota(test.cores, test.coTenantCores); math.Abs(burned.Seconds()-test.expectedSeconds) > 0.06 {
			t.Errorf("%+v: the worker burned %s", test, burned)
		}
	}
}
