package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

func TestJobsShareCoresAndUseAtMostOne(t *testing.T) {
	scheduler := sim.NewScheduler(1)
	cores := sim.NewCores(scheduler, 2)
	var actual []time.Duration
	for _, cpuTime := range []time.Duration{3 * time.Second, time.Second, time.Second, time.Second} {
		cores.Compute(cpuTime, func() { actual = append(actual, scheduler.Elapsed()) })
	}
	scheduler.RunFor(time.Hour)
	if expected := []time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, 4 * time.Second}; !slices.Equal(actual, expected) {
		t.Errorf("the jobs finish after %v, expected %v", actual, expected)
	}
}
