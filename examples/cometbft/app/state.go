package app

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// State is the reply to StateQueryPath.
type State struct {
	chainstate.Status
	// Accounts has the order of the genesis file.
	Accounts []Account `json:"accounts"`
	// Epochs replaces that of Status.
	Epochs []Epoch `json:"epochs"`
}

// Account is one operator's stake, registration and credits.
type Account struct {
	Operator    Operator `json:"operator"`
	VotingPower int64    `json:"voting_power"`
	Sequence    uint64   `json:"sequence"`

	// Validator is the sidecar's registry entry. The operator votes in consensus while it is set.
	Validator  *chain.Validator `json:"validator,omitempty"`
	JoinHeight int64            `json:"join_height,omitempty"`
	// LeaveHeight is the block of the leave transaction, or 0.
	LeaveHeight int64 `json:"leave_height,omitempty"`

	Credits chainstate.Credits `json:"credits"`
}

// Epoch is an epoch with its committee.
type Epoch struct {
	chainstate.Epoch
	chainstate.Committee
}

// IsRegistered reports whether the account is in the validator set and in the registry.
func (a *Account) IsRegistered() bool { return a.Validator != nil }

// FindAccount returns the account of operator, or nil.
func (s *State) FindAccount(operator Operator) *Account {
	return findElement(s.Accounts, func(account *Account) bool { return account.Operator == operator })
}

// FindUndecidedEpoch returns the epoch that is neither adopted nor cancelled, or nil.
func (s *State) FindUndecidedEpoch() *Epoch {
	return findElement(s.Epochs, func(epoch *Epoch) bool { return !epoch.IsAdopted() && !epoch.Cancelled })
}

// FindNewestAdoptedEpoch returns the epoch of the next block, or nil before the first key.
func (s *State) FindNewestAdoptedEpoch() *Epoch { return findElement(s.Epochs, (*Epoch).IsAdopted) }

func (l *ledger) buildState() (*State, error) {
	machine := l.newMachine()
	status, err := machine.GetStatus()
	if err != nil {
		return nil, err
	}
	state := &State{Status: *status}
	for _, stake := range l.Stakes {
		account, err := machine.GetAccount(stake.Operator.String())
		if err != nil {
			return nil, err
		}
		state.Accounts = append(state.Accounts, Account{
			Operator: stake.Operator, VotingPower: stake.VotingPower, Sequence: stake.Sequence,
			Validator: account.Validator, JoinHeight: account.JoinHeight, LeaveHeight: account.LeaveHeight, Credits: account.Credits,
		})
	}
	for _, epoch := range status.Epochs {
		committee, err := machine.GetCommittee(epoch.Number)
		if err != nil {
			return nil, err
		}
		state.Epochs = append(state.Epochs, Epoch{epoch, *committee})
	}
	return state, nil
}
