package main

import (
	"slices"
	"testing"
	"time"

	cmttime "github.com/cometbft/cometbft/types/time"
)

func TestFaultyValidatorsCannotBackdateBlock(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	honest := []*cmttime.WeightedTime{cmttime.NewWeightedTime(now, validatorVotingPower)}
	backdated := []*cmttime.WeightedTime{cmttime.NewWeightedTime(now.Add(-time.Hour), validatorVotingPower)}
	for faultyCount := 1; faultyCount <= 3; faultyCount++ {
		precommits := slices.Concat(slices.Repeat(honest, faultyCount+1), slices.Repeat(backdated, faultyCount))
		// CometBFT still accepts a block with the legacy median, which is never later than the current one.
		if actual := cmttime.WeightedMedianLegacy(precommits, int64(len(precommits))*validatorVotingPower); !actual.Equal(now) {
			t.Errorf("%d of %d validators set block time to %s, expected %s", faultyCount, 3*faultyCount+1, actual, now)
		}
	}
}
