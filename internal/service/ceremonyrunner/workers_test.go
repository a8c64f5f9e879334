package ceremonyrunner

import (
	"testing"
	"time"
)

func TestDealingIsVerifiedOnlyAfterItsWholeBurn(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	firstSlice := f.startedJobs[0]
	result := firstSlice.Run()
	result.BurnCPU = testBurn - time.Nanosecond
	firstSlice.finish(result, nil)
	if status, _ := runner.GetStatus(); status.VerifiedCount != 0 || len(f.startedJobs) != 2 {
		t.Fatalf("%d dealings are verified and %d slices started, expected 0 and 2", status.VerifiedCount, len(f.startedJobs))
	}
	f.finishJob()
	if status, _ := runner.GetStatus(); status.VerifiedCount != 1 {
		t.Errorf("%d dealings are verified after one whole burn, expected 1", status.VerifiedCount)
	}
}
