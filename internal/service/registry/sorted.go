package registry

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// sortedList has items in ascending order of ID. Readers share its slice, so a change copies it.
type sortedList[Item any] struct {
	items []Item
	getID func(Item) chain.ValidatorID
}

func wrapValidators(validators []chain.Validator) sortedList[chain.Validator] {
	return sortedList[chain.Validator]{validators, func(validator chain.Validator) chain.ValidatorID { return validator.ID }}
}

func wrapIDs(ids []chain.ValidatorID) sortedList[chain.ValidatorID] {
	return sortedList[chain.ValidatorID]{ids, func(id chain.ValidatorID) chain.ValidatorID { return id }}
}

func (l sortedList[Item]) findIndex(id chain.ValidatorID) (index int, found bool) {
	return slices.BinarySearchFunc(l.items, id, func(item Item, id chain.ValidatorID) int { return l.getID(item).Compare(id) })
}

func (l sortedList[Item]) containsID(id chain.ValidatorID) bool {
	_, found := l.findIndex(id)
	return found
}

// applyChange returns the items without removed, and with added. Both ascend. It compares only the changed items, and
// copies the others in blocks.
func (l sortedList[Item]) applyChange(removed []chain.ValidatorID, added []Item) []Item {
	result := make([]Item, 0, len(l.items)+len(added))
	moveUpTo := func(id chain.ValidatorID) {
		index, found := l.findIndex(id)
		result = append(result, l.items[:index]...)
		if found {
			index++
		}
		l.items = l.items[index:]
	}
	for len(removed) > 0 || len(added) > 0 {
		if len(added) == 0 || (len(removed) > 0 && removed[0].Compare(l.getID(added[0])) <= 0) {
			moveUpTo(removed[0])
			removed = removed[1:]
		} else {
			moveUpTo(l.getID(added[0]))
			result = append(result, added[0])
			added = added[1:]
		}
	}
	return append(result, l.items...)
}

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
	*set = wrapIDs(*set).applyChange(c.removed, c.added)
	return true
}
