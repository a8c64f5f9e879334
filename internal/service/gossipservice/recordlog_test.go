package gossipservice

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const largeAddressSize = 256

// buildLargeEntries returns unsigned records, because stored ones are not verified again.
func buildLargeEntries(count int, version uint64) []*addresstable.Entry {
	addresses := slices.Repeat([]string{strings.Repeat("a", largeAddressSize)}, addresstable.MaxAddressCount)
	return gossiptest.MakeList(count, func(index uint64) *addresstable.Entry {
		return addresstable.NewEntry(addresstable.Record{Validator: chain.ValidatorID{byte(index >> 8), byte(index), 1}, Version: version, Addresses: addresses})
	})
}

func TestRecordLogStoresTableAboveTheValueLimit(t *testing.T) {
	require.E2E(t)
	const recordCount = store.MaxValueSize / (addresstable.MaxAddressCount * largeAddressSize)
	log, database, table := RecordLog{}, openStore(t, t.TempDir(), 0), addresstable.NewTable(nil, nil)
	for version := range uint64(4) {
		entries := buildLargeEntries(recordCount, version+1)
		require.NoError(t, database.Write(log.EncodeCommit(&gossip.Commit{Entries: entries}, table)...))
		table = addresstable.NewTable(nil, entries)
	}
	stored, _, err := new(RecordLog).Load(database)
	require.NoError(t, err)
	hasEqualHash := func(a, b *addresstable.Entry) bool { return a.Stamp() == b.Stamp() }
	if len(stored) > 3*recordCount || !slices.EqualFunc(addresstable.NewTable(nil, stored).Entries(), table.Entries(), hasEqualHash) {
		t.Errorf("the log has %d entries, expected the newest of %d validators and a compaction", len(stored), recordCount)
	}
}

func TestFormerValidatorsTakeLittleSpaceAndKeepTheirVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const formerCount = 3 * addresstable.MaxLargeFormerCount
		directory, entries := t.TempDir(), append(buildLargeEntries(formerCount, 2), gossiptest.SignRecord(1, 1))
		database := openStore(t, directory, 0)
		require.NoError(t, database.Write(new(RecordLog).EncodeCommit(&gossip.Commit{Entries: entries}, addresstable.NewTable(nil, nil))...))
		require.NoError(t, database.Close())

		retainedMembers := addresstable.Registry{entries[formerCount-1].Validator}
		node := startNode(t, &transporttest.Network{}, 0, 0, directory, func(config *Config) {
			config.ListFormerMembers = func() addresstable.Registry { return retainedMembers }
		})
		node.SetValidators(gossiptest.IDs[:1])
		waitUntil(t, "only the own, the small, the member's and the allowed large records remain", func() bool { return node.RecordCount() == 3+addresstable.MaxLargeFormerCount })
		_, err := node.Publish(t.Context(), []string{"node.example:7400"})
		require.NoError(t, err)

		var log RecordLog
		stored, _, err := log.Load(node.store)
		require.NoError(t, err)
		if limit := node.RecordCount() + 1; log.entryCount > limit {
			t.Errorf("the log has %d records, expected at most %d", log.entryCount, limit)
		}
		table := addresstable.NewTable(nil, stored)
		if slices.ContainsFunc(buildLargeEntries(formerCount, 1), table.Put) || table.Get(gossiptest.IDs[1]) == nil {
			t.Error("after a restart the table accepts an older record, or lacks the small one")
		}
	})
}
