package registry

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// setChange collects the changes of one set of identities, which must be noted in ascending order.
type setChange struct{ removed, added []chain.ValidatorID }

func (c *setChange) noteMembership(set addresstable.Registry, id chain.ValidatorID, isMember bool) {
	switch wasMember := set.Contains(id); {
	case isMember && !wasMember:
		c.added = append(c.added, id)
	case wasMember && !isMember:
		c.removed = append(c.removed, id)
	}
}

// applyTo reports whether it has replaced the set.
func (c *setChange) applyTo(set *addresstable.Registry) bool {
	if len(c.removed) == 0 && len(c.added) == 0 {
		return false
	}
	// Readers share the set, so this copies it, in blocks.
	remaining, removed, added := *set, c.removed, c.added
	result := make(addresstable.Registry, 0, len(remaining)+len(added))
	moveUpTo := func(id chain.ValidatorID) {
		rank, _ := remaining.Rank(id)
		result = append(result, remaining[:rank]...)
		remaining = remaining[rank:]
	}
	for len(removed) > 0 || len(added) > 0 {
		if len(added) == 0 || (len(removed) > 0 && removed[0].Compare(added[0]) < 0) {
			moveUpTo(removed[0])
			remaining, removed = remaining[1:], removed[1:]
		} else {
			moveUpTo(added[0])
			result = append(result, added[0])
			added = added[1:]
		}
	}
	result = append(result, remaining...)
	*set = result
	return true
}
