// Package clock is the services' only source of the time of day, so that tests and simulators can step it.
package clock

import (
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// lastMonotonicYear is the last whole year in which a result of [time.Now] has a monotonic reading.
const lastMonotonicYear = 2156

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
func (s System) Now() timing.Instant { return s.convertTime(time.Now()) }

func (s System) convertTime(now time.Time) timing.Instant {
	if now.UTC().Year() > lastMonotonicYear {
		// Sub would use the wall clocks. Since does not, but is a second reading, so a pause before it looks like a step.
		return timing.Instant{Wall: now.Round(0), Monotonic: time.Since(s.origin)}
	}
	return timing.Instant{Wall: now.Round(0), Monotonic: now.Sub(s.origin)}
}

// Validate fails if the Clock's monotonic time would follow the wall clock.
func (s System) Validate() error {
	if s.origin.Year() > lastMonotonicYear {
		return fmt.Errorf("the system clock shows %s, expected a year up to %d: correct the clock", s.origin.UTC().Format(time.RFC3339), lastMonotonicYear)
	}
	return nil
}

// AfterFunc implements [Clock].
func (System) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
