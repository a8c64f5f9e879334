// Package clock is the services' only source of the time of day, so that tests and simulators can step it.
package clock

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Timer is the part of [time.Timer] that [Clock.AfterFunc] offers.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Clock reads the time and runs timers on the monotonic clock.
type Clock interface {
	Now() timing.Instant
	AfterFunc(delay time.Duration, callback func()) Timer
}

// System is the operating system's Clock.
type System struct {
	origin time.Time
}

// NewSystem returns a Clock whose monotonic time starts now.
func NewSystem() System { return System{origin: time.Now()} }

// Now implements [Clock].
func (s System) Now() timing.Instant {
	now := time.Now()
	return timing.Instant{Wall: now.Round(0), Monotonic: now.Sub(s.origin)}
}

// AfterFunc implements [Clock].
func (System) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
