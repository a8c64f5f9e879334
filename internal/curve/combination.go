package curve

import (
	cryptorand "crypto/rand"
	"math"
	"math/bits"
	"math/rand/v2"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	// CombinationBits is the least entropy of a Combination's weight. Two tests of one combination, and the 64-bit weights
	// of an Evaluator, together err with a probability below 2^-40.
	CombinationBits = 41.1
	// automorphismCount counts the maps (x, y) -> (cubeRootOfUnity^j * x, ±y), which multiply G1 by ±lambda^j.
	automorphismCount = 6
	// maxBucketPointCount limits a Combination to 12 MiB.
	maxBucketPointCount = 1 << 17
)

// newSecretRandom returns a cryptographically strong generator with a fresh seed.
func newSecretRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// DrawWeights returns count secret, uniformly random 64-bit weights. Draw them after the checked values are fixed, and
// use them for no later value: multiplying by them takes variable time.
func DrawWeights(count int) []uint64 {
	random, weights := newSecretRandom(), make([]uint64, count)
	for position := range weights {
		weights[position] = random.Uint64()
	}
	return weights
}

// Sum adds polynomials whose coefficients are any points on G1's curve.
type Sum struct {
	// Coefficients is the sum so far, constant term first.
	Coefficients []bls.G1Affine
	batch        additionBatch[fp.Element]
}

// NewSum returns the zero polynomial with length coefficients.
func NewSum(length int) *Sum {
	return &Sum{Coefficients: make([]bls.G1Affine, length), batch: additionBatch[fp.Element]{field: g1Field}}
}

// Add adds a polynomial of the sum's length.
func (s *Sum) Add(polynomial []bls.G1Affine) { addPolynomial(&s.batch, s.Coefficients, polynomial) }

func addPolynomial(batch *additionBatch[fp.Element], target, source []bls.G1Affine) {
	for degree := range target {
		batch.add((*Affine[fp.Element])(&target[degree]), (*Affine[fp.Element])(&source[degree]))
	}
	batch.flush()
}

// Combination is a linear combination of polynomials with secret random weights, by Pippenger's bucket method. The
// coefficients may be any points on G1's curve; the result is exact up to torsion.
//
// A weight has one digit per window. A digit is one of the six automorphisms times a number from 1 to bucketCount, so a
// bucket serves six digits. As a + b*lambda, a digit has |a|, |b| <= bucketCount, and the radix exceeds twice that. Different
// digits therefore give different weights.
type Combination struct {
	windowCount, bucketCount int
	buckets                  []bls.G1Affine
	// images holds a polynomial times 1, lambda and lambda^2.
	images [3][]bls.G1Affine
	source Affine[fp.Element]
	batch  additionBatch[fp.Element]
	random *rand.Rand
}

// NewCombination chooses the windows that are fastest for polynomialCount polynomials with length coefficients.
func NewCombination(polynomialCount, length int) *Combination {
	c := &Combination{batch: additionBatch[fp.Element]{field: g1Field}, random: newSecretRandom()}
	lowestCost := math.MaxInt
	for windowCount := 16; windowCount >= 4; windowCount-- {
		bucketCount := int(math.Ceil(math.Exp2(CombinationBits/float64(windowCount)) / automorphismCount))
		cost := windowCount * (polynomialCount + bucketCount)
		if cost < lowestCost && (c.windowCount == 0 || windowCount*bucketCount*length <= maxBucketPointCount) {
			lowestCost, c.windowCount, c.bucketCount = cost, windowCount, bucketCount
		}
	}
	c.buckets = make([]bls.G1Affine, c.windowCount*c.bucketCount*length)
	for power := range c.images {
		c.images[power] = make([]bls.G1Affine, length)
	}
	return c
}

func (c *Combination) getBucket(window, magnitude int) []bls.G1Affine {
	length := len(c.images[0])
	return c.buckets[(window*c.bucketCount+magnitude-1)*length:][:length]
}

func (c *Combination) getRadixBits() int { return bits.Len(uint(2 * c.bucketCount)) }

// Add draws a weight, adds polynomial with that weight, and returns the weight. It does not retain polynomial.
func (c *Combination) Add(polynomial []bls.G1Affine) (weight fr.Element) {
	for degree, point := range polynomial {
		first, second := &c.images[1][degree], &c.images[2][degree]
		c.images[0][degree], first.Y, second.Y = point, point.Y, point.Y
		first.X.Mul(&point.X, &cubeRootOfUnity)
		second.X.Neg(&point.X)
		fpSubtract(&second.X, &second.X, &first.X)
	}
	radix := fr.NewElement(1 << c.getRadixBits())
	for window := range c.windowCount {
		magnitude, power, isNegated := 1+c.random.IntN(c.bucketCount), c.random.IntN(len(c.images)), c.random.IntN(2) == 1
		bucket := c.getBucket(window, magnitude)
		for degree := range bucket {
			c.source = Affine[fp.Element](c.images[power][degree])
			if isNegated {
				c.source.Y.Neg(&c.source.Y)
			}
			c.batch.add((*Affine[fp.Element])(&bucket[degree]), &c.source)
		}
		digit := fr.NewElement(uint64(magnitude))
		for range power {
			digit.Mul(&digit, &endomorphismEigenvalue)
		}
		if isNegated {
			digit.Neg(&digit)
		}
		weight.Mul(&weight, &radix).Add(&weight, &digit)
	}
	c.batch.flush()
	return weight
}

// ComputeSum returns the combined polynomial.
func (c *Combination) ComputeSum() []bls.G1Affine {
	sum, runningSum := make([]bls.G1Affine, len(c.images[0])), make([]bls.G1Affine, len(c.images[0]))
	for window := range c.windowCount {
		for range c.getRadixBits() {
			addPolynomial(&c.batch, sum, sum)
		}
		clear(runningSum)
		for magnitude := c.bucketCount; magnitude >= 1; magnitude-- {
			addPolynomial(&c.batch, runningSum, c.getBucket(window, magnitude))
			addPolynomial(&c.batch, sum, runningSum)
		}
	}
	return sum
}
