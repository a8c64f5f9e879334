package app

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// legacyState is what releases up to 32be1b4 store.
type legacyState struct {
	ChainID         string                `json:"chain_id"`
	Parameters      chainstate.Parameters `json:"parameters"`
	Height          int64                 `json:"height"`
	Time            time.Time             `json:"time"`
	Accounts        []Account             `json:"accounts"`
	RegistryHeight  int64                 `json:"registry_height"`
	Epochs          []legacyEpoch         `json:"epochs"`
	SelectionHeight int64                 `json:"selection_height"`
	SettledHeight   int64                 `json:"settled_height"`
}

type legacyEpoch struct {
	Announcement chain.Announcement `json:"announcement"`
	Certificate  *chain.Certificate `json:"certificate"`
	FirstHeight  int64              `json:"first_height"`
	Cancelled    bool               `json:"cancelled"`
	HaltDuration time.Duration      `json:"halt_duration_ns"`
	TimeoutVotes []struct {
		Operator Operator `json:"operator"`
	} `json:"timeout_votes"`
}

// migrateLedger keeps the accounts, the epochs and every block's round. The old state has no frozen stakes, but its
// voting powers never change, so they are frozen now.
func migrateLedger(data []byte) (*ledger, error) {
	var old legacyState
	if err := json.Unmarshal(data, &old); err != nil {
		return nil, err
	}
	// The chain keeps its version until it changes the parameter.
	old.Parameters.ProtocolVersion = chain.ProtocolVersion2
	genesis := chainstate.NewGenesis(old.ChainID, old.SettledHeight+1, old.Parameters)
	status := &genesis.Status
	status.Height = old.Height
	status.Time = old.Time
	status.RegistryHeight = old.RegistryHeight
	status.Draw = &chainstate.Draw{FreezeHeight: old.Height, Seed: sha256.Sum256(data)}
	genesis.DrawStakes = old.freezeStakes(old.Height)
	if old.SelectionHeight != 0 {
		status.SelectionHeight = old.SelectionHeight
		genesis.SelectionStakes = old.freezeStakes(old.SelectionHeight)
	}
	migrated := &ledger{Records: chainstate.MemoryStore{}}
	for _, account := range old.Accounts {
		stake := stakeAccount{Operator: account.Operator, VotingPower: account.VotingPower, MaxVotingPower: account.VotingPower, Sequence: account.Sequence}
		if account.IsRegistered() {
			stake.Bonding = bonded
		}
		if account.IsRegistered() && account.LeaveHeight != 0 {
			// The leave is complete when the epochs of the old state have ended.
			stake.Bonding = leaving
			account.LeaveHeight = old.Height
		}
		migrated.Stakes = append(migrated.Stakes, stake)
		genesis.Accounts = append(genesis.Accounts, chainstate.Account{
			Operator: account.Operator.String(), Validator: account.Validator,
			JoinHeight: account.JoinHeight, LeaveHeight: account.LeaveHeight, Credits: account.Credits,
		})
	}
	for _, epoch := range old.Epochs {
		old.addEpoch(genesis, epoch, migrated.Stakes)
	}
	if err := migrated.newMachine().Import(genesis); err != nil {
		return nil, fmt.Errorf("migrate the state of block %d: %w", old.Height, err)
	}
	return migrated, nil
}

func (s *legacyState) freezeStakes(height int64) *chainstate.FrozenStakes {
	frozen := &chainstate.FrozenStakes{CommitteeSize: s.Parameters.CommitteeSize, ProtocolVersion: s.Parameters.ProtocolVersion}
	for _, account := range s.Accounts {
		if account.IsRegistered() && account.JoinHeight <= height && (account.LeaveHeight == 0 || account.LeaveHeight > height) {
			frozen.Stakes = append(frozen.Stakes, chainstate.Stake{Operator: account.Operator.String(), Amount: big.NewInt(account.VotingPower)})
		}
	}
	slices.SortFunc(frozen.Stakes, compareOperators)
	return frozen
}

func compareOperators(left, right chainstate.Stake) int {
	return cmp.Compare(left.Operator, right.Operator)
}

func (s *legacyState) addEpoch(genesis *chainstate.Genesis, old legacyEpoch, stakes stakeTable) {
	status, announcement := &genesis.Status, old.Announcement
	epoch := chainstate.Epoch{
		Number: announcement.Epoch, FreezeHeight: s.Height,
		CeremonyStart: announcement.CeremonyStart, CeremonyDeadline: announcement.CeremonyDeadline, EpochStart: announcement.EpochStart,
		HaltDuration: old.HaltDuration, Cancelled: old.Cancelled, FirstHeight: old.FirstHeight,
	}
	switch {
	case epoch.IsAdopted():
		epoch.GroupKey = cmp.Or(old.Certificate, &chain.Certificate{}).GroupKey
		if status.ValueWait.IsLost {
			status.Spans = nil
			status.ValueWait = chainstate.ValueWait{Height: s.Height}
		}
		height := max(epoch.FirstHeight, s.SettledHeight+1)
		round := chainstate.RoundID{Epoch: epoch.Number, Round: uint64(height - epoch.FirstHeight + 1)}
		status.Spans = append(status.Spans, chainstate.Span{FirstHeight: height, RoundID: round})
		status.NextSelectionHeight = epoch.FirstHeight + s.Parameters.RotationBlockCount
	case !epoch.Cancelled && len(old.TimeoutVotes) > 0:
		epoch.TimeoutTally = chainstate.Tally{VoterCount: len(old.TimeoutVotes), Stake: new(big.Int)}
		for _, vote := range old.TimeoutVotes {
			power := big.NewInt(stakes.findAccount(vote.Operator).getConsensusPower())
			epoch.TimeoutTally.Stake.Add(epoch.TimeoutTally.Stake, power)
			genesis.CeremonyVotes = append(genesis.CeremonyVotes, chainstate.Stake{Operator: vote.Operator.String(), Amount: power})
		}
		slices.SortFunc(genesis.CeremonyVotes, compareOperators)
	}
	committee := chainstate.Committee{Announcement: announcement, Certificate: old.Certificate}
	for _, validator := range announcement.Members {
		// A member of a cancelled epoch may have left, and then has no operator.
		member := chainstate.Member{Weight: 1}
		if account := findElement(s.Accounts, func(account *Account) bool { return account.IsRegistered() && *account.Validator == validator }); account != nil {
			member.Operator = account.Operator.String()
		}
		committee.Members = append(committee.Members, member)
	}
	status.Epochs = append(status.Epochs, epoch)
	genesis.Committees = append(genesis.Committees, committee)
}
