package gossip

import "time"

// tokenBucket is a rate limit that stores only the monotonic time at which it is full again; the zero value is full.
// It holds burst tokens and gains one per interval.
type tokenBucket struct{ fullAt time.Duration }

func (b *tokenBucket) hasToken(now, interval time.Duration, burst int) bool {
	return b.fullAt-now <= time.Duration(burst-1)*interval
}

func (b *tokenBucket) takeToken(now, interval time.Duration) {
	b.fullAt = max(b.fullAt, now) + interval
}

func (b *tokenBucket) isFull(now time.Duration) bool { return b.fullAt <= now }
