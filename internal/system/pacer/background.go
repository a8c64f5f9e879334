package pacer

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

const (
	// minBackgroundShare is the part of a core that background work gets on a saturated machine.
	minBackgroundShare = 0.01
	// creditPerIdleTime lets background work use two thirds of the last free core. The other third shows that it is free.
	creditPerIdleTime = 2
	// maxBackgroundCredit is how long background work competes with a chain node that has just woken.
	maxBackgroundCredit = 20 * time.Millisecond
	// maxBackgroundCost keeps a pause of the process during the work from being repaid afterwards.
	maxBackgroundCost = 100 * time.Millisecond
	// A waiting caller reads the idle time after minBackgroundPause, and less often while the cores stay busy.
	minBackgroundPause = 5 * time.Millisecond
	maxBackgroundPause = 80 * time.Millisecond
)

// backgroundBudget is a token bucket that idle cores fill. Background work uses secrets, so it runs in the node and not at
// idle priority.
type backgroundBudget struct {
	credit    time.Duration
	sampledAt time.Time
	idleTime  time.Duration
}

// refill takes a reading of burner.ReadIdleTime. hasCapacity means that the burns and the quotas leave CPU time.
func (b *backgroundBudget) refill(now time.Time, idleTime time.Duration, hasCapacity bool) {
	elapsed := float64(now.Sub(b.sampledAt))
	income := minBackgroundShare * elapsed
	switch {
	case !hasCapacity:
	case idleTime == 0: // The system does not report it.
		income = elapsed
	default:
		income = max(income, creditPerIdleTime*float64(idleTime-b.idleTime))
	}
	b.credit = time.Duration(min(float64(b.credit)+income, float64(maxBackgroundCredit)))
	b.sampledAt = now
	b.idleTime = idleTime
}

// RunBackground calls work, which should take at most 10 ms, on the calling goroutine. It first waits until the burns,
// other programs, Config.CPULimit and the quotas leave CPU time for it, but all calls together always get 1% of a core.
// Calls run one at a time, in FIFO order. It fails only when ctx ends.
func (p *Pacer) RunBackground(ctx context.Context, work func()) error {
	err := p.backgroundSlot.Acquire(ctx, 1)
	if err != nil {
		return context.Cause(ctx)
	}
	defer p.backgroundSlot.Release(1)
	for pause := time.Duration(0); p.background.credit <= 0; pause = min(pause+minBackgroundPause, maxBackgroundPause) {
		sleepFor(ctx, pause)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		now := time.Now()
		quotaPause := p.quotas.computePause(now)
		hasCapacity := quotaPause == 0 && float64(p.policy.runningCount.Load()) < p.policy.cores
		p.background.refill(now, burner.ReadIdleTime(), hasCapacity)
	}
	startedAt := time.Now()
	work()
	cost := min(time.Since(startedAt), maxBackgroundCost)
	p.background.credit -= cost
	sleepFor(ctx, time.Duration(float64(cost)/p.config.CPULimit)-cost)
	return nil
}

// sleepFor returns early if ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
