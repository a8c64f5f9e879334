package curve

import (
	"math/bits"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// SumG2Multiples returns the sum of scalars[i] * points[i]. It is wrong if a point is outside G2.
func SumG2Multiples(points []bls.G2Affine, scalars []fr.Element) bls.G2Jac {
	expanded, digits := make([]bls.G2Affine, 0, DigitCount*len(points)), make([]uint64, 0, DigitCount*len(points))
	for position, point := range points {
		quotient := scalars[position].Bits()
		for _, power := range ComputeG2SeedPowers(point) {
			var digit uint64
			for word := len(quotient) - 1; word >= 0; word-- {
				quotient[word], digit = bits.Div64(digit, quotient[word], Seed)
			}
			expanded, digits = append(expanded, bls.G2Affine(power)), append(digits, digit)
		}
	}
	return SumShortG2Multiples(expanded, digits)
}

// SumShortG2Multiples returns the sum of scalars[i] * points[i], for any points on G2's curve. It is Pippenger's bucket
// method with signed digits.
func SumShortG2Multiples(points []bls.G2Affine, scalars []uint64) (sum bls.G2Jac) {
	windowBits := max(3, bits.Len(uint(len(points)))-3)
	windowCount, bucketCount := DigitBits/windowBits+1, 1<<(windowBits-1)

	// A batch may add only once to a bucket, so pass k holds the k-th point of every bucket.
	type entry struct {
		bucket, position int32
		isNegated        bool
	}
	var passes [][]entry
	bucketSizes := make([]int32, windowCount*bucketCount)
	for position, scalar := range scalars {
		carry := 0
		for window := range windowCount {
			digit := int(scalar>>(window*windowBits)&(1<<windowBits-1)) + carry
			carry = 0
			if digit > bucketCount {
				digit, carry = 1<<windowBits-digit, 1
			}
			if digit == 0 {
				continue
			}
			bucket := window*bucketCount + digit - 1
			pass := int(bucketSizes[bucket])
			if pass == len(passes) {
				passes = append(passes, nil)
			}
			passes[pass] = append(passes[pass], entry{int32(bucket), int32(position), carry == 1})
			bucketSizes[bucket]++
		}
	}
	buckets := make([]Affine[bls.E2], len(bucketSizes))
	batch := &additionBatch[bls.E2]{field: g2Field, pending: make([]pendingAddition[bls.E2], 0, len(buckets))}
	var source Affine[bls.E2]
	for _, pass := range passes {
		for _, next := range pass {
			source = Affine[bls.E2](points[next.position])
			if next.isNegated {
				source.Y.Neg(&source.Y)
			}
			batch.add(&buckets[next.bucket], &source)
		}
		batch.flush()
	}

	runningSums, windowSums := make([]Affine[bls.E2], windowCount), make([]Affine[bls.E2], windowCount)
	for bucket := bucketCount - 1; bucket >= -1; bucket-- {
		for window := range windowCount {
			batch.add(&windowSums[window], &runningSums[window])
			if bucket >= 0 {
				batch.add(&runningSums[window], &buckets[window*bucketCount+bucket])
			}
		}
		batch.flush()
	}
	for window := windowCount - 1; window >= 0; window-- {
		for range windowBits {
			sum.DoubleAssign()
		}
		sum.AddMixed((*bls.G2Affine)(&windowSums[window]))
	}
	return sum
}
