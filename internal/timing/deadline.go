package timing

import (
	"math/rand/v2"
	"time"
)

// Deadline is a state machine's timer on the monotonic clock. The zero value is not armed.
type Deadline struct {
	at      time.Duration
	isArmed bool
}

// NewDeadline returns a deadline that expires at the monotonic time at.
func NewDeadline(at time.Duration) Deadline { return Deadline{at: at, isArmed: true} }

// ArmBy makes the deadline expire no later than at.
func (d *Deadline) ArmBy(at time.Duration) {
	if !d.isArmed || at < d.at {
		*d = NewDeadline(at)
	}
}

// ArmByNext calls ArmBy with each of times that is after now.
func (d *Deadline) ArmByNext(now time.Duration, times ...time.Duration) {
	for _, at := range times {
		if at > now {
			d.ArmBy(at)
		}
	}
}

// Merge makes the deadline expire no later than other, if other is armed.
func (d *Deadline) Merge(other Deadline) {
	if other.isArmed {
		d.ArmBy(other.at)
	}
}

// Stop disarms the deadline.
func (d *Deadline) Stop() { *d = Deadline{} }

// IsArmed reports whether the deadline will expire.
func (d Deadline) IsArmed() bool { return d.isArmed }

// GetTime returns the time at which the deadline expires, or 0 if it is not armed.
func (d Deadline) GetTime() time.Duration { return d.at }

// IsDue reports whether the deadline is armed for now or an earlier time.
func (d Deadline) IsDue(now time.Duration) bool { return d.isArmed && d.at <= now }

// ComputeBackoff doubles initial attemptCount times, up to limit.
func ComputeBackoff(initial, limit time.Duration, attemptCount int) time.Duration {
	return min(initial<<min(attemptCount, 20), limit)
}

// DrawInterval returns 0.75 to 1.25 times mean, which desynchronizes the nodes.
func DrawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(random.Int64N(int64(mean/2)))
}
