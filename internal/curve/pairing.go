package curve

import (
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// IsSignature reports whether e(key, message) = e(G, signature). All three must be subgroup points.
func IsSignature(key bls.G1Affine, message, signature bls.G2Affine) bool {
	product, err := bls.MillerLoop([]bls.G1Affine{key, *new(bls.G1Affine).Neg(&Generator)}, []bls.G2Affine{message, signature})
	if err != nil {
		panic(fmt.Sprintf("Miller loop of 2 pairs: %v", err)) // Only slices of different lengths fail.
	}
	result := computeFinalExponentiation(product)
	return result.IsOne()
}

// computeFinalExponentiation raises value to 3 * (p^12 - 1) / r. It stands in for gnark-crypto's, whose compressed
// squarings decompress some elements wrongly before v0.23.0. Delete it when go.mod can require that version:
// journal/module-requirements.md.
func computeFinalExponentiation(value bls.GT) bls.GT {
	// The factor (p^6 - 1) * (p^2 + 1) maps value into the cyclotomic subgroup, where conjugation inverts.
	var base, term bls.GT
	base.Conjugate(&value).Mul(&base, term.Inverse(&value))
	base.Mul(&base, term.FrobeniusSquare(&base))

	// The remaining factor is (x - 1)^2 * (x + p) * (x^2 + p^2 - 1) + 3.
	power := base
	for range 2 {
		power.Mul(raiseToSeed(&power), term.Conjugate(&power))
	}
	power.Mul(raiseToSeed(&power), term.Frobenius(&power))
	result := raiseToSeed(raiseToSeed(&power))
	result.Mul(result, term.FrobeniusSquare(&power))
	result.Mul(result, term.Conjugate(&power))
	result.Mul(result, term.CyclotomicSquare(&base))
	return *result.Mul(result, &base)
}

// raiseToSeed returns base^x for the negative curve parameter x. base must be in the cyclotomic subgroup.
func raiseToSeed(base *bls.GT) *bls.GT {
	power := *base
	for bit := 62; bit >= 0; bit-- {
		power.CyclotomicSquare(&power)
		if uint64(Seed)>>bit&1 == 1 {
			power.Mul(&power, base)
		}
	}
	return power.Conjugate(&power)
}
