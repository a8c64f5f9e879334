package addresstable

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// smallRecordSize covers eight IP addresses, or the longest DNS name and two IP addresses.
	smallRecordSize = 384
	// MaxLargeFormerCount bounds the unregistered validators whose addresses take over smallRecordSize bytes.
	MaxLargeFormerCount = 1024
)

// NewTombstone returns what remains of a record without its addresses and signature. In a [Table] it excludes lower
// records, and yields to the record itself.
func NewTombstone(id chain.ValidatorID, version uint64, hash chain.Hash) *Entry {
	return &Entry{Record: Record{Validator: id, Version: version}, hash: hash, isTombstone: true}
}

// Hash returns the hash that orders records of equal version.
func (e *Entry) Hash() chain.Hash { return e.hash }

// ListTombstones returns the tombstones in ascending order of validator. No other method returns or counts them.
func (t *Table) ListTombstones() []*Entry {
	tombstones := slices.Collect(maps.Values(t.tombstones))
	SortEntries(tombstones)
	return tombstones
}

// PruneFormerRecords replaces the largest records of unregistered validators, except exempt ones, by tombstones until
// at most MaxLargeFormerCount large ones remain. It returns the new tombstones.
func (t *Table) PruneFormerRecords(isExempt func(chain.ValidatorID) bool) (tombstones []*Entry) {
	var large []*Entry
	for id, entry := range t.unregistered {
		if entry.CountAddressBytes() > smallRecordSize && !isExempt(id) {
			large = append(large, entry)
		}
	}
	slices.SortFunc(large, func(a, b *Entry) int {
		return cmp.Or(cmp.Compare(a.CountAddressBytes(), b.CountAddressBytes()), a.Validator.Compare(b.Validator))
	})
	for _, entry := range large[min(len(large), MaxLargeFormerCount):] {
		tombstone := NewTombstone(entry.Validator, entry.Version, entry.hash)
		t.Put(tombstone)
		tombstones = append(tombstones, tombstone)
	}
	return tombstones
}

// CountAddressBytes returns the total length of the addresses.
func (r *Record) CountAddressBytes() (size int) {
	for _, address := range r.Addresses {
		size += len(address)
	}
	return size
}

// putTombstone removes a lower record of the validator, and an equal one unless the validator is registered.
func (t *Table) putTombstone(tombstone *Entry) {
	id := tombstone.Validator
	current := t.Get(id)
	switch {
	case !tombstone.Supersedes(t.tombstones[id]):
	case current != nil && current.Supersedes(tombstone):
	case t.registry.Contains(id) && !tombstone.Supersedes(current):
	default:
		t.setEntry(id, nil)
		t.tombstones[id] = tombstone
	}
}
