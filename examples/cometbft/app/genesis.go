package app

import (
	"crypto/sha256"
	"fmt"

	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/chainstate"
)

const (
	// maxAccountCount is the largest validator set whose messages CometBFT accepts. The state then fits one snapshot chunk.
	maxAccountCount = types.MaxVotesCount
	maxVotingPower  = types.MaxTotalVotingPower / maxAccountCount
)

// Genesis is the genesis file's app_state.
type Genesis struct {
	Parameters chainstate.Parameters `json:"parameters"`
	// Accounts lists every operator that may register. It stands in for a staking module.
	Accounts []GenesisAccount `json:"accounts"`
}

// GenesisAccount is one operator in the genesis file.
type GenesisAccount struct {
	Operator    Operator `json:"operator"`
	VotingPower int64    `json:"voting_power"`
	// Registration is the decoded output of "tuvara register". Without it, the operator can register later.
	Registration []byte `json:"registration,omitempty"`
}

// Validate checks the parameters, and that the registered accounts fill a committee.
func (g Genesis) Validate() error {
	if len(g.Accounts) > maxAccountCount {
		return fmt.Errorf("accounts has %d entries, expected at most %d", len(g.Accounts), maxAccountCount)
	}
	registeredCount := 0
	for _, account := range g.Accounts {
		if len(account.Registration) > 0 {
			registeredCount++
		}
	}
	if minCount := g.Parameters.GetMinCandidateCount(); registeredCount < minCount {
		return fmt.Errorf("committee_size is %d and needs %d registered validators, but there are %d", g.Parameters.CommitteeSize, minCount, registeredCount)
	}
	return g.Parameters.Validate()
}

// newGenesisLedger returns the state before the block at initialHeight. There is no beacon yet, so the genesis file alone
// determines the first committees.
func newGenesisLedger(chainID string, initialHeight int64, genesis Genesis) (*ledger, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	state := &ledger{Records: chainstate.MemoryStore{}}
	if err := state.newMachine().Import(chainstate.NewGenesis(chainID, initialHeight, genesis.Parameters)); err != nil {
		return nil, err
	}
	for index, entry := range genesis.Accounts {
		if err := state.addGenesisAccount(entry); err != nil {
			return nil, fmt.Errorf("accounts[%d]: %w", index, err)
		}
	}
	return state, state.newMachine().ResetSelection(sha256.Sum256([]byte(chainID)))
}

func (l *ledger) addGenesisAccount(entry GenesisAccount) error {
	if l.Stakes.findAccount(entry.Operator) != nil {
		return fmt.Errorf("operator %s is listed twice", entry.Operator)
	}
	if entry.VotingPower < 1 || entry.VotingPower > maxVotingPower {
		return fmt.Errorf("voting_power is %d, expected 1 to %d", entry.VotingPower, maxVotingPower)
	}
	l.Stakes = append(l.Stakes, stakeAccount{Operator: entry.Operator, VotingPower: entry.VotingPower, MaxVotingPower: entry.VotingPower})
	if len(entry.Registration) == 0 {
		return nil
	}
	return l.registerValidator(&l.Stakes[len(l.Stakes)-1], entry.Registration)
}
