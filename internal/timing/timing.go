// Package timing holds the time values of the state machines.
//
// A wall clock can be hours wrong at boot and can step at any moment. So timers and timeouts use only
// [Instant.Monotonic], nothing derived from [Instant.Wall] is cached, and an irreversible step also needs the median of
// the peers' clocks.
package timing

import (
	"slices"
	"time"
)

// Instant is one reading of both clocks of a process.
type Instant struct {
	// Wall is the time of day. It has no monotonic reading.
	Wall time.Time
	// Monotonic is the time since the process started. It never decreases.
	Monotonic time.Duration
}

// Add returns the reading after duration, if the wall clock does not step.
func (i Instant) Add(duration time.Duration) Instant {
	return Instant{Wall: i.Wall.Add(duration), Monotonic: i.Monotonic + duration}
}

// ConvertToWall returns the time of day of another monotonic reading, according to the current wall clock.
func (i Instant) ConvertToWall(monotonic time.Duration) time.Time {
	return i.Wall.Add(monotonic - i.Monotonic)
}

// HasSteppedSince reports whether the two clocks have advanced by amounts that differ by more than tolerance.
func (i Instant) HasSteppedSince(earlier Instant, tolerance time.Duration) bool {
	return i.Wall.Sub(earlier.ConvertToWall(i.Monotonic)).Abs() > tolerance
}

// ComputeMedianWall returns the median of this clock and the peers' clocks. Each of peerOffsets is a peer's wall clock
// minus this one. An even count has the lower median.
func (i Instant) ComputeMedianWall(peerOffsets []time.Duration) time.Time {
	offsets := append([]time.Duration{0}, peerOffsets...)
	slices.Sort(offsets)
	return i.Wall.Add(offsets[(len(offsets)-1)/2])
}
