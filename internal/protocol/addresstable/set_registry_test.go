package addresstable

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestSetRegistryGivesTheSameTableAsNewTable(t *testing.T) {
	ids := makeIDs(12, 0)
	rapid.Check(t, func(t *rapid.T) {
		entries := drawEntries(t, ids)
		table := NewTable(nil, entries)
		for range 5 {
			registry := NewRegistry(rapid.SliceOf(rapid.SampledFrom(ids)).Draw(t, "registry"))
			table.SetRegistry(registry)
			if expected := NewTable(registry, entries); !reflect.DeepEqual(table, expected) {
				t.Fatalf("the table is %+v, expected %+v", table, expected)
			}
		}
	})
}
