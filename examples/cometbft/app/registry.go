package app

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

const (
	// genesisHeight is the JoinHeight of the genesis file's validators. It precedes every block.
	genesisHeight = 0
	// RequestBlockCount is the number of blocks for which NewRequestScope makes a registration or leave valid.
	RequestBlockCount = 100
)

// Account is one operator's stake, registration and credits.
type Account struct {
	Operator    Operator `json:"operator"`
	VotingPower int64    `json:"voting_power"`
	// Sequence counts the included registrations and leaves, rejected ones too, so that nobody can repeat one.
	Sequence uint64 `json:"sequence"`

	// Validator is the sidecar's registry entry. The operator votes in consensus while it is set.
	Validator  *chain.Validator `json:"validator,omitempty"`
	JoinHeight int64            `json:"join_height,omitempty"`
	// LeaveHeight is the block of the leave transaction, or 0.
	LeaveHeight int64 `json:"leave_height,omitempty"`

	Credits Credits `json:"credits"`
}

// IsRegistered reports whether the account is in the validator set and in the registry.
func (a *Account) IsRegistered() bool { return a.Validator != nil }

func (a *Account) getSequence() uint64 { return a.Sequence }

// RequestScope limits a signed registration or leave to one use on one chain, by block LastHeight.
type RequestScope struct {
	ChainID    string
	Sequence   uint64
	LastHeight int64
}

// NewRequestScope returns the scope of the next request of account.
func (s *State) NewRequestScope(account *Account) RequestScope {
	return RequestScope{ChainID: s.ChainID, Sequence: account.Sequence, LastHeight: s.Height + RequestBlockCount}
}

func (r RequestScope) signRequest(operatorKey ed25519.PrivateKey, kind byte, content []byte) []byte {
	body := append(binary.BigEndian.AppendUint64(nil, uint64(r.LastHeight)), content...)
	return operatorMessage{chainID: r.ChainID, kind: kind, nonce: r.Sequence, body: body}.signTransaction(operatorKey)
}

// authenticateRequest checks a result of signRequest for the block at height, and returns the account and the content.
func (s *State) authenticateRequest(kind byte, payload []byte, height int64) (*Account, []byte, error) {
	account, body, err := s.authenticateOperator(kind, payload, (*Account).getSequence)
	if err != nil {
		return nil, nil, err
	}
	var lastHeight int64
	size, err := binary.Decode(body, binary.BigEndian, &lastHeight)
	// The mempool of a peer that is behind the sender must admit the request too.
	maxLastHeight := height + 2*RequestBlockCount - 1
	if err != nil || lastHeight < height || lastHeight > maxLastHeight {
		return nil, nil, fmt.Errorf("the request's last valid block is %d, expected %d to %d", lastHeight, height, maxLastHeight)
	}
	return account, body[size:], nil
}

// NewRegistrationTransaction signs the decoded output of "tuvara register".
func NewRegistrationTransaction(operatorKey ed25519.PrivateKey, scope RequestScope, registration []byte) []byte {
	return scope.signRequest(operatorKey, kindRegistration, registration)
}

// NewLeaveTransaction ends the operator's candidacy. Keep both processes running until the account is not registered.
func NewLeaveTransaction(operatorKey ed25519.PrivateKey, scope RequestScope) []byte {
	return scope.signRequest(operatorKey, kindLeave, nil)
}

// FindAccount returns the account of operator, or nil.
func (s *State) FindAccount(operator Operator) *Account {
	return findElement(s.Accounts, func(account *Account) bool { return account.Operator == operator })
}

func (s *State) findAccountByValidatorID(id chain.ValidatorID) *Account {
	return findElement(s.Accounts, func(account *Account) bool { return account.IsRegistered() && account.Validator.ID == id })
}

// findElement returns a pointer to the last matching element, or nil.
func findElement[Element any](elements []Element, matches func(*Element) bool) *Element {
	for index := len(elements) - 1; index >= 0; index-- {
		if matches(&elements[index]) {
			return &elements[index]
		}
	}
	return nil
}

// listCandidates returns the indexes of the accounts that had registered, and had not asked to leave, by block height.
func (s *State) listCandidates(height int64) (indexes []int) {
	for index, account := range s.Accounts {
		if account.IsRegistered() && account.JoinHeight <= height && (account.LeaveHeight == 0 || account.LeaveHeight > height) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *State) applyRegistration(payload []byte) error {
	account, registration, err := s.authenticateRequest(kindRegistration, payload, s.Height)
	if err != nil {
		return err
	}
	account.Sequence++
	return s.registerValidator(account, registration, s.Height)
}

func (s *State) registerValidator(account *Account, registration []byte, joinHeight int64) error {
	if account.IsRegistered() {
		return fmt.Errorf("operator %s is already registered", account.Operator)
	}
	validator, err := verifier.VerifyRegistration(s.ChainID, account.Operator.String(), registration)
	if err != nil {
		return err
	}
	if s.findAccountByValidatorID(validator.ID) != nil {
		return fmt.Errorf("id %s is already registered", validator.ID)
	}
	account.Validator = &validator
	account.JoinHeight = joinHeight
	account.LeaveHeight = 0
	return nil
}

func (s *State) applyLeave(payload []byte) error {
	account, body, err := s.authenticateRequest(kindLeave, payload, s.Height)
	if err != nil {
		return err
	}
	account.Sequence++
	if len(body) > 0 {
		return fmt.Errorf("the body of a leave has %d bytes, expected 0", len(body))
	}
	if !account.IsRegistered() || account.LeaveHeight != 0 {
		return fmt.Errorf("operator %s is not registered, or is already leaving", account.Operator)
	}
	if remainingCount := len(s.listCandidates(s.Height)) - 1; remainingCount < s.Parameters.CommitteeSize {
		return fmt.Errorf("%d validators would remain, but committee_size is %d", remainingCount, s.Parameters.CommitteeSize)
	}
	account.LeaveHeight = s.Height
	return nil
}

// removeDepartedValidators completes a leave once the validator has no duty left. A member's chain node must release
// the rounds that its sidecar signs. And the candidates of a selection must not change after its value is known.
func (s *State) removeDepartedValidators() {
	if s.SelectionHeight != 0 || s.FindNewestAdoptedEpoch() == nil {
		return
	}
	for index, account := range s.Accounts {
		if account.IsRegistered() && account.LeaveHeight != 0 && !s.isMember(account.Validator.ID) {
			s.Accounts[index].Validator = nil
		}
	}
}

func (s *State) isMember(id chain.ValidatorID) bool {
	return slices.ContainsFunc(s.Epochs, func(epoch Epoch) bool { return !epoch.Cancelled && epoch.Announcement.ShareIndex(id) != 0 })
}
