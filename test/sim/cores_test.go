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

func TestStolenTimeDelaysJobs(t *testing.T) {
	scheduler := sim.NewScheduler(1)
	cores := sim.NewCores(scheduler, 1)
	burstCount := 0
	cores.StealInBursts(0.75, 3*time.Second, 3*time.Second, func() { burstCount++ })
	var finishedAt time.Duration
	cores.Compute(2500*time.Millisecond, func() { finishedAt = scheduler.Elapsed() })
	scheduler.RunFor(10 * time.Second)
	if finishedAt != 8500*time.Millisecond || burstCount != 2 || !cores.IsSuspended() {
		t.Errorf("the job finishes after %v and %d bursts have ended, expected 8.5s and 2, with a third in progress", finishedAt, burstCount)
	}
}
