package attestation

import (
	"math"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// archive is the index of the verified attestations, which the caller stores.
type archive struct {
	// keys ascend.
	keys []Key
	// provenKeys holds the group key of each epoch to which there is a handover.
	provenKeys map[uint64]chain.Point
}

func newRange(kind Kind, firstEpoch, lastEpoch uint64) Range {
	return Range{Key{kind, firstEpoch, 0}, Key{kind, lastEpoch, math.MaxUint64}}
}

func (a *archive) containsKey(key Key) bool {
	_, isFound := slices.BinarySearchFunc(a.keys, key, Key.Compare)
	return isFound
}

func (a *archive) isProven(epoch uint64) bool {
	_, isProven := a.provenKeys[epoch]
	return isProven
}

func (a *archive) addAttestation(added Attestation) {
	index, _ := slices.BinarySearchFunc(a.keys, added.Key, Key.Compare)
	a.keys = slices.Insert(a.keys, index, added.Key)
	if added.Kind == KindHandover && !a.isProven(added.Epoch) {
		a.provenKeys[added.Epoch] = added.ToHandover().GroupKey
	}
}

func (a *archive) findBounds(keys Range) (start, end int) {
	start, _ = slices.BinarySearchFunc(a.keys, keys.First, Key.Compare)
	end, _ = slices.BinarySearchFunc(a.keys, keys.Last.getSuccessor(), Key.Compare)
	return start, max(start, end)
}

// listKeys returns a part of the index, which is valid until the next change.
func (a *archive) listKeys(keys Range) []Key {
	start, end := a.findBounds(keys)
	return a.keys[start:end]
}

func (a *archive) deleteKeys(keys Range) {
	start, end := a.findBounds(keys)
	a.keys = slices.Delete(a.keys, start, end)
}

// buildFirstPage shortens keys until their inventory fits a frame.
func (a *archive) buildFirstPage(keys Range) Inventory {
	held := a.listKeys(keys)
	if len(held) > maxInventorySize {
		held = held[:maxInventorySize]
		keys.Last = held[maxInventorySize-1]
	}
	return Inventory{keys, slices.Clone(held)}
}

// buildTail shortens keys to the last ones that this node holds, and all later ones.
func (a *archive) buildTail(keys Range) Inventory {
	held := a.listKeys(keys)
	if len(held) > comparedKeyCount {
		held = held[len(held)-comparedKeyCount:]
		keys.First = held[0]
	}
	return Inventory{keys, slices.Clone(held)}
}

// appendLacking adds the keys that a peer's inventory lacks, until reply is full. Each step uses one of its keys or fills the reply.
func (a *archive) appendLacking(reply []Key, inventory Inventory) []Key {
	for _, key := range a.listKeys(inventory.Range) {
		if len(reply) == maxReplySize {
			break
		}
		if _, isHeld := slices.BinarySearchFunc(inventory.Held, key, Key.Compare); !isHeld {
			reply = append(reply, key)
		}
	}
	return reply
}
