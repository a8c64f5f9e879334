package curve

import (
	"cmp"
	cryptorand "crypto/rand"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"weak"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	// CombinationBits is the least entropy of a Combination's weight. Two tests of one combination, and the 64-bit weights
	// of an Evaluator, together err with a probability below 2^-40.
	CombinationBits = 41.1
	// automorphismCount counts the maps (x, y) -> (cubeRootOfUnity^j * x, ±y), which multiply G1 by ±lambda^j.
	automorphismCount = 6
	// maxBucketSize limits a Combination's buckets, in bytes of the form that this processor uses.
	maxBucketSize = 12 << 20
)

// spareBuckets lets a batch reuse those of the previous one, unless a collection has freed them. A sync.Pool would keep one set
// per processor alive, at the peak of a ceremony's memory.
var spareBuckets atomic.Pointer[weak.Pointer[[]Polynomial]]

// takeBuckets returns count zero polynomials with length coefficients.
func takeBuckets(count, length int) []Polynomial {
	buckets := new([]Polynomial)
	if spare := spareBuckets.Swap(nil); spare != nil {
		buckets = cmp.Or(spare.Value(), buckets)
	}
	if len(*buckets) > 0 && (*buckets)[0].length != length {
		*buckets = nil
	}
	for index := range *buckets {
		(*buckets)[index].form = zeroForm
	}
	return append(*buckets, slices.Repeat([]Polynomial{{length: length}}, max(0, count-len(*buckets)))...)
}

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

// Combination is a linear combination of polynomials with secret random weights, by Pippenger's bucket method. The
// coefficients may be any points on G1's curve; the result is exact up to torsion.
//
// A weight has one digit per window. A digit is one of the six automorphisms times a number from 1 to bucketCount, so a
// bucket serves six digits. As a + b*lambda, a digit has |a|, |b| <= bucketCount, and the radix exceeds twice that. Different
// digits therefore give different weights.
//
// The first window uses no automorphism, so its buckets also add up to the plain sum of the polynomials. That takes a few more
// buckets, and saves one addition per coefficient.
type Combination struct {
	windowCount, bucketCount int
	buckets                  []Polynomial
	// images holds the added polynomial times lambda^j at index 2j, and times -lambda^j at 2j+1.
	images []Polynomial
	adder  Adder
	random *rand.Rand
}

// NewCombination chooses the windows that are fastest for polynomialCount polynomials with length coefficients.
func NewCombination(polynomialCount, length int) *Combination {
	c := &Combination{random: newSecretRandom()}
	lowestCost := math.MaxInt
	for windowCount := 16; windowCount >= 4; windowCount-- {
		digitBits := (CombinationBits + math.Log2(automorphismCount)) / float64(windowCount)
		bucketCount := int(math.Ceil(math.Exp2(digitBits) / automorphismCount))
		cost := windowCount * (polynomialCount + bucketCount)
		if cost < lowestCost && (c.windowCount == 0 || windowCount*bucketCount*length*getCoefficientSize() <= maxBucketSize) {
			lowestCost, c.windowCount, c.bucketCount = cost, windowCount, bucketCount
		}
	}
	c.buckets = takeBuckets(c.windowCount*c.bucketCount, length)
	c.images = slices.Repeat([]Polynomial{{length: length}}, automorphismCount)
	return c
}

func (c *Combination) getBucket(window, magnitude int) *Polynomial {
	return &c.buckets[window*c.bucketCount+magnitude-1]
}

func (c *Combination) getRadixBits() int { return bits.Len(uint(2 * c.bucketCount)) }

// Add draws a weight, adds polynomial with that weight, and returns the weight. It does not retain polynomial.
func (c *Combination) Add(polynomial *Polynomial) (weight fr.Element) {
	c.images[0].set(polynomial)
	for index := 1; index < automorphismCount; index++ {
		if image := &c.images[index]; index%2 == 1 {
			image.set(&c.images[index-1])
			image.Negate()
		} else {
			image.set(&c.images[index-2])
			image.applyEndomorphism()
		}
	}
	radix := fr.NewElement(1 << c.getRadixBits())
	for window := range c.windowCount {
		magnitude, automorphism := 1+c.random.IntN(c.bucketCount), 0
		if window > 0 {
			automorphism = c.random.IntN(automorphismCount)
		}
		c.adder.schedule(c.getBucket(window, magnitude), &c.images[automorphism])
		digit := fr.NewElement(uint64(magnitude))
		for range automorphism / 2 {
			digit.Mul(&digit, &endomorphismEigenvalue)
		}
		if automorphism%2 == 1 {
			digit.Neg(&digit)
		}
		weight.Mul(&weight, &radix).Add(&weight, &digit)
	}
	c.adder.flush()
	return weight
}

// ComputeSums returns the combined polynomial, and the exact sum of the polynomials without their weights. It ends the
// use of the Combination.
func (c *Combination) ComputeSums() (weighted []bls.G1Affine, plain *Polynomial) {
	sum, runningSum := NewPolynomial(c.images[0].length), NewPolynomial(c.images[0].length)
	// Each bucket enters its window's sum once per running sum that contains it, which is magnitude times.
	for window := range c.windowCount {
		for range c.getRadixBits() {
			c.adder.Add(sum, sum)
		}
		runningSum.form = zeroForm
		for magnitude := c.bucketCount; magnitude >= 1; magnitude-- {
			c.adder.Add(runningSum, c.getBucket(window, magnitude))
			c.adder.Add(sum, runningSum)
		}
		if window == 0 {
			plain = runningSum.Clone()
		}
	}
	buckets := c.buckets
	c.buckets = nil
	spare := weak.Make(&buckets)
	spareBuckets.Store(&spare)
	return sum.ListPoints(), plain
}
