package sim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ProcessClock is the [clock.Clock] of one simulated process.
type ProcessClock struct {
	wall      *Clock
	startedAt time.Duration
	dispatch  func(callback func())
}

// NewProcessClock returns a clock whose monotonic time starts now. An expired timer passes its callback to dispatch,
// which may delay it during a pause and drop it after a crash.
func NewProcessClock(wall *Clock, dispatch func(callback func())) *ProcessClock {
	return &ProcessClock{wall: wall, startedAt: wall.scheduler.Elapsed(), dispatch: dispatch}
}

// Now implements [clock.Clock].
func (c *ProcessClock) Now() timing.Instant {
	return timing.Instant{Wall: c.wall.Now(), Monotonic: c.wall.scheduler.Elapsed() - c.startedAt}
}

// AfterFunc implements [clock.Clock].
func (c *ProcessClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	created := &timer{scheduler: c.wall.scheduler, expire: func() { c.dispatch(callback) }}
	created.Reset(delay)
	return created
}

type timer struct {
	scheduler *Scheduler
	expire    func()
	event     *Event
}

func (t *timer) Reset(delay time.Duration) bool {
	wasArmed := t.Stop()
	t.event = t.scheduler.After(delay, t.expire)
	return wasArmed
}

func (t *timer) Stop() bool {
	wasArmed := t.event != nil && t.event.run != nil
	t.event.Cancel()
	return wasArmed
}
