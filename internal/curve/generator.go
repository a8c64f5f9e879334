package curve

import (
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// A scalar has digitCount signed digits of digitBits bits. The table has 222 KiB; with one more bit, building it would
// take longer than that saves in a ceremony of 150 members.
const (
	digitBits    = 7
	digitCount   = fr.Bits/digitBits + 1
	maxMagnitude = 1 << (digitBits - 1)
)

// getGeneratorTable returns magnitude * 2^(digitBits*position) * G at the index maxMagnitude*position + magnitude - 1.
var getGeneratorTable = sync.OnceValue(func() []bls.G1Affine {
	table := make([]bls.G1Jac, 0, digitCount*maxMagnitude)
	power := Generator
	for range digitCount {
		var multiple bls.G1Jac
		for range maxMagnitude {
			table = append(table, *multiple.AddMixed(&power))
		}
		power = ToAffine(*multiple.DoubleAssign())
	}
	return bls.BatchJacobianToAffineG1(table)
})

// multiplyGenerator needs one addition per digit of scalar, and no doubling.
func multiplyGenerator(scalar fr.Element) (product bls.G1Jac) {
	table, words, carry := getGeneratorTable(), scalar.Bits(), 0
	for position := range digitCount {
		word, shift := position*digitBits/64, position*digitBits%64
		window := words[word] >> shift
		if word+1 < len(words) {
			window |= words[word+1] << (64 - shift)
		}
		digit := int(window%(2*maxMagnitude)) + carry
		carry = 0
		if digit > maxMagnitude {
			digit -= 2 * maxMagnitude
			carry = 1
		}
		switch multiples := table[maxMagnitude*position:]; {
		case digit > 0:
			product.AddMixed(&multiples[digit-1])
		case digit < 0:
			product.AddMixed(new(bls.G1Affine).Neg(&multiples[-digit-1]))
		}
	}
	return product
}
