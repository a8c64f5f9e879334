package clock

import (
	"context"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// WakeTimer runs a callback at the deadline that a state machine returned last. It is safe for concurrent use.
type WakeTimer struct {
	clock Clock
	timer Timer
	mutex sync.Mutex
	// deadline is disarmed when the timer fires.
	deadline timing.Deadline
}

// NewWakeTimer returns a WakeTimer that is not armed.
func NewWakeTimer(clock Clock, callback func()) *WakeTimer {
	t := &WakeTimer{clock: clock}
	t.timer = clock.AfterFunc(time.Hour, func() {
		t.mutex.Lock()
		t.deadline.Stop()
		t.mutex.Unlock()
		callback()
	})
	t.timer.Stop()
	return t
}

// SetDeadline replaces the previous deadline.
func (t *WakeTimer) SetDeadline(deadline timing.Deadline) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !deadline.IsArmed() {
		t.timer.Stop()
	} else if deadline != t.deadline {
		t.timer.Reset(deadline.GetTime() - t.clock.Now().Monotonic)
	}
	t.deadline = deadline
}

// Stop disarms the timer. It does not wait for a callback that has started.
func (t *WakeTimer) Stop() { t.SetDeadline(timing.Deadline{}) }

// WithTimeout returns a context that ends with the cause [context.DeadlineExceeded] after timeout on clock.
func WithTimeout(parent context.Context, clock Clock, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := clock.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
