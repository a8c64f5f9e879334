package gossip

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// ReplacedRecords holds the lowest record of each other validator that has had several on this node. A data directory whose
// lookup has missed its predecessor replaces that one's record, which would leave no proof that it is not the first.
type ReplacedRecords map[chain.ValidatorID]*addresstable.Entry

// findReplacedRecords takes the stored entries, and the table of their highest ones.
func findReplacedRecords(stored []*addresstable.Entry, highest *addresstable.Table, self chain.ValidatorID) ReplacedRecords {
	replaced := ReplacedRecords{}
	for _, entry := range stored {
		if id := entry.Validator; id != self && cmp.Or(replaced[id], highest.Get(id)).Supersedes(entry) {
			replaced[id] = entry
		}
	}
	return replaced
}

// ListEntries returns the records in ascending order of validator.
func (r ReplacedRecords) ListEntries() []*addresstable.Entry {
	entries := slices.Collect(maps.Values(r))
	addresstable.SortEntries(entries)
	return entries
}

// GetEarliestRecord returns the lowest record of another validator that this data directory has held, or nil.
func (m *Machine) GetEarliestRecord(id chain.ValidatorID) *addresstable.Entry {
	return m.records.getEarliestRecord(id)
}

func (f *recordFilter) getEarliestRecord(id chain.ValidatorID) *addresstable.Entry {
	return cmp.Or(f.replaced[id], f.table.Get(id), f.private.Get(id))
}

// HandleEarliestRecord takes a member's result of GetEarliestRecord for this validator. The error describes an invalid record.
func (m *Machine) HandleEarliestRecord(entry *addresstable.Entry) error {
	m.output.Cost += signatureCost
	if entry.Validator != m.self {
		return fmt.Errorf("earliest record is that of %s, expected %s", entry.Validator.Short(), m.self.Short())
	}
	if err := m.records.verify(entry); err != nil && !errors.Is(err, addresstable.ErrPrivateRecord) {
		return err
	}
	m.identity.detector.HandleEarliestRecord(entry.Version)
	return nil
}
