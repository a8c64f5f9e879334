package app

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chainstate"
)

// bonding says whether an account votes in consensus. It does from its registration until its leave is complete, because a
// member's chain node must release the rounds that its sidecar signs.
type bonding string

const (
	unbonded bonding = ""
	bonded   bonding = "bonded"
	leaving  bonding = "leaving"
)

type stakeAccount struct {
	Operator    Operator `json:"operator"`
	VotingPower int64    `json:"voting_power"`
	// MaxVotingPower is the genesis file's voting power. It stands in for a balance.
	MaxVotingPower int64 `json:"max_voting_power"`
	// Sequence counts the included requests, rejected ones too, so that nobody can repeat one.
	Sequence uint64  `json:"sequence"`
	Bonding  bonding `json:"bonding,omitempty"`
}

func (a *stakeAccount) getSequence() uint64 { return a.Sequence }

// getConsensusPower accepts nil.
func (a *stakeAccount) getConsensusPower() int64 {
	if a == nil || a.Bonding == unbonded {
		return 0
	}
	return a.VotingPower
}

// stakeTable stands in for a staking module. It has the order of the genesis file, and implements chainstate.Staking.
type stakeTable []stakeAccount

func (t stakeTable) findAccount(operator Operator) *stakeAccount {
	return findElement(t, func(account *stakeAccount) bool { return account.Operator == operator })
}

func (t stakeTable) findAccountByName(name string) *stakeAccount {
	var operator Operator
	if operator.UnmarshalText([]byte(name)) != nil {
		return nil
	}
	return t.findAccount(operator)
}

// findElement returns a pointer to the last matching element, or nil.
func findElement[Element any](elements []Element, matches func(*Element) bool) *Element {
	for index := range slices.Backward(elements) {
		if matches(&elements[index]) {
			return &elements[index]
		}
	}
	return nil
}

func (t stakeTable) countCandidates() (count int) {
	for _, account := range t {
		if account.Bonding == bonded {
			count++
		}
	}
	return count
}

func (t stakeTable) ListStakes() (stakes []chainstate.Stake, err error) {
	for _, account := range t {
		stakes = append(stakes, chainstate.Stake{Operator: account.Operator.String(), Amount: big.NewInt(account.getConsensusPower())})
	}
	return stakes, nil
}

func (t stakeTable) GetStake(operator string) (*big.Int, error) {
	return big.NewInt(t.findAccountByName(operator).getConsensusPower()), nil
}

func (t stakeTable) GetTotalStake() (*big.Int, error) {
	var total int64
	for _, account := range t {
		total += account.getConsensusPower()
	}
	return big.NewInt(total), nil
}

// applyRequest applies the content of an authenticated request of account.
func (l *ledger) applyRequest(status *chainstate.Status, account *stakeAccount, kind byte, content []byte) error {
	switch kind {
	case kindRegistration:
		return l.registerValidator(account, content)
	case kindKeyReplacement:
		return l.newMachine().ReplaceKey(account.Operator.String(), content)
	case kindStake:
		return account.setVotingPower(content)
	}
	if len(content) > 0 {
		return fmt.Errorf("the body of a leave has %d bytes, expected 0", len(content))
	}
	// With fewer, no committee could take over, and the leave would never be complete.
	minCount := status.Parameters.GetMinCandidateCount()
	if remainingCount := l.Stakes.countCandidates() - 1; account.Bonding == bonded && remainingCount < minCount {
		return fmt.Errorf("%d validators would remain, but committee_size is %d and needs %d", remainingCount, status.Parameters.CommitteeSize, minCount)
	}
	if err := l.newMachine().Leave(account.Operator.String()); err != nil {
		return err
	}
	account.Bonding = leaving
	return nil
}

func (l *ledger) registerValidator(account *stakeAccount, registration []byte) error {
	if err := l.newMachine().Register(account.Operator.String(), registration); err != nil {
		return err
	}
	account.Bonding = bonded
	return nil
}

func (a *stakeAccount) setVotingPower(content []byte) error {
	var power int64
	if size, err := binary.Decode(content, binary.BigEndian, &power); err != nil || size != len(content) {
		return fmt.Errorf("the body of a stake change has %d bytes, expected %d", len(content), binary.Size(power))
	}
	if power < 1 || power > a.MaxVotingPower {
		return fmt.Errorf("voting power is %d, expected 1 to the genesis file's %d", power, a.MaxVotingPower)
	}
	a.VotingPower = power
	return nil
}
