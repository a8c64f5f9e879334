// Package seats predicts the results of chain.DrawSeats for "tuvara seats", and reads its stake files. It uses floating
// point, so nothing in consensus may depend on it.
package seats

import (
	"errors"
	"math"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// sampleDrawCount is the number of draws over which ThresholdDealerCount is the mean.
const sampleDrawCount = 64

// Estimate describes the committees that one list of stakes gives.
type Estimate struct {
	FaultLimit, Threshold int
	// MemberCount is the expected number of validators with a seat.
	MemberCount float64
	// ThresholdDealerCount is the mean number of the heaviest members that reach Threshold.
	ThresholdDealerCount float64
	// RefusalChance bounds the probability of a chain.WeightError.
	RefusalChance float64
	// DealingSize is in bytes, with one encrypted share per seat.
	DealingSize int

	totalWeight int
	// quotas has each stake's exact part of totalWeight.
	quotas []*big.Rat
}

// NewEstimate returns the error of chain.DrawSeats if that refuses every sampled draw.
func NewEstimate(stakes []*big.Int, totalWeight int) (*Estimate, error) {
	e := &Estimate{totalWeight: totalWeight, FaultLimit: (totalWeight - 1) / 3}
	e.Threshold = totalWeight - 2*e.FaultLimit
	e.DealingSize = layout.DealingSize(e.Threshold, totalWeight)
	if err := e.sampleThresholdDealers(stakes); err != nil {
		return nil, err
	}
	totalStake := new(big.Int)
	for _, stake := range stakes {
		totalStake.Add(totalStake, stake)
	}
	for _, stake := range stakes {
		e.quotas = append(e.quotas, new(big.Rat).SetFrac(new(big.Int).Mul(stake, big.NewInt(int64(totalWeight))), totalStake))
	}
	drawCount := e.countDrawnSeats(big.NewRat(1, 1))
	for _, quota := range e.quotas {
		whole, remainder := splitQuota(quota)
		probability := remainder / float64(max(drawCount, 1))
		e.MemberCount += computeBinomialTail(drawCount, probability, 1-whole)
		e.RefusalChance = min(1, e.RefusalChance+computeBinomialTail(drawCount, probability, e.FaultLimit+1-whole))
	}
	return e, nil
}

func (e *Estimate) sampleThresholdDealers(stakes []*big.Int) (err error) {
	var dealerCount, acceptedCount int
	for index := range sampleDrawCount {
		var weights []int
		weights, err = chain.DrawSeats(stakes, chain.Hash{byte(index)}, e.totalWeight)
		if errors.As(err, new(*chain.WeightError)) {
			continue
		}
		if err != nil {
			return err
		}
		acceptedCount++
		slices.Sort(weights)
		for sum := 0; sum < e.Threshold; weights = weights[:len(weights)-1] {
			sum += weights[len(weights)-1]
			dealerCount++
		}
	}
	if acceptedCount == 0 {
		return err
	}
	e.ThresholdDealerCount = float64(dealerCount) / float64(acceptedCount)
	return nil
}

func splitQuota(quota *big.Rat) (whole int, remainder float64) {
	quotient, modulus := new(big.Int).QuoRem(quota.Num(), quota.Denom(), new(big.Int))
	remainder, _ = new(big.Rat).SetFrac(modulus, quota.Denom()).Float64()
	return int(quotient.Int64()), remainder
}

// countDrawnSeats returns the seats that are not given outright, if the listed stakes are that fraction of all stake.
func (e *Estimate) countDrawnSeats(listedFraction *big.Rat) int {
	count := e.totalWeight
	for _, quota := range e.quotas {
		whole, _ := splitQuota(new(big.Rat).Mul(quota, listedFraction))
		count -= whole
	}
	return count
}

// ComputeCoalitionChance returns the probability that a coalition with that fraction of all stake gets at least weight
// seats, when the listed validators hold the rest. The coalition splits its stake into parts below one seat, which gives
// the widest distribution. Refused draws count too.
func (e *Estimate) ComputeCoalitionChance(fraction float64, weight int) float64 {
	drawCount := e.countDrawnSeats(new(big.Rat).SetFloat64(1 - fraction))
	return computeBinomialTail(drawCount, fraction*float64(e.totalWeight)/float64(drawCount), weight)
}

// ComputeChanceBound is ComputeCoalitionChance if every seat is drawn. For a weight of at least the coalition's expected
// weight plus 1, no stakes give a higher probability.
func (e *Estimate) ComputeChanceBound(fraction float64, weight int) float64 {
	return computeBinomialTail(e.totalWeight, fraction, weight)
}

// computeBinomialTail returns the probability of at least minCount successes. Its terms are logarithms, because the
// binomial coefficients overflow.
func computeBinomialTail(trialCount int, probability float64, minCount int) float64 {
	switch {
	case minCount <= 0:
		return 1
	case minCount > trialCount || probability <= 0:
		return 0
	case probability >= 1:
		return 1
	}
	computeLogFactorial := func(count int) float64 {
		value, _ := math.Lgamma(float64(count + 1))
		return value
	}
	var sum float64
	for count := minCount; count <= trialCount; count++ {
		term := math.Exp(computeLogFactorial(trialCount) - computeLogFactorial(count) - computeLogFactorial(trialCount-count) +
			float64(count)*math.Log(probability) + float64(trialCount-count)*math.Log1p(-probability))
		sum += term
		if isPastMode := float64(count) > probability*float64(trialCount+1); isPastMode && term <= sum*1e-18 {
			break
		}
	}
	return min(sum, 1)
}
