package curve

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	// ShortScalarSize is the size in bytes of the input of ExpandShortScalar.
	ShortScalarSize = 16

	// curveSeed is the absolute value of the BLS12-381 parameter x.
	curveSeed = 0xd201000000010000
	// EffectiveCofactor is h: G1Jac.ClearCofactor multiplies by it.
	EffectiveCofactor = curveSeed + 1
)

var (
	// Generator is the standard generator G. It must not be modified.
	Generator = func() bls.G1Affine {
		_, _, generator, _ := bls.Generators()
		return generator
	}()

	inverseCofactor = *new(fr.Element).Inverse(new(fr.Element).SetUint64(EffectiveCofactor))

	// endomorphismEigenvalue is lambda = x^2 - 1.
	endomorphismEigenvalue = *new(fr.Element).Mul(
		new(fr.Element).SetUint64(curveSeed-1), new(fr.Element).SetUint64(curveSeed+1))
)

// Multiply returns scalar * point in variable time. point must be in the subgroup.
func Multiply(point bls.G1Affine, scalar fr.Element) bls.G1Jac {
	var product bls.G1Jac
	product.FromAffine(&point)
	return *product.ScalarMultiplication(&product, scalar.BigInt(new(big.Int)))
}

// ExpandShortScalar maps two big-endian 64-bit integers a, b to a + b*lambda. The map is injective because
// 2^64 < lambda and 2^64 * (lambda+1) < r. GLV multiplication splits the result into a and b again, and so needs
// 64 doublings instead of 128.
func ExpandShortScalar(encoded [ShortScalarSize]byte) fr.Element {
	low := fr.NewElement(binary.BigEndian.Uint64(encoded[:8]))
	scalar := fr.NewElement(binary.BigEndian.Uint64(encoded[8:]))
	return *scalar.Mul(&scalar, &endomorphismEigenvalue).Add(&scalar, &low)
}

// MultiplyByIndex sets point to index * point for index >= 1, with additions and doublings only.
func MultiplyByIndex(point *bls.G1Jac, index int) {
	// The non-adjacent form of index: index = positiveDigits - negativeDigits.
	single, triple := uint64(index), 3*uint64(index)
	positiveDigits, negativeDigits := (triple&^single)>>1, (single&^triple)>>1
	leadingDigit := uint64(1) << (bits.Len64(positiveDigits) - 1)
	if negativeDigits&(leadingDigit>>2) != 0 {
		// The prefix (1, 1) equals (1, 0, -1) and saves a doubling.
		leadingDigit >>= 1
		positiveDigits |= leadingDigit >> 1
		negativeDigits &^= leadingDigit >> 1
	}
	base := *point
	for digit := leadingDigit >> 1; digit != 0; digit >>= 1 {
		point.DoubleAssign()
		if positiveDigits&digit != 0 {
			point.AddAssign(&base)
		} else if negativeDigits&digit != 0 {
			point.SubAssign(&base)
		}
	}
}

// EvaluatePolynomial returns the sum of index^k * coefficients[k] by Horner's rule, with additions and doublings only.
func EvaluatePolynomial(coefficients []bls.G1Affine, index int) bls.G1Jac {
	var value bls.G1Jac
	for degree := len(coefficients) - 1; degree >= 0; degree-- {
		MultiplyByIndex(&value, index)
		value.AddMixed(&coefficients[degree])
	}
	return value
}

// ProjectToSubgroup removes the torsion component of point: it multiplies by h, then by 1/h mod r.
func ProjectToSubgroup(point bls.G1Jac) bls.G1Jac {
	point.ClearCofactor(&point)
	return *point.ScalarMultiplication(&point, inverseCofactor.BigInt(new(big.Int)))
}
