package chainstate

import (
	"fmt"
	"time"
)

// Machine applies the rules to a [Store]. It has no state of its own, so a chain can create one for each call, and can
// discard a call's writes with the rest of a failed transaction.
type Machine struct {
	store   Store
	staking Staking
}

// New returns the machine for the state in store. An empty store needs [Machine.Import] first.
func New(store Store, staking Staking) *Machine { return &Machine{store: store, staking: staking} }

// Status is the one record that every block reads and writes. Its size does not depend on the number of validators.
type Status struct {
	ChainID    string     `json:"chain_id"`
	Parameters Parameters `json:"parameters"`
	// InitialHeight is the first block that has a value.
	InitialHeight int64 `json:"initial_height"`
	Height        int64 `json:"height"`
	// Time only sets and checks deadlines. Proposers influence it, so it selects no round and no committee.
	Time time.Time `json:"time"`

	// RegistryHeight is the last block that added, replaced or removed a key.
	RegistryHeight int64 `json:"registry_height"`
	ValidatorCount int   `json:"validator_count"`
	// OldestFreezeHeight is that of the oldest stakes that are still in use. Its change completes leaves, as does a new leave.
	OldestFreezeHeight int64 `json:"oldest_freeze_height"`
	LastLeaveHeight    int64 `json:"last_leave_height"`

	// Epochs is in ascending order. Only the last one can be undecided.
	Epochs []Epoch `json:"epochs"`
	// SettledHeight is the last block whose value is on the chain. All earlier blocks have theirs too.
	SettledHeight int64 `json:"settled_height"`
	// Spans assigns a round to each block after SettledHeight. It is never empty.
	Spans     []Span    `json:"spans"`
	ValueWait ValueWait `json:"value_wait"`

	Selection
}

// GetStatus returns a copy of the status.
func (m *Machine) GetStatus() (*Status, error) { return loadRecord[Status](m.store, statusKey) }

// updateStatus stores the status unless modify fails. modify makes all checks before it writes another record.
func (m *Machine) updateStatus(modify func(*Status) error) error {
	status, err := m.GetStatus()
	if err != nil {
		return err
	}
	if err := modify(status); err != nil {
		return err
	}
	return saveRecord(m.store, statusKey, status)
}

// BeginBlock precedes the transactions of every block.
func (m *Machine) BeginBlock(height int64, blockTime time.Time) error {
	return m.updateStatus(func(status *Status) error {
		if expected := status.Height + 1; height != expected {
			return fmt.Errorf("block height is %d, expected %d", height, expected)
		}
		interval := max(0, blockTime.Sub(status.Time))
		unhalted := min(interval, status.Parameters.HaltThreshold)
		if epoch := status.FindUndecidedEpoch(); epoch != nil && status.Time.Before(epoch.CeremonyDeadline) {
			epoch.HaltDuration += interval - unhalted
		}
		status.ValueWait.Duration += unhalted
		status.Height = height
		status.Time = blockTime.UTC()
		return nil
	})
}

// EndBlock follows the transactions and the stake changes of every block. It returns the operators whose leave is
// complete. No state of the stakes or the registry makes it fail.
func (m *Machine) EndBlock() (departedOperators []string, err error) {
	err = m.updateStatus(func(status *Status) error {
		if err := m.advanceSelection(status); err != nil {
			return err
		}
		if err := m.pruneEpochs(status); err != nil {
			return err
		}
		departedOperators, err = m.completeLeaves(status)
		return err
	})
	return departedOperators, err
}
