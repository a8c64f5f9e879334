package secret

import (
	"fmt"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/montgomery"
)

// The flags of a compressed point's first byte.
const (
	compressedFlag = 0x80
	identityFlag   = 0x40
	largerYFlag    = 0x20
)

const (
	// generatorBlockCount gives a table of 24 KiB, which fits the first-level cache.
	generatorBlockCount = 16
	// A signing comb of sharedBlockCount blocks pays off from minSharedScalarCount scalars.
	sharedBlockCount     = 8
	minSharedScalarCount = 6
)

var getGeneratorComb = sync.OnceValue(func() curve.Comb[fp.Element] {
	return curve.NewG1Comb(*curve.ComputeG1SeedPowers(curve.Generator)[0], generatorBlockCount)
})

// MultiplyToPublic returns s * base for use in variable-time code, so the product must not be a secret. It panics
// unless NewPublicKey accepts base.
func (s Scalar) MultiplyToPublic(base bls.G1Affine) bls.G1Affine {
	if base == curve.Generator {
		return bls.G1Affine(multiplyComb(g1, getGeneratorComb(), s))
	}
	key, err := NewPublicKey(base)
	if err != nil {
		panic(fmt.Sprintf("base %s: %v", &base, err))
	}
	return bls.G1Affine(multiplyComb(g1, curve.NewG1Comb(*key.powers, 1), s))
}

// ComputeSharedPoints returns the compressed Diffie-Hellman value s * key for each of keys. That of a nil key is all zeros.
func (s Scalar) ComputeSharedPoints(keys ...*PublicKey) [][curve.CompressedSize]byte {
	var powers []*curve.SeedPowers[fp.Element]
	for _, key := range keys {
		if key != nil {
			powers = append(powers, key.powers)
		}
	}
	sharedPoints, products := make([][curve.CompressedSize]byte, len(keys)), multiplyCombs(g1, curve.NewG1Combs(powers), s)
	for position, key := range keys {
		if key != nil {
			sharedPoints[position] = compressPoint(&products[0])
			products = products[1:]
		}
	}
	return sharedPoints
}

func compressPoint(product *curve.Affine[fp.Element]) [curve.CompressedSize]byte {
	var negated fp.Element
	subtractFp(&negated, &negated, &product.Y)
	y, negatedY := curve.BaseModulus.ConvertToInteger(getWords(&product.Y)), curve.BaseModulus.ConvertToInteger(getWords(&negated))
	isIdentity, isLarger := montgomery.MaskIfLess(&y, &montgomery.Element{1}), montgomery.MaskIfLess(&negatedY, &y)
	encoded := curve.BaseModulus.Encode(getWords(&product.X))
	encoded[0] |= byte(compressedFlag | identityFlag&isIdentity | largerYFlag&isLarger)
	return encoded
}

// SignPoint returns the BLS signature scalar * messagePoint for each scalar. messagePoint must be a hash to G2.
func SignPoint(messagePoint bls.G2Affine, scalars ...Scalar) []bls.G2Affine {
	blockCount := 1
	if len(scalars) >= minSharedScalarCount {
		blockCount = sharedBlockCount
	}
	comb := curve.NewG2Comb(curve.ComputeG2SeedPowers(messagePoint), blockCount)
	signatures := make([]bls.G2Affine, len(scalars))
	for position, scalar := range scalars {
		signatures[position] = bls.G2Affine(multiplyComb(g2, comb, scalar))
	}
	return signatures
}
