package seats

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// generateStakes follows Zipf's law, in a unit that makes every stake exceed 64 bits.
func generateStakes(count int) (stakes []*big.Int) {
	for rank := range int64(count) {
		stakes = append(stakes, new(big.Int).Lsh(big.NewInt(1e12/(rank+4)), 70))
	}
	return stakes
}

// expectFrequency allows 4.5 standard deviations.
func expectFrequency(t *testing.T, name string, count, drawCount int, chance float64) {
	t.Helper()
	mean := chance * float64(drawCount)
	if math.Abs(float64(count)-mean) > 4.5*math.Sqrt(mean*(1-chance)) || mean < 20 {
		t.Errorf("%s in %d of %d draws, expected about %.1f, and at least 20", name, count, drawCount, mean)
	}
}

func TestCoalitionChanceMatchesDraws(t *testing.T) {
	const totalWeight, honestCount, coalitionCount, drawCount = 62, 40, 25, 6000
	honest := generateStakes(honestCount)
	estimate, err := NewEstimate(honest, totalWeight)
	require.NoError(t, err)
	part := new(big.Int)
	for _, stake := range honest {
		part.Add(part, stake)
	}
	part.Quo(part, big.NewInt(3*coalitionCount)) // The coalition has a quarter of all stake.
	stakes := slices.Concat(honest, slices.Repeat([]*big.Int{part}, coalitionCount))
	for name, limit := range map[string]int{"above f": estimate.FaultLimit + 1, "at least t": estimate.Threshold} {
		count := 0
		for index := range drawCount {
			weights, err := chain.DrawSeats(stakes, sha256.Sum256(fmt.Append(nil, index)), totalWeight)
			require.NoError(t, err)
			coalitionWeight := 0
			for _, weight := range weights[honestCount:] {
				coalitionWeight += weight
			}
			if coalitionWeight >= limit {
				count++
			}
		}
		chance := estimate.ComputeCoalitionChance(0.25, limit)
		expectFrequency(t, "the coalition's weight is "+name, count, drawCount, chance)
		if bound := estimate.ComputeChanceBound(0.25, limit); bound <= chance {
			t.Errorf("the bound %g for a weight %s is not above the chance %g", bound, name, chance)
		}
	}
}

func TestMemberCountAndRefusalChanceMatchDraws(t *testing.T) {
	const drawCount = 4000
	for _, totalWeight := range []int{10, 100} {
		stakes := generateStakes(60)
		estimate, err := NewEstimate(stakes, totalWeight)
		require.NoError(t, err)
		memberCount, refusedCount := 0, 0
		for index := range drawCount {
			weights, err := chain.DrawSeats(stakes, sha256.Sum256(fmt.Append(nil, index)), totalWeight)
			if err != nil {
				refusedCount++
			}
			memberCount += len(slices.DeleteFunc(weights, func(weight int) bool { return weight == 0 }))
		}
		if totalWeight == 10 {
			expectFrequency(t, "the draw is refused", refusedCount, drawCount, estimate.RefusalChance)
		} else if mean := float64(memberCount) / drawCount; math.Abs(mean-estimate.MemberCount) > 0.15 {
			t.Errorf("the draws have %.2f members, expected %.2f", mean, estimate.MemberCount)
		}
	}
}

func TestEqualWholeSeatsLeaveNothingToChance(t *testing.T) {
	estimate, err := NewEstimate(slices.Repeat([]*big.Int{big.NewInt(7)}, 50), 150)
	require.NoError(t, err)
	if estimate.MemberCount != 50 || estimate.ThresholdDealerCount != 18 || estimate.RefusalChance != 0 {
		t.Errorf("the estimate is %+v, expected 50 members, 18 dealers for t = 52, and no refusal", estimate)
	}
}

// The expected values are sums of exact fractions.
func TestBinomialTailIsAccurateFarFromTheMean(t *testing.T) {
	for _, row := range []struct {
		trialCount, minCount int
	}{{512, 171}, {4096, 1366}, {150, 1}, {150, 150}} {
		sum := new(big.Int)
		for count := row.minCount; count <= row.trialCount; count++ {
			term := new(big.Int).Exp(big.NewInt(3), big.NewInt(int64(row.trialCount-count)), nil)
			sum.Add(sum, term.Mul(term, new(big.Int).Binomial(int64(row.trialCount), int64(count))))
		}
		expected, _ := new(big.Rat).SetFrac(sum, new(big.Int).Lsh(big.NewInt(1), uint(2*row.trialCount))).Float64()
		if actual := computeBinomialTail(row.trialCount, 0.25, row.minCount); math.Abs(actual/expected-1) > 1e-9 {
			t.Errorf("the tail of %+v is %g, expected %g", row, actual, expected)
		}
	}
}

func TestReadStakesAcceptsSavedForms(t *testing.T) {
	const expected = "[1200000 3400 0 56]"
	for name, text := range map[string]string{
		"plain":             "1200000\n3400\n0\n56\n",
		"BOM and CRLF":      "\ufeff1200000\r\n3400\r\n0\r\n56",
		"CR":                "1200000\r3400\r0\r56\r",
		"UTF-16":            "\xff\xfe" + strings.Join(strings.Split("1200000\r\n3400\r\n0\r\n56", ""), "\x00") + "\x00",
		"header, comments":  "Stake export\n\nstake\n 1200000 # first\n\n# 7\n3400\t\n0\n056\n",
		"quotes, delimiter": "\"stake\";\n\"1200000\";\n3400;\n;\n0,\n'56\n",
		"comma groups":      "\"1,200,000\"\n\"3,400\"\n0\n56\n",
		"point groups":      "1.200.000\n3.400\n0\n56\n",
		"other groups":      "1\u00a0200\u00a0000\n3_400\n0\n56\n",
		"spreadsheet":       "1.2E+06\n3,4e3\n0.00\n56,0\n",
	} {
		if stakes, err := ReadStakes(strings.NewReader(text)); err != nil || fmt.Sprint(stakes) != expected {
			t.Errorf("%s: the stakes are %v and the error is %v, expected %s", name, stakes, err, expected)
		}
	}
}

func TestReadStakesNamesTheInvalidLine(t *testing.T) {
	for text, expected := range map[string]string{
		"5\r\n1.000\r\n":       `line 2 is "1.000": "." can separate digit groups or decimals`,
		"5\n1,234\n":           `line 2 is "1,234": "," can separate`,
		"1,234,567\n1,234.000": "one kind of separator",
		"5\n12.5\n":            "smallest unit",
		"NaN\n5\n":             `line 1 is "NaN"`,
		"5\n#DIV/0!\n":         `line 2 is "#DIV/0!"`,
		"5\n-1\n":              `line 2 is "-1"`,
		"5\nN/A\n":             `line 2 is "N/A"`,
		"alice,5\n":            `line 1 is "alice,5"`,
		"5 6\n":                "one whole number",
		"1e78\n":               "below 2^256",
		"stake\n":              "has 0 stakes",
	} {
		if _, err := ReadStakes(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives %v, expected an error that contains %q", text, err, expected)
		}
	}
}
