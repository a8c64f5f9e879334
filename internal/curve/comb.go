package curve

import (
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	// DigitCount is the number of a scalar's digits in the radix Seed, because r < Seed^4.
	DigitCount = 4
	// DigitBits is the length of one digit.
	DigitBits = 64
)

// cubeRootOfUnity gives lambda * (x, y) = (cubeRootOfUnity * x, y) in G1.
var cubeRootOfUnity = func() (root fp.Element) {
	image := new(bls.G1Affine).ScalarMultiplication(&Generator, endomorphismEigenvalue.BigInt(new(big.Int)))
	return *root.Div(&image.X, &Generator.X)
}()

// twistFactors give Seed * (x, y) = (conjugate(x) * twistFactors.X, conjugate(y) * twistFactors.Y) in G2.
var twistFactors = func() (factors bls.G2Affine) {
	_, _, _, generator := bls.Generators()
	image := new(bls.G2Affine).ScalarMultiplication(&generator, new(big.Int).SetUint64(Seed))
	factors.X.Conjugate(&generator.X).Inverse(&factors.X).Mul(&factors.X, &image.X)
	factors.Y.Conjugate(&generator.Y).Inverse(&factors.Y).Mul(&factors.Y, &image.Y)
	return factors
}()

// SeedPowers holds Seed^j * P at index j, for a subgroup point P. With them a multiplication needs 64 doublings, not 255.
type SeedPowers[C Coordinate] [DigitCount]Affine[C]

// ComputeG2SeedPowers requires a point in G2.
func ComputeG2SeedPowers(point bls.G2Affine) (powers SeedPowers[bls.E2]) {
	powers[0] = Affine[bls.E2](point)
	for index := 1; index < DigitCount; index++ {
		point.X.Conjugate(&point.X).Mul(&point.X, &twistFactors.X)
		point.Y.Conjugate(&point.Y).Mul(&point.Y, &twistFactors.Y)
		powers[index] = Affine[bls.E2](point)
	}
	return powers
}

// Comb is a table of public multiples of one point. Entry e of block b is the sum of the seed powers that the bits of e
// select, times 2^(b * DigitBits/len(comb)). A multiplication needs DigitBits additions and DigitBits/len(comb) doublings.
// Only entry 0 is the identity, unless the point is.
type Comb[C Coordinate] [][1 << DigitCount]Affine[C]

// NewG1Comb returns a comb of blockCount blocks, which must divide DigitBits.
func NewG1Comb(powers SeedPowers[fp.Element], blockCount int) Comb[fp.Element] {
	return newComb(g1Field, powers, blockCount)
}

// NewG1Combs returns a comb of one block for each point.
func NewG1Combs(powers []*SeedPowers[fp.Element]) []Comb[fp.Element] {
	blocks, combs := make(Comb[fp.Element], len(powers)), make([]Comb[fp.Element], len(powers))
	for block := range blocks {
		blocks.setPowers(block, powers[block])
		combs[block] = blocks[block : block+1]
	}
	blocks.computeSums(newCombBatch(g1Field, len(blocks)))
	return combs
}

// NewG2Comb is NewG1Comb for G2.
func NewG2Comb(powers SeedPowers[bls.E2], blockCount int) Comb[bls.E2] {
	return newComb(g2Field, powers, blockCount)
}

func newCombBatch[C Coordinate](field *Field[C], blockCount int) *additionBatch[C] {
	return &additionBatch[C]{field: field, pending: make([]pendingAddition[C], 0, blockCount<<(DigitCount-1))}
}

func newComb[C Coordinate](field *Field[C], powers SeedPowers[C], blockCount int) Comb[C] {
	comb, batch := make(Comb[C], blockCount), newCombBatch(field, blockCount)
	for block := range comb {
		for range min(block, 1) * DigitBits / blockCount {
			for index := range powers {
				batch.add(&powers[index], &powers[index])
			}
			batch.flush()
		}
		comb.setPowers(block, &powers)
	}
	comb.computeSums(batch)
	return comb
}

func (c Comb[C]) setPowers(block int, powers *SeedPowers[C]) {
	for index, power := range powers {
		c[block][1<<index] = power
	}
}

// computeSums fills the entries that select more than one power.
func (c Comb[C]) computeSums(batch *additionBatch[C]) {
	for bit := 2; bit < 1<<DigitCount; bit *= 2 {
		for block := range c {
			for entry := 1; entry < bit; entry++ {
				c[block][bit+entry] = c[block][bit]
				batch.add(&c[block][bit+entry], &c[block][entry])
			}
		}
		batch.flush()
	}
}
