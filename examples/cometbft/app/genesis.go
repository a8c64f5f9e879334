package app

import (
	"fmt"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// maxAccountCount is the largest validator set whose messages CometBFT accepts. The state then fits one snapshot chunk.
	maxAccountCount = types.MaxVotesCount
	maxVotingPower  = types.MaxTotalVotingPower / maxAccountCount
)

// Parameters are fixed in the genesis file.
type Parameters struct {
	CommitteeSize int `json:"committee_size"`
	// RotationBlockCount is the distance from an epoch's first block to the block that selects the next committee.
	RotationBlockCount int64 `json:"rotation_block_count"`
	// LeadTime runs from the announcing block's time to ceremony_start, and CeremonyTimeout from there to the deadline.
	LeadTime        time.Duration `json:"lead_time_ns"`
	CeremonyTimeout time.Duration `json:"ceremony_timeout_ns"`
	// HaltThreshold is the interval between two blocks above which the chain counts as halted. It must be far above the
	// usual interval. Its upper limit leaves a committee three quarters of CeremonyTimeout after an interval that is no halt.
	HaltThreshold time.Duration `json:"halt_threshold_ns"`
}

// Genesis is the genesis file's app_state.
type Genesis struct {
	Parameters Parameters `json:"parameters"`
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

// newGenesisState returns the state before the block at initialHeight.
func newGenesisState(chainID string, initialHeight int64, genesis Genesis) (*State, error) {
	if len(genesis.Accounts) > maxAccountCount {
		return nil, fmt.Errorf("accounts has %d entries, expected at most %d", len(genesis.Accounts), maxAccountCount)
	}
	state := &State{
		ChainID: chainID, Parameters: genesis.Parameters,
		Height: initialHeight - 1, SettledHeight: initialHeight - 1, RegistryHeight: initialHeight,
	}
	for index, entry := range genesis.Accounts {
		if err := state.addGenesisAccount(entry); err != nil {
			return nil, fmt.Errorf("accounts[%d]: %w", index, err)
		}
	}
	if err := genesis.Parameters.Validate(len(state.listCandidates(genesisHeight))); err != nil {
		return nil, err
	}
	return state, nil
}

func (s *State) addGenesisAccount(entry GenesisAccount) error {
	if s.FindAccount(entry.Operator) != nil {
		return fmt.Errorf("operator %s is listed twice", entry.Operator)
	}
	if entry.VotingPower < 1 || entry.VotingPower > maxVotingPower {
		return fmt.Errorf("voting_power is %d, expected 1 to %d", entry.VotingPower, maxVotingPower)
	}
	s.Accounts = append(s.Accounts, Account{Operator: entry.Operator, VotingPower: entry.VotingPower})
	if len(entry.Registration) == 0 {
		return nil
	}
	return s.registerValidator(&s.Accounts[len(s.Accounts)-1], entry.Registration, genesisHeight)
}

// Validate checks p for a genesis file that registers validatorCount validators.
func (p Parameters) Validate(validatorCount int) error {
	maxHaltThreshold := p.LeadTime + p.CeremonyTimeout/4
	switch maxSize := min(validatorCount, chain.MaxCommitteeSize); {
	case p.CommitteeSize < chain.MinCommitteeSize || p.CommitteeSize > maxSize:
		return fmt.Errorf("committee_size is %d, expected %d to %d", p.CommitteeSize, chain.MinCommitteeSize, maxSize)
	case p.RotationBlockCount < 1:
		return fmt.Errorf("rotation_block_count is %d, expected at least 1", p.RotationBlockCount)
	case p.LeadTime < 0:
		return fmt.Errorf("lead_time_ns is %s, expected at least 0", p.LeadTime)
	case p.HaltThreshold <= 0 || p.HaltThreshold >= p.CeremonyTimeout:
		return fmt.Errorf("halt_threshold_ns is %s, expected above 0 and below ceremony_timeout_ns, which is %s", p.HaltThreshold, p.CeremonyTimeout)
	case p.HaltThreshold > maxHaltThreshold:
		return fmt.Errorf("halt_threshold_ns is %s, expected at most %s: lead_time_ns plus a quarter of ceremony_timeout_ns", p.HaltThreshold, maxHaltThreshold)
	}
	return nil
}
