package beacon

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// slotClass separates a peer's quotas, so that its backfill, which may wait long for the CPU, displaces none of its
// urgent messages.
type slotClass struct {
	peer     chain.ValidatorID
	kind     Kind
	priority priority
}

// slotTable counts the rounds that are not current and hold a message of a peer.
type slotTable map[slotClass]int

// acquireSlot returns false if the peer has no slot in p, and its quota is exhausted.
func (t slotTable) acquireSlot(p *pendingRound, class slotClass) bool {
	if slices.Contains(p.slots, class) {
		return true
	}
	if t[class] >= maxPeerSlots {
		return false
	}
	t[class]++
	p.slots = append(p.slots, class)
	return true
}

func (t slotTable) freeSlots(p *pendingRound) {
	for _, class := range p.slots {
		t[class]--
		if t[class] == 0 {
			delete(t, class)
		}
	}
	p.slots = nil
}
