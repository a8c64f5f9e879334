package beacon

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// memberGate is the backoff that an epoch's requests to all members share, because each costs a frame per member. A new
// round resets it.
type memberGate struct {
	// openingCount counts the times that the gate has opened, last at openedAt. It then stays open for retryDelay.
	openingCount int
	openedAt     time.Duration
}

func (g *memberGate) isOpen(now time.Duration) bool {
	return g.openingCount > 0 && now < g.openedAt+retryDelay
}

func (g *memberGate) canPass(now, maxDelay time.Duration) bool {
	return g.openingCount == 0 || g.isOpen(now) || now >= g.openedAt+timing.ComputeBackoff(retryDelay, maxDelay, g.openingCount-1)
}

func (g *memberGate) recordRequest(now time.Duration) {
	if !g.isOpen(now) {
		g.openingCount++
		g.openedAt = now
	}
}

// productionLimiter is a token bucket of rounds that this node asks all members to sign. They charge it for each
// signature, and would read none of its frames while it is in debt: no vote, and no partial signature of a current round.
type productionLimiter struct {
	// availableAt is the monotonic time from which the bucket is not empty, and fullAt that at which it is full.
	availableAt, fullAt time.Duration
}

func (l *productionLimiter) consumeRounds(now time.Duration, roundCount, peerCount int) {
	interval := float64(time.Second) / (memberProductionRate + committeeProductionRate/float64(max(peerCount, 1)))
	l.fullAt = max(l.fullAt, now) + time.Duration(interval*float64(roundCount))
	l.availableAt = l.fullAt - time.Duration(interval*productionBurst)
}
