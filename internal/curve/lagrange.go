package curve

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// ComputeLagrangeCoefficients returns the weights that interpolate a polynomial at target >= 0 from its values at the
// distinct, positive indexes.
func ComputeLagrangeCoefficients(indexes []int, target int) ([]fr.Element, error) {
	interpolation, err := NewInterpolation(indexes)
	if err != nil {
		return nil, err
	}
	return interpolation.ComputeCoefficients(target), nil
}

// Interpolation holds the part of the Lagrange coefficients that takes quadratic time and is the same for all targets.
type Interpolation struct {
	indexes []int
	// denominators[i] is the product of indexes[j] - indexes[i] over all other j.
	denominators []fr.Element
}

// NewInterpolation checks that indexes are distinct and positive.
func NewInterpolation(indexes []int) (*Interpolation, error) {
	sorted := slices.Sorted(slices.Values(indexes))
	for position, index := range sorted {
		if index < 1 {
			return nil, fmt.Errorf("share index is %d, expected at least 1", index)
		}
		if position > 0 && index == sorted[position-1] {
			return nil, fmt.Errorf("share index %d occurs more than once", index)
		}
	}
	return &Interpolation{indexes: indexes, denominators: multiplyDifferences(indexes, indexes)}, nil
}

// ComputeCoefficients returns one weight for each index. target must not be negative.
func (p *Interpolation) ComputeCoefficients(target int) []fr.Element {
	coefficients := make([]fr.Element, len(p.indexes))
	if position := slices.Index(p.indexes, target); position >= 0 {
		coefficients[position].SetOne()
		return coefficients
	}
	for position, index := range p.indexes {
		coefficients[position].SetInt64(int64(index-target)).Mul(&coefficients[position], &p.denominators[position])
	}
	coefficients = fr.BatchInvert(coefficients)
	numerator := multiplyDifferences(p.indexes, []int{target})[0]
	for position := range coefficients {
		coefficients[position].Mul(&coefficients[position], &numerator)
	}
	return coefficients
}

// multiplyDifferences returns, for each origin, the product of the non-zero differences index - origin. It multiplies
// as many of them in a machine word as fit, which is five below index 4,096.
func multiplyDifferences(indexes, origins []int) []fr.Element {
	usedBits := 1
	for _, value := range slices.Concat(indexes, origins) {
		usedBits |= value
	}
	groupSize := 63 / bits.Len(uint(usedBits))
	// A word that is used without conversion stands for word/2^256, so each group needs a factor of 2^256.
	scale, radix := fr.One(), new(fr.Element).Inverse(&fr.Element{1})
	for range slices.Chunk(indexes, groupSize) {
		scale.Mul(&scale, radix)
	}
	products := make([]fr.Element, len(origins))
	for position, origin := range origins {
		product, signs := scale, int64(0)
		for group := range slices.Chunk(indexes, groupSize) {
			word := int64(1)
			for _, index := range group {
				if index != origin {
					word *= int64(index - origin)
				}
			}
			signs ^= word
			product.Mul(&product, &fr.Element{uint64(max(word, -word))})
		}
		if signs < 0 {
			product.Neg(&product)
		}
		products[position] = product
	}
	return products
}
