package chainstate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// Account is one operator's registration and credits. The credits outlast the registration.
type Account struct {
	Operator string `json:"operator"`
	// Validator is the registry entry, or nil.
	Validator  *chain.Validator `json:"validator,omitempty"`
	JoinHeight int64            `json:"join_height,omitempty"`
	// LeaveHeight is the block of the call of Leave, or 0.
	LeaveHeight int64   `json:"leave_height,omitempty"`
	Credits     Credits `json:"credits"`
}

// IsRegistered reports whether the account is in the registry.
func (a *Account) IsRegistered() bool { return a.Validator != nil }

// IsCandidate reports whether later selections can draw the account, if it has stake.
func (a *Account) IsCandidate() bool { return a.IsRegistered() && a.LeaveHeight == 0 }

// GetAccount returns an empty account for an operator that has never registered.
func (m *Machine) GetAccount(operator string) (*Account, error) {
	account, err := findRecord[Account](m.store, accountPrefix+operator)
	return cmp.Or(account, &Account{Operator: operator}), err
}

// ListAccounts returns the accounts in ascending order of operator.
func (m *Machine) ListAccounts() ([]Account, error) {
	operators, err := listOperators(m.store, accountPrefix)
	if err != nil {
		return nil, err
	}
	accounts := make([]Account, len(operators))
	for index, operator := range operators {
		account, err := m.GetAccount(operator)
		if err != nil {
			return nil, err
		}
		accounts[index] = *account
	}
	return accounts, nil
}

func (m *Machine) saveAccount(account *Account) error {
	return saveRecord(m.store, accountPrefix+account.Operator, account)
}

// Register makes operator a candidate. registration is the decoded output of "tuvara register". The caller has
// authenticated operator, and has checked that it may be a validator. It also withdraws a leave that is not complete:
// with too few candidates, no leave ever is.
func (m *Machine) Register(operator string, registration []byte) error {
	return m.updateAccount(operator, func(status *Status, account *Account) error {
		switch {
		case account.IsCandidate():
			return fmt.Errorf("operator %s is already registered", operator)
		case account.IsRegistered():
		case status.ValidatorCount >= chain.MaxValidatorCount:
			return fmt.Errorf("the registry has %d validators, which is the limit", status.ValidatorCount)
		default:
			account.JoinHeight = status.Height
		}
		if err := m.registerKey(status, account, registration); err != nil {
			return err
		}
		account.LeaveHeight = 0
		return deleteRecord(m.store, leavingPrefix+operator)
	})
}

// ReplaceKey removes the key of the authenticated operator from the registry, and registers another. Candidacy and
// credits stay. Announced committees keep the old key. It starts no selection, because an operator could then repeat draws.
func (m *Machine) ReplaceKey(operator string, registration []byte) error {
	return m.updateAccount(operator, func(status *Status, account *Account) error {
		if !account.IsRegistered() {
			return fmt.Errorf("operator %s is not registered", operator)
		}
		return m.registerKey(status, account, registration)
	})
}

// Leave ends the candidacy of operator. Its key stays in the registry while it may have a duty; see [Machine.EndBlock].
// A jailing needs no call: a validator without stake is no candidate.
func (m *Machine) Leave(operator string) error {
	return m.updateAccount(operator, func(status *Status, account *Account) error {
		if !account.IsCandidate() {
			return fmt.Errorf("operator %s is not registered, or is already leaving", operator)
		}
		account.LeaveHeight = max(status.Height, status.InitialHeight)
		status.LastLeaveHeight = account.LeaveHeight
		return saveRecord(m.store, leavingPrefix+operator, true)
	})
}

func (m *Machine) updateAccount(operator string, modify func(*Status, *Account) error) error {
	return m.updateStatus(func(status *Status) error {
		account, err := m.GetAccount(operator)
		if err != nil {
			return err
		}
		if err := modify(status, account); err != nil {
			return err
		}
		return m.saveAccount(account)
	})
}

func (m *Machine) registerKey(status *Status, account *Account, registration []byte) error {
	validator, err := verifier.VerifyRegistration(status.ChainID, account.Operator, registration)
	if err != nil {
		return err
	}
	key := ownerPrefix + validator.ID.String()
	owner, err := findRecord[string](m.store, key)
	if err != nil {
		return err
	}
	if isOwnKeyOfLeave := owner != nil && *owner == account.Operator && account.LeaveHeight != 0; owner != nil && !isOwnKeyOfLeave {
		return fmt.Errorf("id %s is already registered by operator %s", validator.ID, *owner)
	}
	if err := m.removeKey(status, account); err != nil {
		return err
	}
	account.Validator = &validator
	status.ValidatorCount++
	return saveRecord(m.store, key, account.Operator)
}

// removeKey accepts an account without a key.
func (m *Machine) removeKey(status *Status, account *Account) error {
	status.RegistryHeight = max(status.Height, status.InitialHeight)
	if !account.IsRegistered() {
		return nil
	}
	key := ownerPrefix + account.Validator.ID.String()
	account.Validator = nil
	status.ValidatorCount--
	return deleteRecord(m.store, key)
}

// completeLeaves removes the leaving validators that were no candidates when any stakes in use were frozen. The others
// can be members, now or in a later draw. Removing one from its draw would let it change a committee that it knows.
func (m *Machine) completeLeaves(status *Status) (departedOperators []string, err error) {
	freezeHeights := status.listFreezeHeights()
	oldestHeight := int64(-1)
	if len(freezeHeights) > 0 {
		oldestHeight = slices.Min(freezeHeights)
	}
	if oldestHeight == status.OldestFreezeHeight && status.LastLeaveHeight != status.Height {
		return nil, nil
	}
	status.OldestFreezeHeight = oldestHeight
	operators, err := listOperators(m.store, leavingPrefix)
	if err != nil {
		return nil, err
	}
	for _, operator := range operators {
		account, err := m.GetAccount(operator)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(freezeHeights, account.wasRegisteredAt) {
			continue
		}
		if err := cmp.Or(m.removeKey(status, account), m.saveAccount(account), deleteRecord(m.store, leavingPrefix+operator)); err != nil {
			return nil, err
		}
		departedOperators = append(departedOperators, operator)
	}
	return departedOperators, nil
}

// wasRegisteredAt reports whether the account was a candidate during any part of the block at height.
func (a *Account) wasRegisteredAt(height int64) bool {
	return a.IsRegistered() && a.JoinHeight <= height && (a.LeaveHeight == 0 || height <= a.LeaveHeight)
}

func (s *Status) listFreezeHeights() (heights []int64) {
	for _, epoch := range s.Epochs {
		if !epoch.Cancelled {
			heights = append(heights, epoch.FreezeHeight)
		}
	}
	if s.Draw != nil {
		heights = append(heights, s.Draw.FreezeHeight)
	}
	if s.SelectionHeight != 0 {
		heights = append(heights, s.SelectionHeight)
	}
	return heights
}
