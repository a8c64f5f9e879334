package transport

import (
	"context"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// lagMeter is a timing.LagMeter that is safe for concurrent use.
type lagMeter struct {
	mutex sync.Mutex
	meter timing.LagMeter
}

// addSample returns the highest recent lag.
func (m *lagMeter) addSample(now, lag time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.meter.AddSample(now, lag)
	return m.meter.GetPeak(now)
}

// GetLag returns how late this process's timers have recently run, at most timing.MaxPeakLag. It is near 0 unless the process is
// overloaded or was paused.
func (t *Transport) GetLag() time.Duration {
	t.lag.mutex.Lock()
	defer t.lag.mutex.Unlock()
	return t.lag.meter.GetPeak(t.config.Clock.Now().Monotonic)
}

// startTimeout returns a context that ends with the cause context.DeadlineExceeded after timeout plus lagFactor times the
// measured lag. An overloaded process thus finishes its handshakes late, instead of repeating them.
func (t *Transport) startTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	deadline := t.config.Clock.Now().Monotonic + timeout
	var checkDeadline func(dueAt time.Duration)
	checkDeadline = func(dueAt time.Duration) {
		now := t.config.Clock.Now().Monotonic
		remaining := deadline + lagFactor*t.lag.addSample(now, now-dueAt) - now
		if remaining <= 0 || ctx.Err() != nil {
			cancel(context.DeadlineExceeded)
			return
		}
		delay := min(remaining, monitorInterval)
		t.config.Clock.AfterFunc(delay, func() { checkDeadline(now + delay) })
	}
	timer := t.config.Clock.AfterFunc(timeout, func() { checkDeadline(deadline) })
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
