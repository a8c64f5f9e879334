package store

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStallGuardBoundsDelayAndGoroutinesAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var guard StallGuard
		var startedCount atomic.Int64
		recovered, startedAt := make(chan struct{}), time.Now()
		readSlowly := func() (int, error) {
			startedCount.Add(1)
			<-recovered
			time.Sleep(time.Second)
			return 7, nil
		}
		for range 1000 {
			if _, err := CallGuarded(&guard, readSlowly); !errors.Is(err, ErrStalled) {
				t.Fatalf("a stalled call returned %v, expected ErrStalled", err)
			}
		}
		if elapsed := time.Since(startedAt); elapsed >= 4*time.Second || startedCount.Load() != maxOverdueCount {
			t.Errorf("%d calls started within %s, expected %d in under 4s", startedCount.Load(), elapsed, maxOverdueCount)
		}
		close(recovered)
		time.Sleep(2 * time.Second)
		if result, err := CallGuarded(&guard, readSlowly); result != 7 || err != nil {
			t.Errorf("a slow call after the stall = %d, %v; expected 7", result, err)
		}
	})
}
