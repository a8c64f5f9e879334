package gossip

import "time"

// tokenBucket is a rate limit that stores only the monotonic time at which it is full again; the zero value is full.
type tokenBucket struct{ fullAt time.Duration }

// takeToken removes one token if there is one. The bucket holds burst tokens and gains one per interval.
func (b *tokenBucket) takeToken(now, interval time.Duration, burst int) bool {
	b.fullAt = max(b.fullAt, now)
	if b.fullAt-now > time.Duration(burst-1)*interval {
		return false
	}
	b.fullAt += interval
	return true
}

func (b *tokenBucket) isFull(now time.Duration) bool { return b.fullAt <= now }
