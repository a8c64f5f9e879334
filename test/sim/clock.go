package sim

import "time"

// Clock is one node's wall clock: the true time plus a skew.
type Clock struct {
	scheduler *Scheduler
	skew      time.Duration
}

// NewClock returns a clock that is ahead of the true time by skew, which may be negative.
func NewClock(scheduler *Scheduler, skew time.Duration) *Clock {
	return &Clock{scheduler: scheduler, skew: skew}
}

// Now returns the node's local time.
func (c *Clock) Now() time.Time { return c.scheduler.Now().Add(c.skew) }

// Skew returns the local time minus the true time.
func (c *Clock) Skew() time.Duration { return c.skew }

// Step moves the clock by delta. Scheduled events keep their true time, like timers on a monotonic clock.
func (c *Clock) Step(delta time.Duration) { c.skew += delta }

// At schedules run for the moment at which the clock shows localTime, given its current skew.
func (c *Clock) At(localTime time.Time, run func()) *Event {
	return c.scheduler.After(localTime.Sub(c.Now()), run)
}
