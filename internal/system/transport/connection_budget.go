package transport

import (
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
)

// connectionBudget limits the rate of each validator's inbound connections.
type connectionBudget struct {
	mutex sync.Mutex
	// A validator without a limiter has its full budget.
	limiters map[chain.ValidatorID]*rate.Limiter
}

// hasToken spends nothing, so it is safe for an identity that is claimed but not yet proven.
func (b *connectionBudget) hasToken(peer chain.ValidatorID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limiter := b.limiters[peer]
	return limiter == nil || limiter.Tokens() >= 1
}

func (b *connectionBudget) spendToken(peer chain.ValidatorID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.limiters == nil {
		b.limiters = map[chain.ValidatorID]*rate.Limiter{}
	}
	if b.limiters[peer] == nil {
		b.limiters[peer] = rate.NewLimiter(connectionsPerSecond, connectionBurst)
	}
	return b.limiters[peer].Allow()
}

func (b *connectionBudget) removeFullLimiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.limiters, func(_ chain.ValidatorID, limiter *rate.Limiter) bool {
		return limiter.Tokens() >= connectionBurst
	})
}
