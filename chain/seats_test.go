package chain

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func buildStakes(amounts ...int64) (stakes []*big.Int) {
	for _, amount := range amounts {
		stakes = append(stakes, big.NewInt(amount))
	}
	return stakes
}

// test/interop recomputes the vectors from docs/integrate/seats.md.
func TestDrawsMatchTheVectors(t *testing.T) {
	data, err := os.ReadFile("testdata/seats.json")
	require.NoError(t, err)
	var vectors []struct {
		Stakes           []string
		Seed             Hash
		TotalWeight      int `json:"total_weight"`
		MemberCount      int `json:"member_count"`
		Weights, Members []int
	}
	require.NoError(t, json.Unmarshal(data, &vectors))
	for index, vector := range vectors {
		var stakes []*big.Int
		for _, text := range vector.Stakes {
			stake, _ := new(big.Int).SetString(text, 10)
			stakes = append(stakes, stake)
		}
		weights, err := DrawSeats(stakes, vector.Seed, vector.TotalWeight)
		if heaviest, refusal := slices.Max(vector.Weights), new(WeightError); 3*heaviest >= vector.TotalWeight {
			if !errors.As(err, &refusal) || refusal.Weight != heaviest || refusal.Index != slices.Index(vector.Weights, heaviest) {
				t.Errorf("vector %d gives %v, expected a refusal of weight %d", index, err, heaviest)
			}
		} else if !slices.Equal(weights, vector.Weights) {
			t.Errorf("vector %d gives weights %v and error %v, expected %v", index, weights, err, vector.Weights)
		}
		if members, err := DrawMembers(stakes, vector.Seed, vector.MemberCount); !slices.Equal(members, vector.Members) {
			t.Errorf("vector %d gives members %v and error %v, expected %v", index, members, err, vector.Members)
		}
		if fmt.Sprint(stakes) != fmt.Sprint(vector.Stakes) {
			t.Errorf("the draws of vector %d modify the stakes", index)
		}
	}
}

func TestSeatsAreProportionalToStake(t *testing.T) {
	const totalWeight, drawCount = 40, 10_000
	amounts := []int64{200, 190, 160, 150, 137, 88, 50, 13, 7, 4, 1, 0} // The sum is 1,000.
	sums := make([]int, len(amounts))
	for draw := range drawCount {
		weights, err := DrawSeats(buildStakes(amounts...), sha256.Sum256(fmt.Append(nil, draw)), totalWeight)
		require.NoError(t, err)
		total := 0
		for index, weight := range weights {
			if whole := int(amounts[index] * totalWeight / 1000); weight < whole || amounts[index]%25 == 0 && weight != whole {
				t.Fatalf("stake %d gets weight %d, expected its %d whole seats, and more only for a remainder", amounts[index], weight, whole)
			}
			sums[index] += weight
			total += weight
		}
		if total != totalWeight {
			t.Fatalf("the weights %v sum to %d, expected %d", weights, total, totalWeight)
		}
	}
	for index, sum := range sums {
		if mean, expected := float64(sum)/drawCount, float64(amounts[index])*totalWeight/1000; math.Abs(mean-expected) > 0.03 {
			t.Errorf("stake %d has mean weight %.3f, expected %.3f", amounts[index], mean, expected)
		}
	}
}

// A remainder of one 256-bit block by this limit would be in the lowest third with probability 1/2.
func TestSamplesHaveNoModuloBias(t *testing.T) {
	third := new(big.Int).Lsh(big.NewInt(1), 254)
	stream, lowCount := sampleStream{domain: seatsDomain}, 0
	for range 9000 {
		if stream.drawBelow(new(big.Int).Mul(third, big.NewInt(3))).Cmp(third) < 0 {
			lowCount++
		}
	}
	if lowCount < 2800 || lowCount > 3200 {
		t.Errorf("%d of 9000 samples are in the lowest third, expected about 3000", lowCount)
	}
}

func TestManySmallAccountsRarelyHoldThresholdOfSeats(t *testing.T) {
	const largeCount, smallCount, selectionCount, threshold = 7, 14, 20_000, 2
	stakes := slices.Concat(slices.Repeat(buildStakes(100), largeCount), slices.Repeat(buildStakes(1), smallCount))
	capturedCount, seatCounts := 0, make([]int, len(stakes))
	for seed := range selectionCount {
		weights, err := DrawMembers(stakes, Hash{byte(seed), byte(seed >> 8)}, 4)
		require.NoError(t, err)
		smallSeatCount := 0
		for index, weight := range weights {
			seatCounts[index] += weight
			if index >= largeCount {
				smallSeatCount += weight
			}
		}
		if smallSeatCount >= threshold {
			capturedCount++
		}
	}
	if capturedCount > selectionCount/100 {
		t.Errorf("2%% of the stake can sign alone in %d of %d committees, expected at most 1%%", capturedCount, selectionCount)
	}
	// The means are 11,135 for a large account and 147 for a small one.
	large, small := seatCounts[:largeCount], seatCounts[largeCount:]
	if slices.Min(large) < 10_800 || slices.Max(large) > 11_500 || slices.Min(small) < 100 || slices.Max(small) > 200 {
		t.Errorf("seat counts are %v and %v, expected 10,800 to 11,500 and 100 to 200", large, small)
	}
}

func TestInvalidDrawsNameTheCause(t *testing.T) {
	equal := buildStakes(1, 1, 1, 1)
	for expected, call := range map[string]struct {
		draw   func([]*big.Int, Hash, int) ([]int, error)
		stakes []*big.Int
		count  int
	}{
		"stakes[2] gets weight 4, expected at most f = 3": {DrawSeats, buildStakes(2, 2, 4, 2), 10},
		"total weight is 3":    {DrawSeats, equal, 3},
		"total weight is 4097": {DrawSeats, equal, MaxTotalWeight + 1},
		"sum to 0":             {DrawSeats, nil, 4},
		`stakes[1] is "-1"`:    {DrawSeats, buildStakes(5, -1), 4},
		`stakes[0] is "<nil>"`: {DrawSeats, []*big.Int{nil}, 4},
		"2^256-1":              {DrawSeats, []*big.Int{new(big.Int).Lsh(big.NewInt(1), 256)}, 4},
		"3 stakes are above 0": {DrawMembers, buildStakes(1, 0, 1, 1), 4},
		"member count is 1001": {DrawMembers, equal, MaxCommitteeSize + 1},
	} {
		if _, err := call.draw(call.stakes, Hash{}, call.count); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one that contains %q", err, expected)
		}
	}
}
