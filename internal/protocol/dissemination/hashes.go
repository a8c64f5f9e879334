package dissemination

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// wantedPerMember times the committee size bounds the hashes that wait for one holder.
const wantedPerMember = 4

// hashQueue holds distinct hashes in the order of their arrival.
type hashQueue struct {
	hashes   []chain.Hash
	isQueued map[chain.Hash]bool
}

func (q *hashQueue) add(hash chain.Hash) {
	if q.isQueued == nil {
		q.isQueued = map[chain.Hash]bool{}
	}
	q.isQueued[hash] = true
	q.hashes = append(q.hashes, hash)
}

func (q *hashQueue) removeAll(hashes []chain.Hash) {
	for _, hash := range hashes {
		delete(q.isQueued, hash)
	}
	q.hashes = slices.DeleteFunc(q.hashes, func(hash chain.Hash) bool { return !q.isQueued[hash] })
}

// trim removes the first hashes that are no longer missing, and reports whether any remains.
func (q *hashQueue) trim(isMissing func(chain.Hash) bool) bool {
	for len(q.hashes) > 0 && !isMissing(q.hashes[0]) {
		delete(q.isQueued, q.hashes[0])
		q.hashes = q.hashes[1:]
	}
	if len(q.hashes) == 0 {
		*q = hashQueue{}
	}
	return len(q.hashes) > 0
}

func (q *hashQueue) selectFirst(limit int, isSelected func(chain.Hash) bool) (selected []chain.Hash) {
	for _, hash := range q.hashes {
		if len(selected) == limit {
			break
		}
		if isSelected(hash) {
			selected = append(selected, hash)
		}
	}
	return selected
}

// hashTable tracks the dealings that are known only by their hashes: further ones of a dealer, and those of legacy peers.
type hashTable struct {
	// holders includes every peer with wantedHashes.
	holders []*peer
	// attempts holds the hashes whose last request is in flight or has timed out.
	attempts    map[chain.Hash]attempts
	activeCount int
	// hasWork means that a holder may have become able to take a request.
	hasWork bool
}

func (t *hashTable) addHashes(p *peer, hashes []chain.Hash, limit int, isMissing func(chain.Hash) bool) {
	if len(t.attempts) > limit+t.activeCount {
		// Only false hashes time out in such numbers.
		maps.DeleteFunc(t.attempts, func(_ chain.Hash, current attempts) bool { return current.activeCount == 0 })
	}
	p.wantedHashes.trim(isMissing)
	oldCount := len(p.wantedHashes.hashes)
	for _, hash := range hashes {
		if len(p.wantedHashes.hashes) < limit && !p.wantedHashes.isQueued[hash] && isMissing(hash) {
			p.wantedHashes.add(hash)
		}
	}
	if len(p.wantedHashes.hashes) > oldCount {
		t.hasWork = true
		if !slices.Contains(t.holders, p) {
			t.holders = append(t.holders, p)
		}
	}
}

func (t *hashTable) removeHolder(p *peer) {
	t.holders = removeElement(t.holders, p)
}

// listHolders returns the peers with missing hashes, those that have failed least first.
func (t *hashTable) listHolders(isMissing func(chain.Hash) bool) []*peer {
	t.holders = slices.DeleteFunc(t.holders, func(p *peer) bool { return !p.wantedHashes.trim(isMissing) })
	slices.SortStableFunc(t.holders, func(a, b *peer) int { return cmp.Compare(a.penalty, b.penalty) })
	return t.holders
}

func (t *hashTable) addAttempts(hashes []chain.Hash, change attempts) {
	// Any request that ends or is hedged may free a holder, a hash or the window.
	t.hasWork = t.hasWork || change.activeCount <= 0
	for _, hash := range hashes {
		current := t.attempts[hash]
		current.add(change)
		t.activeCount += change.activeCount
		if current.activeCount == 0 && change.lateCount == 0 {
			delete(t.attempts, hash)
		} else {
			t.attempts[hash] = current
		}
	}
}
