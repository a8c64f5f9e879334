package pacer

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newPacer(t *testing.T, config Config) *Pacer {
	t.Helper()
	pacer, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pacer.Close()) })
	return pacer
}

type jobResult struct {
	burnCPU time.Duration
	err     error
}

func startJob(ctx context.Context, pacer *Pacer, backlog Backlog) <-chan jobResult {
	results := make(chan jobResult, 1)
	go func() {
		burnCPU, err := pacer.Run(ctx, Slice{Backlog: backlog}, func() {})
		results <- jobResult{burnCPU, err}
	}()
	return results
}

func requireFullBurn(t *testing.T, pacer *Pacer, results <-chan jobResult) {
	t.Helper()
	if result := <-results; result.err != nil || result.burnCPU < pacer.config.Burn {
		t.Fatalf("Run = %s, %v; expected at least %s", result.burnCPU, result.err, pacer.config.Burn)
	}
}

// waitUntil polls, because the conditions are states of other processes.
var waitUntil = require.Poller{Interval: 2 * time.Millisecond, Timeout: 5 * time.Minute}.WaitUntil

// newOverdueBacklog escalates after minWindow, so a test also finishes on a busy machine.
func newOverdueBacklog(jobCount int) Backlog {
	return Backlog{JobCount: jobCount, FinishWithin: -time.Second}
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"burn is -1s":      {Burn: -time.Second},
		"burn is 2h":       {Burn: 2 * time.Hour},
		"workers is -1":    {Workers: -1},
		"workers is 1025":  {Workers: MaxWorkers + 1},
		"cpu-limit is 1.5": {CPULimit: 1.5},
		"cpu-limit is -1":  {CPULimit: -1},
		"cpu-limit is NaN": {CPULimit: math.NaN()},
	} {
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New(%+v) returned %v, expected an error containing %q", config, err, expected)
		}
	}
}

func TestJobsStartInOrderWithinTheWorkerLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 6
		pacer := newPacer(t, Config{Workers: 2})
		started, finish := make(chan int, jobCount), make(chan struct{})
		var jobs sync.WaitGroup
		for index := range jobCount {
			jobs.Go(func() {
				if _, err := pacer.Run(t.Context(), Slice{}, func() { started <- index; <-finish }); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if stats := pacer.Stats(); stats.RunningCount != 2 || stats.QueuedCount != 4 {
			t.Errorf("Stats = %+v, expected 2 running and 4 queued jobs", stats)
		}
		var order []int
		for range jobCount {
			order = append(order, <-started)
			finish <- struct{}{}
			synctest.Wait()
		}
		jobs.Wait()
		if stats := pacer.Stats(); !slices.IsSorted(order) || stats.CompletedCount != jobCount || stats.ChildStartCount != 0 {
			t.Errorf("start order %v with %+v, expected ascending order, %d completed jobs and no child at burn 0", order, stats, jobCount)
		}
	})
}

func TestCancelAndCloseInterruptRunningAndQueuedJobs(t *testing.T) {
	for _, expected := range []error{context.Canceled, ErrClosed} {
		pacer := newPacer(t, Config{Burn: MaxBurn, Workers: 1})
		ctx, cancel := context.WithCancel(t.Context())
		jobs := []<-chan jobResult{startJob(ctx, pacer, Backlog{}), startJob(ctx, pacer, Backlog{})}
		waitUntil(t, "one job runs and one is queued", func() bool { return pacer.Stats().RunningCount == 1 && pacer.Stats().QueuedCount == 1 })
		if errors.Is(expected, ErrClosed) {
			require.NoError(t, pacer.Close())
		} else {
			cancel()
		}
		for _, results := range append(jobs, startJob(ctx, pacer, Backlog{})) {
			if result := <-results; !errors.Is(result.err, expected) {
				t.Errorf("Run returned %v, expected %v", result.err, expected)
			}
		}
		cancel()
	}
}

func TestCPULimitBoundsTheDutyCycle(t *testing.T) {
	pacer := newPacer(t, Config{Burn: 60 * time.Millisecond, CPULimit: 0.25})
	startedAt := time.Now()
	requireFullBurn(t, pacer, startJob(t.Context(), pacer, newOverdueBacklog(1)))
	if elapsed := time.Since(startedAt); elapsed < 4*pacer.config.Burn {
		t.Errorf("burn of %s took %s, expected at least four times as long", pacer.config.Burn, elapsed)
	}
}

func TestSlicesAddUpToOneBurnWithOneCheck(t *testing.T) {
	pacer := newPacer(t, Config{Burn: 50 * time.Millisecond})
	slice := Slice{Backlog: newOverdueBacklog(1), Limit: 10 * time.Millisecond}
	var sliceCount, checkCount int
	for ; pacer.Stats().CompletedCount == 0; sliceCount++ {
		var err error
		slice.Burned, err = pacer.Run(t.Context(), slice, func() { checkCount++ })
		require.NoError(t, err)
	}
	if stats := pacer.Stats(); sliceCount < 2 || checkCount != 1 || slice.Burned < pacer.Burn() || stats.BurnCPU != slice.Burned {
		t.Errorf("%d slices with %d checks burned %s, with %+v; expected several slices, one check and a full burn", sliceCount, checkCount, slice.Burned, stats)
	}
}
