package curve

import (
	"math/big"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// A scalar has digitCount odd, signed digits of digitBits bits, so no term is the identity. The table has 222 KiB; with one
// more bit, building it would take longer than that saves in a ceremony of 150 members.
const (
	digitBits      = 7
	digitCount     = fr.Bits/digitBits + 1
	magnitudeCount = 1 << (digitBits - 1)
)

// getGeneratorTable returns (2*index + 1) * 2^(digitBits*position) * G at magnitudeCount*position + index.
var getGeneratorTable = sync.OnceValue(func() []bls.G1Affine {
	table := make([]bls.G1Jac, 0, digitCount*magnitudeCount)
	power := *new(bls.G1Jac).FromAffine(&Generator)
	for range digitCount {
		multiple, step := power, ToAffine(*new(bls.G1Jac).Double(&power))
		table = append(table, multiple)
		for range magnitudeCount - 1 {
			table = append(table, *multiple.AddMixed(&step))
		}
		power.AddAssign(&multiple)
	}
	return bls.BatchJacobianToAffineG1(table)
})

// digitOffset is the scalar whose digits are all the largest one.
var digitOffset = *new(fr.Element).SetBigInt(new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), digitBits*digitCount), big.NewInt(1)))

// generatorDigits is an integer in whose windows of digitBits bits a value w stands for the digit 2w + 1 - 2^digitBits.
type generatorDigits [fr.Limbs]uint64

func recodeForGenerator(scalar fr.Element) generatorDigits {
	scalar.Add(&scalar, &digitOffset).Halve()
	return scalar.Bits()
}

// getTerm returns the digit at position, times its power of two, times G.
func (d *generatorDigits) getTerm(position int) bls.G1Affine {
	word, shift := position*digitBits/64, position*digitBits%64
	window := d[word] >> shift
	if word+1 < len(d) {
		window |= d[word+1] << (64 - shift)
	}
	multiples, index := getGeneratorTable()[magnitudeCount*position:], int(window%(2*magnitudeCount))-magnitudeCount
	if index >= 0 {
		return multiples[index]
	}
	return *new(bls.G1Affine).Neg(&multiples[-1-index])
}

// multiplyGenerator needs one addition per digit of scalar, and no doubling.
func multiplyGenerator(scalar fr.Element) (product bls.G1Jac) {
	digits := recodeForGenerator(scalar)
	for position := range digitCount {
		term := digits.getTerm(position)
		product.AddMixed(&term)
	}
	return product
}
