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

// ArmBy makes the deadline expire no later than at.
func (d *Deadline) ArmBy(at time.Duration) {
	if !d.isArmed || at < d.at {
		d.at, d.isArmed = at, true
	}
}

// Stop disarms the deadline.
func (d *Deadline) Stop() { d.isArmed = false }

// IsArmed reports whether the deadline will expire.
func (d *Deadline) IsArmed() bool { return d.isArmed }

// GetTime returns the time at which an armed deadline expires.
func (d *Deadline) GetTime() time.Duration { return d.at }

// Expire disarms the deadline and returns true if it is due at now.
func (d *Deadline) Expire(now time.Duration) bool {
	if !d.isArmed || now < d.at {
		return false
	}
	d.isArmed = false
	return true
}

// ComputeBackoff doubles initial attemptCount times, up to limit.
func ComputeBackoff(initial, limit time.Duration, attemptCount int) time.Duration {
	return min(initial<<min(attemptCount, 20), limit)
}

// DrawInterval returns 0.75 to 1.25 times mean, which desynchronizes the nodes.
func DrawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(random.Int64N(int64(mean/2)))
}
