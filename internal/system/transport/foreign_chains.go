package transport

import (
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	foreignChainRetention = 2 * time.Minute
	maxForeignChainPeers  = 256
)

// foreignChainTable holds the validators whose last answered dial failed with ErrUnknownProtocol.
type foreignChainTable struct {
	mutex     sync.Mutex
	refusedAt map[chain.ValidatorID]time.Duration
}

// CountForeignChainPeers returns the number of validators at whose address, within the last two minutes, a process with
// another chain ID answered. The answer is a TLS alert, which is not authenticated.
func (t *Transport) CountForeignChainPeers() int {
	table := &t.foreignChains
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeExpired(t.config.Clock.Now().Monotonic)
	return len(table.refusedAt)
}

func (table *foreignChainTable) recordDial(now time.Duration, peer chain.ValidatorID, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if err == nil {
		delete(table.refusedAt, peer)
	}
	if !errors.Is(err, ErrUnknownProtocol) {
		return
	}
	if table.refusedAt == nil {
		table.refusedAt = map[chain.ValidatorID]time.Duration{}
	}
	table.removeExpired(now)
	if len(table.refusedAt) < maxForeignChainPeers {
		table.refusedAt[peer] = now
	}
}

func (table *foreignChainTable) removeExpired(now time.Duration) {
	maps.DeleteFunc(table.refusedAt, func(_ chain.ValidatorID, refusedAt time.Duration) bool {
		return now-refusedAt > foreignChainRetention
	})
}
