package pacer

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

const backgroundCost = 4 * time.Millisecond

func TestBackgroundWorkTakesOnlyIdleTime(t *testing.T) {
	for name, test := range map[string]struct {
		freeCores     float64
		hasCapacity   bool
		expectedShare float64
	}{
		"several free cores":  {4, true, 1},
		"one free core":       {1, true, 0.67},
		"a saturated machine": {0, true, minBackgroundShare},
		"an exhausted quota":  {4, false, minBackgroundShare},
	} {
		var budget backgroundBudget
		var elapsed, worked time.Duration
		for ; elapsed < time.Minute; elapsed += backgroundCost {
			idleTime := time.Hour + max(time.Duration(test.freeCores*float64(elapsed))-worked, 0)
			if budget.credit <= 0 {
				budget.refill(time.Unix(0, 0).Add(elapsed), idleTime.Truncate(10*time.Millisecond), test.hasCapacity)
			}
			if budget.credit > 0 {
				budget.credit -= backgroundCost
				worked += backgroundCost
			}
		}
		if share := worked.Seconds() / elapsed.Seconds(); math.Abs(share-test.expectedShare) > 0.005 {
			t.Errorf("%s: background work had %.3f of a core, expected %.3f", name, share, test.expectedShare)
		}
	}
}

func TestBackgroundWorkYieldsToJobsAndEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newPacer(t, Config{Workers: 1})
		pacer.policy.cores = 1
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		go func() { _, _ = pacer.Run(t.Context(), Slice{}, func() { <-ctx.Done() }) }()
		synctest.Wait()
		var worked time.Duration
		var err error
		for err == nil {
			err = pacer.RunBackground(ctx, func() {
				time.Sleep(backgroundCost)
				worked += backgroundCost
			})
		}
		if !errors.Is(err, context.DeadlineExceeded) || worked < 100*time.Millisecond || worked > 140*time.Millisecond {
			t.Errorf("background work ended with %v after %s, expected the deadline after 1%% of 10s", err, worked)
		}
	})
}
