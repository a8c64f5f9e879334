package addresstable

import (
	"slices"
	"sort"

	"github.com/tuvara-chain/tuvara/chain"
)

// Registry is an immutable set of validators in ascending order. A validator's index in it is its rank.
type Registry []chain.ValidatorID

// NewRegistry returns a sorted copy of ids without duplicates.
func NewRegistry(ids []chain.ValidatorID) Registry {
	sorted := slices.Clone(ids)
	slices.SortFunc(sorted, chain.ValidatorID.Compare)
	return slices.Compact(sorted)
}

// Rank returns the number of validators below id, and whether id is registered.
func (r Registry) Rank(id chain.ValidatorID) (rank int, isRegistered bool) {
	rank = r.findFirstRank(Key(id))
	for rank < len(r) && r[rank] != id && r[rank].Compare(id) < 0 {
		rank++ // validators that share the key
	}
	return rank, rank < len(r) && r[rank] == id
}

// Contains reports whether id is registered.
func (r Registry) Contains(id chain.ValidatorID) bool {
	_, isRegistered := r.Rank(id)
	return isRegistered
}

// findFirstRank returns the number of validators whose key is below key.
func (r Registry) findFirstRank(key uint64) int {
	return sort.Search(len(r), func(rank int) bool { return Key(r[rank]) >= key })
}

// findRanks returns the half-open interval of ranks whose keys lie in keys.
func (r Registry) findRanks(keys KeyRange) (start, end int) {
	lastKey := keys.LastKey()
	start = r.findFirstRank(keys.FirstKey)
	// Most ranges hold one key, so the search for the end starts at the start.
	width := 1
	for start+width < len(r) && Key(r[start+width]) <= lastKey {
		width *= 2
	}
	return start, start + sort.Search(min(width, len(r)-start), func(offset int) bool { return Key(r[start+offset]) > lastKey })
}
