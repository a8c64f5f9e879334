package main

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

func TestSpareProcessorsAreRemovedOnlyDuringALongVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var processorCount atomic.Int64
		events := make(chan api.Event)
		defer close(events)
		go removeSpareProcessorsDuringBurns(events, func(count int) int { return int(processorCount.Swap(int64(count))) })
		for index, step := range []struct {
			phase    api.Phase
			duration time.Duration
			expected int64
		}{
			{api.PhaseDealing, time.Minute, 4}, {api.PhaseVerifying, time.Second, 4}, {api.PhaseReporting, time.Minute, 4},
			{api.PhaseVerifying, time.Minute, 1}, {api.PhaseReporting, 0, 4},
		} {
			events <- api.Event{Epoch: &api.EpochSummary{Phase: step.phase}}
			time.Sleep(step.duration)
			synctest.Wait()
			if actual := processorCount.Load(); actual != step.expected {
				t.Errorf("step %d: %d processors after %s of phase %s, expected %d", index, actual, step.duration, step.phase, step.expected)
			}
		}
	})
}
