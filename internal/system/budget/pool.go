package budget

import (
	"sync"

	"github.com/tuvara-chain/tuvara/chain"
)

// Pool counts the slots of a resource that validators share. It is deterministic, and safe for concurrent use.
type Pool struct {
	capacity, quota int

	mutex      sync.Mutex
	usedCount  int
	usedByPeer map[chain.ValidatorID]int
}

// NewPool returns a Pool of capacity slots, of which one validator can hold at most quota.
func NewPool(capacity, quota int) *Pool {
	return &Pool{capacity: capacity, quota: quota, usedByPeer: map[chain.ValidatorID]int{}}
}

// TryAcquire takes a slot for peer, or returns false if the Pool is full or peer has reached its quota.
func (p *Pool) TryAcquire(peer chain.ValidatorID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedCount >= p.capacity || p.usedByPeer[peer] >= p.quota {
		return false
	}
	p.usedCount++
	p.usedByPeer[peer]++
	return true
}

// Free returns a slot that TryAcquire took for peer.
func (p *Pool) Free(peer chain.ValidatorID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedCount--
	p.usedByPeer[peer]--
	if p.usedByPeer[peer] == 0 {
		delete(p.usedByPeer, peer)
	}
}
