package gossip

import "time"

// timer is a deadline; the zero value is stopped.
type timer struct{ at time.Time }

// armBy makes the timer fire no later than deadline.
func (t *timer) armBy(deadline time.Time) {
	if !deadline.IsZero() && (t.at.IsZero() || deadline.Before(t.at)) {
		t.at = deadline
	}
}

// fire stops the timer and returns true if it is due.
func (t *timer) fire(now time.Time) bool {
	if t.at.IsZero() || now.Before(t.at) {
		return false
	}
	t.at = time.Time{}
	return true
}

// tokenBucket is a rate limit that stores only the time at which it is full again; the zero value is full.
type tokenBucket struct{ fullAt time.Time }

// take removes one token if there is one. The bucket holds burst tokens and gains one per interval.
func (b *tokenBucket) take(now time.Time, interval time.Duration, burst int) bool {
	if b.fullAt.Before(now) {
		b.fullAt = now
	}
	if b.fullAt.Sub(now) > time.Duration(burst-1)*interval {
		return false
	}
	b.fullAt = b.fullAt.Add(interval)
	return true
}

// computeBackoff doubles initial attemptCount times, up to limit.
func computeBackoff(initial, limit time.Duration, attemptCount int) time.Duration {
	return min(initial<<min(attemptCount, 20), limit)
}

// drawDeadline returns a time from 0.75 to 1.25 times mean from now, which desynchronizes the nodes.
func (m *Machine) drawDeadline(mean time.Duration) time.Time {
	return m.now.Add(mean*3/4 + time.Duration(m.random.Int64N(int64(mean/2))))
}

// drawRetryTime applies capped exponential backoff with full jitter.
func (m *Machine) drawRetryTime(failureCount int) time.Time {
	return m.now.Add(1 + time.Duration(m.random.Int64N(int64(computeBackoff(initialDialBackoff, maxDialBackoff, failureCount)))))
}
