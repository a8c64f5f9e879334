package chainstate

import (
	"cmp"
	"fmt"
	"math/big"
)

// TimeoutKind says what a validator's sidecar lacks.
type TimeoutKind string

const (
	// CeremonyTimeout means that the undecided epoch has no certificate after its deadline. The votes cancel the epoch.
	CeremonyTimeout TimeoutKind = "ceremony"
	// ValueTimeout means that the oldest block without a value has no round after Parameters.ValueTimeout. The votes
	// declare its committee lost.
	ValueTimeout TimeoutKind = "value"
)

// Timeout is what a vote is about. The voter's authentication must cover both fields, so that no vote can be reused.
type Timeout struct {
	Kind TimeoutKind `json:"kind"`
	// Subject is the epoch of a CeremonyTimeout, and ValueWait.Height of a ValueTimeout.
	Subject uint64 `json:"subject"`
}

// Tally sums the votes for one Timeout.
type Tally struct {
	VoterCount int `json:"voter_count"`
	// Stake sums the voters' stakes as they were last counted.
	Stake *big.Int `json:"stake"`
	// LastHeight is the block of the last vote.
	LastHeight int64 `json:"last_height"`
}

// GetTimeout returns the timeout of that kind on which validators may vote now, or the reason why there is none.
func (s *Status) GetTimeout(kind TimeoutKind) (Timeout, error) {
	switch epoch, wait := s.FindUndecidedEpoch(), s.ValueWait; {
	case kind == CeremonyTimeout && epoch == nil:
		return Timeout{}, errNoUndecidedEpoch
	case kind == CeremonyTimeout:
		return Timeout{Kind: kind, Subject: epoch.Number}, s.checkDeadlinePassed(epoch)
	case kind != ValueTimeout:
		return Timeout{}, fmt.Errorf("timeout kind is %.32q, expected %q or %q", kind, CeremonyTimeout, ValueTimeout)
	case wait.IsLost:
		return Timeout{}, fmt.Errorf("block %d already waits for a new committee", s.SettledHeight+1)
	case wait.Duration < s.Parameters.getValueTimeout():
		return Timeout{}, fmt.Errorf("block %d has waited %s for its value, expected at least %s", wait.Height, wait.Duration, s.Parameters.getValueTimeout())
	default:
		return Timeout{Kind: kind, Subject: uint64(wait.Height)}, nil
	}
}

// VoteForTimeout counts the vote of the authenticated operator. An honest validator votes only in its own proposals.
//
// A timeout takes more than a third of the stake, each voter in a block of its own. One of them is honest and would have
// included the certificate or the round, so proposers cannot discard a committee or a value by omitting it.
func (m *Machine) VoteForTimeout(operator string, timeout Timeout) error {
	return m.updateStatus(func(status *Status) error {
		expected, err := status.GetTimeout(timeout.Kind)
		if err != nil {
			return err
		}
		if timeout != expected {
			return fmt.Errorf("the subject of the %s timeout is %d, expected %d", timeout.Kind, timeout.Subject, expected.Subject)
		}
		epoch, tally := status.FindUndecidedEpoch(), &status.ValueWait.TimeoutTally
		if timeout.Kind == CeremonyTimeout {
			tally = &epoch.TimeoutTally
		}
		if tally.LastHeight == status.Height {
			return fmt.Errorf("block %d has a vote for the %s timeout, expected one per block", status.Height, timeout.Kind)
		}
		tally.LastHeight = status.Height
		switch hasPassed, err := m.addVote(timeout.Kind, tally, operator); {
		case err != nil || !hasPassed:
			return err
		case timeout.Kind == CeremonyTimeout:
			return m.cancelEpoch(status, epoch)
		}
		return m.declareLoss(status)
	})
}

func formatVotePrefix(kind TimeoutKind) string { return votePrefix + string(kind) + "/" }

// addVote keeps a running sum, so that a vote costs the same however many precede it. Only the voters' current stakes
// decide: a stake that moves from one voter to the next would otherwise count twice. A voter may vote again when the
// stakes have changed in favour of the timeout, because all validators may already have voted.
func (m *Machine) addVote(kind TimeoutKind, tally *Tally, operator string) (hasPassed bool, err error) {
	key := formatVotePrefix(kind) + operator
	account, accountErr := m.GetAccount(operator)
	counted, voteErr := findRecord[big.Int](m.store, key)
	stake, stakeErr := m.staking.GetStake(operator)
	totalStake, totalErr := m.staking.GetTotalStake()
	if err := cmp.Or(accountErr, voteErr, wrapStorageError("stakes", cmp.Or(stakeErr, totalErr))); err != nil {
		return false, err
	}
	if !account.IsRegistered() || stake.Sign() <= 0 {
		return false, fmt.Errorf("operator %s is not registered, or has no stake", operator)
	}
	exceedsThird := func() bool { return new(big.Int).Mul(tally.Stake, big.NewInt(3)).Cmp(totalStake) > 0 }
	tally.Stake = new(big.Int).Add(cmp.Or(tally.Stake, new(big.Int)), stake)
	if counted == nil {
		tally.VoterCount++
	} else {
		tally.Stake.Sub(tally.Stake, counted)
		if stake.Cmp(counted) <= 0 && !exceedsThird() {
			return false, fmt.Errorf("operator %s has voted for the %s timeout, expected one vote per operator", operator, kind)
		}
	}
	if err := saveRecord(m.store, key, stake); err != nil || !exceedsThird() {
		return false, err
	}
	tally.Stake, err = m.recountVotes(kind)
	return err == nil && exceedsThird(), err
}

func (m *Machine) recountVotes(kind TimeoutKind) (*big.Int, error) {
	voters, err := listOperators(m.store, formatVotePrefix(kind))
	if err != nil {
		return nil, err
	}
	sum := new(big.Int)
	for _, voter := range voters {
		stake, err := m.staking.GetStake(voter)
		if err != nil {
			return nil, wrapStorageError("stakes", err)
		}
		if err := saveRecord(m.store, formatVotePrefix(kind)+voter, stake); err != nil {
			return nil, err
		}
		sum.Add(sum, stake)
	}
	return sum, nil
}

func (m *Machine) deleteVotes(kind TimeoutKind, tally Tally) error {
	if tally.VoterCount == 0 {
		return nil
	}
	voters, err := listOperators(m.store, formatVotePrefix(kind))
	for _, voter := range voters {
		err = cmp.Or(err, deleteRecord(m.store, formatVotePrefix(kind)+voter))
	}
	return err
}
