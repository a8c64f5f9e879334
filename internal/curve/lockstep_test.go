package curve

import (
	"math/big"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"
)

// drawLockstepPoints replaces up to three random subgroup points with exceptions. Its counts lie on both sides of
// minLockstepCount, and of a block's end.
func drawLockstepPoints(t *rapid.T, exceptions ...bls.G1Affine) []bls.G1Affine {
	points := generatePoints(rapid.SampledFrom([]int{1, minLockstepCount - 1, minLockstepCount, 16, 17}).Draw(t, "count"))
	for range rapid.IntRange(0, 3).Draw(t, "exception count") {
		points[rapid.IntRange(0, len(points)-1).Draw(t, "index")] = rapid.SampledFrom(exceptions).Draw(t, "exception")
	}
	return points
}

func TestLockstepPowersAndCofactorsMatchGnark(t *testing.T) {
	runInBothForms(t, rapid.MakeCheck(func(t *rapid.T) {
		torsion := drawTorsionPoint(t)
		points := drawLockstepPoints(t, bls.G1Affine{}, bls.G1Affine{Y: fp.NewElement(2)}, torsion, addPoints(drawSubgroupPoint(t), torsion))
		cleared, powers := ClearCofactors(points), ComputeG1SeedPowers(points...)
		for index, point := range points {
			if expected := new(bls.G1Affine).ClearCofactor(&point); cleared[index] != *expected {
				t.Fatalf("point %d without its cofactor is %s, expected %s", index, &cleared[index], expected)
			}
			if (powers[index] != nil) != point.IsInSubGroup() {
				t.Fatalf("point %d has powers %v, but its subgroup check is %t", index, powers[index], point.IsInSubGroup())
			}
			for exponent := 0; powers[index] != nil && exponent < DigitCount; exponent++ {
				if bls.G1Affine(powers[index][exponent]) != point {
					t.Fatalf("power %d of point %d is wrong", exponent, index)
				}
				point.ScalarMultiplication(&point, new(big.Int).SetUint64(Seed))
			}
		}
	}))
}

func TestDifferencesMatchGnark(t *testing.T) {
	multiplyPoint := func(point bls.G1Affine, scalar fr.Element) bls.G1Affine {
		return *point.ScalarMultiplication(&point, scalar.BigInt(new(big.Int)))
	}
	// Small multiples of G meet the G in the table's entries.
	exceptions := []bls.G1Affine{{}, Generator, *new(bls.G1Affine).Neg(&Generator), multiplyPoint(Generator, endomorphismEigenvalue)}
	shortByte := rapid.OneOf(rapid.SampledFrom([]byte{0, 0xff}), rapid.Byte())
	runInBothForms(t, rapid.MakeCheck(func(t *rapid.T) {
		var differences []Difference
		for _, point := range drawLockstepPoints(t, exceptions...) {
			short := rapid.SliceOfN(shortByte, ShortScalarSize, ShortScalarSize).Draw(t, "short scalar")
			next := Difference{Base: Generator, Point: point, ShortScalar: [ShortScalarSize]byte(short)}
			switch rapid.IntRange(0, 3).Draw(t, "scalar") {
			case 0:
				next.Scalar.SetInt64(rapid.Int64Range(-1, 1).Draw(t, "small scalar"))
			case 1:
				next.Scalar = ExpandShortScalar(next.ShortScalar) // With the point G, the difference is the identity.
			default:
				next.Scalar.MustSetRandom()
			}
			differences = append(differences, next)
		}
		if rapid.IntRange(0, 4).Draw(t, "base") == 4 {
			differences[0].Base = drawSubgroupPoint(t)
		}
		for index, result := range ComputeDifferences(differences) {
			next := differences[index]
			expected, subtrahend := multiplyPoint(next.Base, next.Scalar), multiplyPoint(next.Point, ExpandShortScalar(next.ShortScalar))
			if result != *expected.Sub(&expected, &subtrahend) {
				t.Fatalf("difference %d is %s, expected %s", index, &result, &expected)
			}
		}
	}))
}
