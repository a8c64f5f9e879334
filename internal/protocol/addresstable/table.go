package addresstable

import (
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// Table holds the highest entry of each validator. Methods that take keys or stamps consider registered validators
// only. A Table is not safe for concurrent use.
type Table struct {
	registry   Registry
	registered []*Entry // by rank; nil where no record is known
	// stamps holds the stamps of registered, so that anti-entropy reads contiguous memory.
	stamps       []Stamp
	unregistered map[chain.ValidatorID]*Entry
	entryCount   int
}

// NewTable returns a table with the highest of entries for each validator.
func NewTable(registry Registry, entries []*Entry) *Table {
	table := &Table{registry: registry, registered: make([]*Entry, len(registry)), stamps: make([]Stamp, len(registry)), unregistered: map[chain.ValidatorID]*Entry{}}
	for _, entry := range entries {
		table.Put(entry)
	}
	return table
}

// Registry returns the current registry.
func (t *Table) Registry() Registry { return t.registry }

// SetRegistry replaces the registry and keeps every entry. It moves them in place, because a chain may change one of
// 50,000 validators in each block.
func (t *Table) SetRegistry(registry Registry) {
	// The entries of the remaining validators move to the front, and from there, last first, to their new ranks.
	var addedRanks []int
	keptCount, rank := 0, 0
	for previousRank, id := range t.registry {
		for rank < len(registry) && registry[rank] != id && registry[rank].Compare(id) < 0 {
			addedRanks = append(addedRanks, rank)
			rank++
		}
		if rank < len(registry) && registry[rank] == id {
			t.registered[keptCount], t.stamps[keptCount] = t.registered[previousRank], t.stamps[previousRank]
			keptCount++
			rank++
		} else if entry := t.registered[previousRank]; entry != nil {
			t.unregistered[id] = entry
		}
	}
	for ; rank < len(registry); rank++ {
		addedRanks = append(addedRanks, rank)
	}
	t.registry = registry
	t.registered = slices.Grow(t.registered[:keptCount], len(addedRanks))[:len(registry)]
	t.stamps = slices.Grow(t.stamps[:keptCount], len(addedRanks))[:len(registry)]
	for lowerCount, rank := range slices.Backward(addedRanks) {
		start := rank - lowerCount
		copy(t.registered[rank+1:], t.registered[start:keptCount])
		copy(t.stamps[rank+1:], t.stamps[start:keptCount])
		keptCount = start
		t.registered[rank], t.stamps[rank] = t.unregistered[registry[rank]], Stamp{}
		if entry := t.registered[rank]; entry != nil {
			t.stamps[rank] = entry.Stamp()
			delete(t.unregistered, entry.Validator)
		}
	}
}

// Len returns the number of entries.
func (t *Table) Len() int { return t.entryCount }

// CountMissing returns the number of registered validators without an entry.
func (t *Table) CountMissing() int { return len(t.registry) - t.entryCount + len(t.unregistered) }

// Get returns the entry of id, or nil.
func (t *Table) Get(id chain.ValidatorID) *Entry {
	if rank, isRegistered := t.registry.Rank(id); isRegistered {
		return t.registered[rank]
	}
	return t.unregistered[id]
}

// GetByRank returns the entry of the registered validator with the given rank, or nil.
func (t *Table) GetByRank(rank int) *Entry { return t.registered[rank] }

// Put stores a verified entry if it supersedes the stored one, and reports whether it did.
func (t *Table) Put(entry *Entry) bool {
	previous := t.Get(entry.Validator)
	if !entry.Supersedes(previous) {
		return false
	}
	if previous == nil {
		t.entryCount++
	}
	if rank, isRegistered := t.registry.Rank(entry.Validator); isRegistered {
		t.registered[rank] = entry
		t.stamps[rank] = entry.Stamp()
	} else {
		t.unregistered[entry.Validator] = entry
	}
	return true
}

// Entries returns all entries in ascending order of validator.
func (t *Table) Entries() []*Entry {
	entries := t.List(KeyRange{})
	if len(t.unregistered) > 0 {
		entries = slices.AppendSeq(entries, maps.Values(t.unregistered))
		SortEntries(entries)
	}
	return entries
}

// SortEntries sorts entries in ascending order of validator.
func SortEntries(entries []*Entry) {
	slices.SortFunc(entries, func(a, b *Entry) int { return a.Validator.Compare(b.Validator) })
}

// List returns the entries in keys, in ascending order of validator.
func (t *Table) List(keys KeyRange) []*Entry {
	start, end := t.registry.findRanks(keys)
	return slices.DeleteFunc(slices.Clone(t.registered[start:end]), func(entry *Entry) bool { return entry == nil })
}

// Lacks reports whether stamp supersedes the entry of a validator with its key.
func (t *Table) Lacks(stamp Stamp) bool {
	return slices.ContainsFunc(t.getStamps(SingleKey(stamp.Key)), stamp.Supersedes)
}

// getStamps has the zero stamp for each validator without a record.
func (t *Table) getStamps(keys KeyRange) []Stamp {
	start, end := t.registry.findRanks(keys)
	return t.stamps[start:end]
}
