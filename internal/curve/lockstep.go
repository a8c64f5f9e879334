package curve

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// This file multiplies many points in lockstep. They become the coefficients of a Polynomial, so that each step is one
// addition of an Adder: in lanes, with one inversion, and exact for all points of the curve.

const (
	// Below minLockstepCount points, the inversions cost more than separate multiplications.
	minLockstepCount = 12
	// MaxLockstepCount is the number of points beyond which a call only takes more memory.
	MaxLockstepCount = 256

	// A window of a short scalar has shortDigitBits bits of each half.
	shortDigitBits  = 2
	shortDigitRange = 1 << shortDigitBits
)

// multiplyByInteger returns multiplier * point for each of points, which may be any on the curve.
func multiplyByInteger(points []bls.G1Affine, multiplier uint64) []bls.G1Affine {
	var adder Adder
	base := newPolynomialOf(points)
	product := base.Clone()
	for bit := bits.Len64(multiplier) - 2; bit >= 0; bit-- {
		adder.Add(product, product)
		if multiplier>>bit&1 == 1 {
			adder.Add(product, base)
		}
	}
	return product.ListPoints()
}

// ClearCofactors returns EffectiveCofactor * point for each of points, which may be any on the curve.
func ClearCofactors(points []bls.G1Affine) []bls.G1Affine {
	if len(points) >= minLockstepCount {
		return multiplyByInteger(points, EffectiveCofactor)
	}
	products := make([]bls.G1Affine, len(points))
	for index := range points {
		products[index].ClearCofactor(&points[index])
	}
	return products
}

func multiplyBySeed(points []bls.G1Affine) []bls.G1Affine {
	if len(points) >= minLockstepCount {
		return multiplyByInteger(points, Seed)
	}
	products := make([]bls.G1Affine, len(points))
	for index, point := range points {
		var product bls.G1Jac
		product.FromAffine(&point).ClearCofactor(&product) // It multiplies by Seed + 1, without an endomorphism.
		products[index] = ToAffine(*product.AddMixed(point.Neg(&point)))
	}
	return products
}

// ComputeG1SeedPowers returns the powers of each of points, which must be on the curve, or nil for one outside G1. The subgroup
// check Seed^2 * P = -lambda^2 * P computes Seed * P on its way, so the powers cost nothing more.
func ComputeG1SeedPowers(points ...bls.G1Affine) []*SeedPowers[fp.Element] {
	firstPowers := multiplyBySeed(points)
	all := make([]*SeedPowers[fp.Element], len(points))
	for position, secondPower := range multiplyBySeed(firstPowers) {
		powers := &SeedPowers[fp.Element]{}
		for index, base := range [2]bls.G1Affine{points[position], firstPowers[position]} {
			powers[index] = Affine[fp.Element](base)
			powers[index+2].X.Mul(&base.X, &cubeRootOfUnity).Mul(&powers[index+2].X, &cubeRootOfUnity)
			powers[index+2].Y.Neg(&base.Y)
		}
		if powers[2] == Affine[fp.Element](secondPower) {
			all[position] = powers
		}
	}
	return all
}

// Difference stands for Scalar * Base - ExpandShortScalar(ShortScalar) * Point. Both points must be in the subgroup.
type Difference struct {
	Scalar      fr.Element
	ShortScalar [ShortScalarSize]byte
	Base, Point bls.G1Affine
}

// ComputeDifferences is fastest if every Base is the generator.
func ComputeDifferences(differences []Difference) []bls.G1Affine {
	if len(differences) >= minLockstepCount && !slices.ContainsFunc(differences, func(d Difference) bool { return d.Base != Generator }) {
		return computeGeneratorDifferences(differences)
	}
	results := make([]bls.G1Affine, len(differences))
	for index, next := range differences {
		minuend, subtrahend := Multiply(next.Base, next.Scalar), Multiply(next.Point, ExpandShortScalar(next.ShortScalar))
		results[index] = ToAffine(*minuend.SubAssign(&subtrahend))
	}
	return results
}

// computeGeneratorDifferences adds one table entry per window. Each entry includes G, because lanes have no identity, and the
// generator's scalar makes up for that.
func computeGeneratorDifferences(differences []Difference) []bls.G1Affine {
	var adder Adder
	points := make([]bls.G1Affine, len(differences))
	for index := range differences {
		points[index].Neg(&differences[index].Point)
	}
	table := newShortScalarTable(points, &adder)
	sum, term, entries := NewPolynomial(len(points)), NewPolynomial(len(points)), make([]int, len(points))
	for shift := 64 - shortDigitBits; shift >= 0; shift -= shortDigitBits {
		for index := range differences {
			encoded := differences[index].ShortScalar[:]
			low, high := binary.BigEndian.Uint64(encoded)>>shift, binary.BigEndian.Uint64(encoded[8:])>>shift
			entries[index] = int(low%shortDigitRange + high%shortDigitRange*shortDigitRange)
		}
		for range shortDigitBits {
			adder.Add(sum, sum)
		}
		term.gatherCoefficients(table, entries)
		adder.Add(sum, term)
	}

	includedScalar, digits := fr.NewElement(math.MaxUint64/(shortDigitRange-1)), make([]generatorDigits, len(points))
	for index := range differences {
		digits[index] = recodeForGenerator(*new(fr.Element).Sub(&differences[index].Scalar, &includedScalar))
	}
	for position := range digitCount {
		for index := range digits {
			points[index] = digits[index].getTerm(position)
		}
		term.setPoints(points)
		adder.Add(sum, term)
	}
	return sum.ListPoints()
}

// newShortScalarTable returns G + (low + high*lambda) * point, for each of points, at the index low + high*shortDigitRange.
func newShortScalarTable(points []bls.G1Affine, adder *Adder) []*Polynomial {
	table := []*Polynomial{newPolynomialOf(slices.Repeat([]bls.G1Affine{Generator}, len(points)))}
	step := newPolynomialOf(points)
	for _, rowLength := range []int{1, shortDigitRange} {
		for len(table) < rowLength*shortDigitRange {
			entry := table[len(table)-rowLength].Clone()
			adder.Add(entry, step)
			table = append(table, entry)
		}
		step.applyEndomorphism()
	}
	return table
}
