package curve

import (
	"math"
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// drawPolynomials draws from few points, so that sums meet doublings, inverses and the identity.
func drawPolynomials(t *rapid.T, length int) [][]bls.G1Affine {
	point, torsion := drawSubgroupPoint(t), drawTorsionPoint(t)
	points := []bls.G1Affine{{}, {Y: fp.NewElement(2)}, Generator, point, *new(bls.G1Affine).Neg(&point), torsion, addPoints(point, torsion)}
	return rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(points), length, length), 1, 30).Draw(t, "polynomials")
}

func projectPoint(point bls.G1Affine) bls.G1Affine {
	return ToAffine(ProjectToSubgroup(*new(bls.G1Jac).FromAffine(&point)))
}

func TestSumAndCombinationMatchReference(t *testing.T) {
	const length = 3
	rapid.Check(t, func(t *rapid.T) {
		sum, combination := NewSum(length), NewCombination(rapid.SampledFrom([]int{1, 20, 150, 2000}).Draw(t, "count"), length)
		var expectedSum, expectedCombination [length]bls.G1Affine
		for _, polynomial := range drawPolynomials(t, length) {
			sum.Add(polynomial)
			weight := combination.Add(polynomial)
			for degree, point := range polynomial {
				expectedSum[degree] = addPoints(expectedSum[degree], point)
				expectedCombination[degree] = addPoints(expectedCombination[degree], multiplyByBits(point, weight.BigInt(new(big.Int))))
			}
		}
		for degree, point := range combination.ComputeSum() {
			if sum.Coefficients[degree] != expectedSum[degree] || projectPoint(point) != projectPoint(expectedCombination[degree]) {
				t.Fatalf("coefficient %d of the sum or the combination is wrong", degree)
			}
		}
	})
}

func TestCombinationWeightsHaveEnoughEntropy(t *testing.T) {
	if errorProbability := 2*math.Exp2(-CombinationBits) + 2000*math.Exp2(-64); errorProbability > math.Exp2(-40) {
		t.Errorf("a batch errs with probability %g, expected at most 2^-40", errorProbability)
	}
	for _, count := range []int{1, 8, 150, 512, 2000} {
		for _, length := range []int{1, 334, 4096} {
			combination := NewCombination(count, length)
			entropy := float64(combination.windowCount) * math.Log2(float64(automorphismCount*combination.bucketCount))
			radixBits := combination.getRadixBits()
			if entropy < CombinationBits || 1<<radixBits <= 2*combination.bucketCount || radixBits*combination.windowCount > 64 {
				t.Errorf("%d polynomials of length %d: %.1f bits of entropy with a radix of %d bits", count, length, entropy, radixBits)
			}
		}
	}
	// Two windows of two buckets must produce all 12^2 weights.
	combination, weights := NewCombination(1, 0), map[fr.Element]bool{}
	combination.windowCount, combination.bucketCount = 2, 2
	for range 10_000 {
		weights[combination.Add(nil)] = true
	}
	if len(weights) != 144 {
		t.Errorf("weight count is %d, expected 144", len(weights))
	}
}

func TestEvaluatorMatchesHornersRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := rapid.SliceOfN(rapid.IntRange(1, 4096), 1, 2*maxHornerCount).Draw(t, "indexes")
		polynomial := drawPolynomials(t, rapid.IntRange(1, 5).Draw(t, "length"))[0]
		evaluator := NewEvaluator(indexes, len(polynomial))
		var expected bls.G1Affine
		for position, index := range indexes {
			value := ToAffine(EvaluatePolynomial(polynomial, index))
			expected = addPoints(expected, multiplyByBits(value, new(big.Int).SetUint64(evaluator.Weights[position])))
		}
		if projectPoint(ToAffine(evaluator.Evaluate(polynomial))) != projectPoint(expected) {
			t.Fatal("the weighted sum of the values is wrong")
		}
	})
}

func TestG2SumMatchesGnark(t *testing.T) {
	_, _, _, generator := bls.Generators()
	candidates := []bls.G2Affine{{}, generator, *new(bls.G2Affine).Neg(&generator), *new(bls.G2Affine).Double(&generator)}
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.SampledFrom([]int{1, 2, 17, 40, 70, 140, 520}).Draw(t, "count")
		points := rapid.SliceOfN(rapid.SampledFrom(candidates), count, count).Draw(t, "points")
		scalars := rapid.SliceOfN(rapid.Custom(drawScalar), count, count).Draw(t, "scalars")
		expected, err := new(bls.G2Jac).MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1})
		require.NoError(t, err)
		if actual := SumG2Multiples(points, scalars); !actual.Equal(expected) {
			t.Fatal("the sum differs from gnark-crypto's")
		}
	})
}

func TestLagrangeCoefficientsInterpolateEveryPower(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom([]int{20, 4096, 1 << 31, math.MaxInt}).Draw(t, "limit")
		indexes := rapid.SliceOfNDistinct(rapid.IntRange(1, limit), 1, 15, rapid.ID).Draw(t, "indexes")
		target := rapid.IntRange(0, limit).Draw(t, "target")
		terms, err := ComputeLagrangeCoefficients(indexes, target)
		require.NoError(t, err)
		expected := fr.One()
		for degree := range indexes {
			if actual := (*fr.Vector)(&terms).Sum(); actual != expected {
				t.Fatalf("x^%d is interpolated as %s, expected %s", degree, &actual, &expected)
			}
			for position, index := range indexes {
				terms[position].Mul(&terms[position], new(fr.Element).SetInt64(int64(index)))
			}
			expected.Mul(&expected, new(fr.Element).SetInt64(int64(target)))
		}
	})
}
