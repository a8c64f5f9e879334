package curve

import (
	"encoding/binary"
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	// ShortScalarSize is the size in bytes of the input of ExpandShortScalar.
	ShortScalarSize = 16

	// Seed is the absolute value of the BLS12-381 parameter x.
	Seed = 0xd201000000010000
	// EffectiveCofactor is h: G1Jac.ClearCofactor multiplies by it.
	EffectiveCofactor = Seed + 1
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
		new(fr.Element).SetUint64(Seed-1), new(fr.Element).SetUint64(Seed+1))
)

// Multiply returns scalar * point in variable time. point must be in the subgroup.
func Multiply(point bls.G1Affine, scalar fr.Element) bls.G1Jac {
	if point == Generator {
		return multiplyGenerator(scalar)
	}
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

// ProjectToSubgroup removes the torsion component of point: it multiplies by h, then by 1/h mod r.
func ProjectToSubgroup(point bls.G1Jac) bls.G1Jac {
	point.ClearCofactor(&point)
	return *point.ScalarMultiplication(&point, inverseCofactor.BigInt(new(big.Int)))
}
