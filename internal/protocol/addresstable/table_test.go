package addresstable

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
)

// makeIDs returns distinct IDs whose first sharedLength bytes are equal.
func makeIDs(count, sharedLength int) (ids []chain.ValidatorID) {
	for index := range count {
		id := sha256.Sum256(fmt.Append(nil, index))
		clear(id[:sharedLength])
		ids = append(ids, id)
	}
	return ids
}

func drawEntries(t *rapid.T, ids []chain.ValidatorID) (entries []*Entry) {
	for _, id := range ids {
		// Variants 2 and 3 have equal versions.
		if variant := rapid.Uint64Range(0, 3).Draw(t, "variant"); variant > 0 {
			entries = append(entries, NewEntry(Record{Validator: id, Version: min(variant, 2), Addresses: []string{fmt.Sprint(variant)}}))
		}
	}
	return entries
}

func haveEqualEntries(a, b *Table) bool {
	return slices.EqualFunc(a.Entries(), b.Entries(), func(a, b *Entry) bool { return a.hash == b.hash })
}

// reconcileTables makes receiver answer digest of sender, recursively, and returns the number of stamps and digests.
func reconcileTables(sender, receiver *Table, digest Digest) int {
	stamps, digests := receiver.Reconcile(digest)
	for _, stamp := range stamps {
		if sender.Lacks(stamp) {
			for _, entry := range receiver.List(SingleKey(stamp.Key)) {
				sender.Put(entry)
			}
		}
	}
	itemCount := 1 + len(stamps)
	for _, reply := range digests {
		itemCount += reconcileTables(receiver, sender, reply)
	}
	return itemCount
}

func TestTableIsIndependentOfOrderAndRegistry(t *testing.T) {
	ids := makeIDs(8, 0)
	rapid.Check(t, func(t *rapid.T) {
		entries := slices.Concat(drawEntries(t, ids), drawEntries(t, ids), drawEntries(t, ids))
		table := NewTable(nil, nil)
		for _, entry := range rapid.Permutation(entries).Draw(t, "order") {
			table.SetRegistry(NewRegistry(rapid.SliceOf(rapid.SampledFrom(ids)).Draw(t, "registry")))
			expected := max(entry.Version, table.Get(entry.Validator).Stamp().Version)
			if table.Put(entry); table.Get(entry.Validator).Version != expected {
				t.Fatalf("version is %d, expected %d", table.Get(entry.Validator).Version, expected)
			}
		}
		if !haveEqualEntries(table, NewTable(NewRegistry(ids), entries)) || table.Len() != len(table.Entries()) {
			t.Fatal("the table depends on the order of records or on the registry")
		}
	})
}

func TestReconcileMakesTablesEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := makeIDs(rapid.IntRange(0, 200).Draw(t, "count"), rapid.IntRange(0, 8).Draw(t, "shared prefix"))
		a, b := NewTable(NewRegistry(ids), drawEntries(t, ids)), NewTable(NewRegistry(ids), drawEntries(t, ids))
		if reconcileTables(a, b, a.ComputeDigest(KeyRange{})); !haveEqualEntries(a, b) {
			t.Fatal("the tables differ after one exchange")
		}
	})
}

func TestReconcileCostFollowsTheDifference(t *testing.T) {
	registry := NewRegistry(makeIDs(10000, 0))
	var entries []*Entry
	for _, id := range registry {
		entries = append(entries, NewEntry(Record{Validator: id, Version: 1}))
	}
	for _, differenceCount := range []int{0, 1, 10} {
		a, b := NewTable(registry, entries), NewTable(registry, entries)
		for index := range differenceCount {
			b.Put(NewEntry(Record{Validator: registry[index*997], Version: 2}))
		}
		itemCount := reconcileTables(a, b, a.ComputeDigest(KeyRange{}))
		if limit := 1 + 80*differenceCount; itemCount > limit || !haveEqualEntries(a, b) {
			t.Errorf("%d differences took %d items, limit %d; equal tables: %t", differenceCount, itemCount, limit, haveEqualEntries(a, b))
		}
	}
}
