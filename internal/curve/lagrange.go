package curve

import (
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// ComputeLagrangeCoefficients returns the weights that interpolate a polynomial at target from its values at the
// distinct, positive indexes.
func ComputeLagrangeCoefficients(indexes []int, target int) ([]fr.Element, error) {
	points := make([]fr.Element, len(indexes))
	for position, index := range indexes {
		if index < 1 {
			return nil, fmt.Errorf("share index is %d, expected at least 1", index)
		}
		points[position].SetInt64(int64(index))
	}
	var targetPoint, factor fr.Element
	targetPoint.SetInt64(int64(target))
	coefficients, denominators := make([]fr.Element, len(points)), make([]fr.Element, len(points))
	for position := range points {
		numerator, denominator := fr.One(), fr.One()
		for other := range points {
			if other != position {
				numerator.Mul(&numerator, factor.Sub(&targetPoint, &points[other]))
				denominator.Mul(&denominator, factor.Sub(&points[position], &points[other]))
			}
		}
		if denominator.IsZero() {
			return nil, fmt.Errorf("share index %d occurs more than once", indexes[position])
		}
		coefficients[position] = numerator
		denominators[position] = denominator
	}
	for position, inverse := range fr.BatchInvert(denominators) {
		coefficients[position].Mul(&coefficients[position], &inverse)
	}
	return coefficients, nil
}
