package app

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// State is the replicated state. Its JSON encoding is complete: that is what a node stores, hashes and serves for state
// sync. Later blocks do not modify a copy of it.
type State struct {
	ChainID    string     `json:"chain_id"`
	Parameters Parameters `json:"parameters"`
	Height     int64      `json:"height"`
	// Time only sets and checks ceremony deadlines. Proposers influence it, so it selects no round and no committee.
	Time time.Time `json:"time"`

	// Accounts has the order of the genesis file.
	Accounts []Account `json:"accounts"`
	// RegistryHeight is the last block that added or removed a validator.
	RegistryHeight int64 `json:"registry_height"`

	// Epochs is in ascending order. Only the last one can be undecided.
	Epochs []Epoch `json:"epochs"`
	// SelectionHeight is the block whose value will select the next committee, or 0.
	SelectionHeight int64 `json:"selection_height"`
	// SettledHeight is the last block whose value is on the chain. All earlier blocks have theirs too.
	SettledHeight int64 `json:"settled_height"`
}

// blockResult lists the effects of one block.
type blockResult struct {
	transactions []transactionResult
	// changedAccounts have joined or left the validator set.
	changedAccounts []Account
}

type transactionResult struct {
	// randomness is set by an accepted round.
	randomness *BlockRandomness
	err        error
}

// listRandomness returns the values that the block has settled, for consecutive heights.
func (r blockResult) listRandomness() (settled []BlockRandomness) {
	for _, transaction := range r.transactions {
		if transaction.randomness != nil {
			settled = append(settled, *transaction.randomness)
		}
	}
	return settled
}

// applyBlock returns the state after the next block.
func (s *State) applyBlock(blockTime time.Time, transactions [][]byte) (*State, blockResult, error) {
	var result blockResult
	next := s.beginBlock(blockTime)
	for _, transaction := range transactions {
		randomness, err := next.applyTransaction(transaction)
		result.transactions = append(result.transactions, transactionResult{randomness, err})
	}
	if err := next.advanceEpochs(result.listRandomness()); err != nil {
		return nil, result, err
	}
	next.pruneEpochs()
	next.removeDepartedValidators()
	for index, account := range next.Accounts {
		if account.IsRegistered() != s.Accounts[index].IsRegistered() {
			result.changedAccounts = append(result.changedAccounts, account)
			next.RegistryHeight = next.Height
		}
	}
	return next, result, nil
}

// beginBlock returns a copy of s that the next block's transactions may modify.
func (s *State) beginBlock(blockTime time.Time) *State {
	next := *s
	next.Height++
	next.Time = blockTime.UTC()
	next.Accounts = slices.Clone(s.Accounts)
	next.Epochs = slices.Clone(s.Epochs)
	if epoch := next.FindUndecidedEpoch(); epoch != nil && s.Time.Before(epoch.Announcement.CeremonyDeadline) {
		epoch.HaltDuration += max(0, next.Time.Sub(s.Time)-s.Parameters.HaltThreshold)
	}
	return &next
}

// applyTransaction changes nothing if it returns an error, except the sequence of an authenticated request's account.
func (s *State) applyTransaction(transaction []byte) (*BlockRandomness, error) {
	switch kind, payload := splitTransaction(transaction); kind {
	case kindRound:
		return s.applyRound(payload)
	case kindRegistration:
		return nil, s.applyRegistration(payload)
	case kindLeave:
		return nil, s.applyLeave(payload)
	case kindCertificate:
		return nil, s.applyCertificate(payload)
	case kindTimeoutVote:
		return nil, s.applyTimeoutVote(payload)
	case kindShareProof:
		return nil, s.applyShareProof(payload)
	default:
		return nil, fmt.Errorf("transaction kind %d is unknown", kind)
	}
}

// buildChainState returns what the sidecar must know. It releases the rounds of the blocks up to s.Height, so that block
// must be final.
func (s *State) buildChainState() api.ChainState {
	chainState := api.ChainState{Registry: chain.Registry{Height: uint64(s.RegistryHeight)}}
	for _, account := range s.Accounts {
		if account.IsRegistered() {
			chainState.Registry.Validators = append(chainState.Registry.Validators, *account.Validator)
		}
	}
	// An adopted epoch has the blocks up to the first one of its successor.
	chainState.Epochs = make([]api.ChainEpoch, len(s.Epochs))
	lastHeight := s.Height
	for index, epoch := range slices.Backward(s.Epochs) {
		chainState.Epochs[index] = api.ChainEpoch{Announcement: epoch.Announcement, Certificate: epoch.Certificate, Cancelled: epoch.Cancelled}
		if epoch.IsAdopted() {
			chainState.Epochs[index].ReleasedRound = epoch.getRoundID(lastHeight).Round
			lastHeight = epoch.FirstHeight - 1
		}
	}
	return chainState
}
