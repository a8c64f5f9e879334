package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

const (
	seatsDomain   = "tuvara/seats/v1"
	membersDomain = "tuvara/members/v1"

	// MaxStakeBitLength bounds one stake. Sums have no bound.
	MaxStakeBitLength = 256
)

// WeightError is the result of a draw that gives one validator more than f seats.
type WeightError struct {
	// Index is that of the validator's stake.
	Index                           int
	Weight, FaultLimit, TotalWeight int
}

func (e *WeightError) Error() string {
	return fmt.Sprintf("stakes[%d] gets weight %d, expected at most f = %d of the total weight %d", e.Index, e.Weight, e.FaultLimit, e.TotalWeight)
}

// DrawSeats returns one weight for each stake. The weights sum to totalWeight, and the expected value of each is its
// stake's fraction of totalWeight. Whole multiples of a seat are given outright. The other seats are drawn independently,
// with replacement, in proportion to the remainders, so splitting a stake gains no expected weight.
//
// A weight above f is a [*WeightError]: giving the excess to others would favour an attacker. The stakes and their order
// must be fixed before seed is known. docs/integrate/seats.md specifies the bytes.
func DrawSeats(stakes []*big.Int, seed Hash, totalWeight int) ([]int, error) {
	if totalWeight < MinCommitteeSize || totalWeight > MaxTotalWeight {
		return nil, fmt.Errorf("total weight is %d, expected %d to %d", totalWeight, MinCommitteeSize, MaxTotalWeight)
	}
	totalStake, err := sumStakes(stakes)
	if err != nil {
		return nil, err
	}
	weights := make([]int, len(stakes))
	// Stake i owns the integers from remainderSums[i-1] to below remainderSums[i].
	remainderSums := make([]*big.Int, len(stakes))
	remainderSum, drawCount := new(big.Int), totalWeight
	for index, stake := range stakes {
		scaled := new(big.Int).Mul(stake, big.NewInt(int64(totalWeight)))
		whole, remainder := scaled.QuoRem(scaled, totalStake, new(big.Int))
		weights[index] = int(whole.Int64())
		drawCount -= weights[index]
		remainderSum = remainder.Add(remainder, remainderSum)
		remainderSums[index] = remainderSum
	}
	stream := sampleStream{domain: seatsDomain, seed: seed}
	for range drawCount {
		sample := stream.drawBelow(remainderSum)
		index, _ := slices.BinarySearchFunc(remainderSums, sample.Add(sample, big.NewInt(1)), (*big.Int).Cmp)
		weights[index]++
	}
	if heaviest, faultLimit := slices.Max(weights), (totalWeight-1)/3; heaviest > faultLimit {
		return nil, &WeightError{Index: slices.Index(weights, heaviest), Weight: heaviest, FaultLimit: faultLimit, TotalWeight: totalWeight}
	}
	return weights, nil
}

// DrawMembers is [DrawSeats] for protocol versions without weights: each weight is 0 or 1. Each seat goes to one of the
// remaining stakes, in proportion to its size. That rewards splitting a stake.
func DrawMembers(stakes []*big.Int, seed Hash, memberCount int) ([]int, error) {
	if memberCount < MinCommitteeSize || memberCount > MaxCommitteeSize {
		return nil, fmt.Errorf("member count is %d, expected %d to %d", memberCount, MinCommitteeSize, MaxCommitteeSize)
	}
	remainingStake, err := sumStakes(stakes)
	if err != nil {
		return nil, err
	}
	weights := make([]int, len(stakes))
	stream := sampleStream{domain: membersDomain, seed: seed}
	for seat := range memberCount {
		if remainingStake.Sign() == 0 {
			return nil, fmt.Errorf("%d stakes are above 0, expected at least the member count %d", seat, memberCount)
		}
		sample := stream.drawBelow(remainingStake)
		for index, stake := range stakes {
			if weights[index] == 0 && sample.Sub(sample, stake).Sign() < 0 {
				weights[index] = 1
				remainingStake.Sub(remainingStake, stake)
				break
			}
		}
	}
	return weights, nil
}

func sumStakes(stakes []*big.Int) (*big.Int, error) {
	sum := new(big.Int)
	for index, stake := range stakes {
		if stake == nil || stake.Sign() < 0 || stake.BitLen() > MaxStakeBitLength {
			return nil, fmt.Errorf("stakes[%d] is %s, expected 0 to 2^%d-1", index, quoteValue(stake.String()), MaxStakeBitLength)
		}
		sum.Add(sum, stake)
	}
	if sum.Sign() == 0 {
		return nil, errors.New("the stakes sum to 0, expected at least one above 0")
	}
	return sum, nil
}

// sampleStream is SHA-256 in counter mode.
type sampleStream struct {
	domain  string
	seed    Hash
	counter uint64
}

// drawBelow returns a uniform integer from 0 to limit-1. Rejection, unlike a remainder, has no bias. Each attempt
// succeeds with a probability of at least one half.
func (s *sampleStream) drawBelow(limit *big.Int) *big.Int {
	for {
		var data []byte
		for 8*len(data) < limit.BitLen() {
			block := sha256.Sum256(joinUnderDomain(s.domain, s.seed[:], binary.BigEndian.AppendUint64(nil, s.counter)))
			s.counter++
			data = append(data, block[:]...)
		}
		sample := new(big.Int).SetBytes(data)
		if sample.Rsh(sample, uint(8*len(data)-limit.BitLen())).Cmp(limit) < 0 {
			return sample
		}
	}
}
