package gossipservice

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// SetValidators replaces the validators whose links and records are accepted: the registry and the members of the
// active and announced epochs. It does not block.
func (r *Runtime) SetValidators(validators []chain.ValidatorID) {
	registry := addresstable.NewRegistry(validators)
	r.pendingRegistry.Store(&registry)
	r.NotifyEpochChange()
}

// NotifyEpochChange makes the runtime read Certificates.GetOutcomes again. It does not block.
func (r *Runtime) NotifyEpochChange() {
	if r.isRunning.Load() {
		r.refreshTimer.Reset(0)
	}
}

// Standby reports whether this process must sign nothing, because another one with its identity key is active.
func (r *Runtime) Standby() bool { return r.isStandby.Load() }

// IsUndecided reports whether this process has yet to find out if another one is active, or to sync its takeover.
func (r *Runtime) IsUndecided() bool { return r.isUndecided.Load() }

// GetTenure returns what this data directory was to its validator at announcedAt. A result that permits a vote is durable.
// It does not block.
func (r *Runtime) GetTenure(announcedAt time.Time) standby.Tenure {
	return r.tenure.Load().GetTenure(announcedAt)
}

// ConfirmTakeover takes over at once. This data directory then votes only in later ceremonies.
func (r *Runtime) ConfirmTakeover() { r.Apply((*gossip.Machine).ConfirmTakeover) }

// Record returns the durable record of id.
func (r *Runtime) Record(id chain.ValidatorID) (addresstable.Record, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry := r.machine.GetDurable().Get(id); entry != nil {
		return entry.Record, true
	}
	return addresstable.Record{}, false
}

// ListRecords returns all durable records, also those of former validators, in ascending order of validator.
func (r *Runtime) ListRecords() []*addresstable.Entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.GetDurable().Entries()
}

// RecordCount returns the length of [Runtime.ListRecords].
func (r *Runtime) RecordCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.GetDurable().Len()
}

// GetAutoStatus returns the candidate addresses and their probes, or false unless the node finds its addresses itself.
func (r *Runtime) GetAutoStatus() (addressvote.Status, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.GetAutoStatus()
}

// DialAddresses returns where to dial id. It uses the newest verified record, which may not be synced yet.
func (r *Runtime) DialAddresses(id chain.ValidatorID) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.GetDialAddresses(id)
}
