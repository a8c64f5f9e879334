package gossipservice

import (
	"slices"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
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

func TestRecordLogCompactsFewLargeRecords(t *testing.T) {
	const smallCount, largeCount, commitCount = 20_000, 500, 12
	entries := buildLargeEntries(smallCount, 1)
	for index, entry := range entries {
		entries[index] = addresstable.NewEntry(addresstable.Record{Validator: entry.Validator, Version: 1})
	}
	log, table := RecordLog{}, addresstable.NewTable(nil, entries)
	log.EncodeCommit(&gossip.Commit{Entries: entries}, table)
	limit := 2*log.size + minCompactedSize + 2*largeCount*addresstable.MaxAddressCount*largeAddressSize
	for version := range uint64(commitCount) {
		log.EncodeCommit(&gossip.Commit{Entries: buildLargeEntries(largeCount, version+2)}, table)
		if log.size > limit {
			t.Fatalf("the log has %d bytes, limit %d", log.size, limit)
		}
	}
}

func TestRecordLogStoresRecordThatWasReplacedBeforeItsCommit(t *testing.T) {
	earliest, newest := gossiptest.SignRecord(1, 5), gossiptest.SignRecord(1, 6)
	commit := &gossip.Commit{Entries: []*addresstable.Entry{newest}, Replaced: gossip.ReplacedRecords{earliest.Validator: earliest}}
	database := openStore(t, t.TempDir(), 0)
	defer database.Close()
	require.NoError(t, database.Write(new(RecordLog).EncodeCommit(commit, addresstable.NewTable(nil, nil))...))
	stored, _, err := new(RecordLog).Load(database)
	require.NoError(t, err)
	if len(stored) != 2 || stored[0].Stamp() != earliest.Stamp() || stored[1].Stamp() != newest.Stamp() {
		t.Errorf("the log has %d entries, expected versions %d and %d", len(stored), earliest.Version, newest.Version)
	}
}
