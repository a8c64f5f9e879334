package curve

import (
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// A table of the generator's multiples replaces a multiplication by one addition per digit of the scalar.
const (
	DigitRadix = 16
	DigitCount = 2 * ScalarSize
)

// SplitDigits returns the digits of a big-endian scalar, least significant first. It takes constant time.
func SplitDigits(encoded [ScalarSize]byte) (digits [DigitCount]uint8) {
	for position := range digits {
		digits[position] = encoded[ScalarSize-1-position/2] >> (position % 2 * 4) & (DigitRadix - 1)
	}
	return digits
}

// getGeneratorTable returns digit * 16^position * G at the index 16 * position + digit.
var getGeneratorTable = sync.OnceValue(func() []bls.G1Affine {
	var table []bls.G1Jac
	power := Generator
	for range DigitCount {
		var multiple bls.G1Jac
		for range DigitRadix {
			table = append(table, multiple)
			multiple.AddMixed(&power)
		}
		power = ToAffine(multiple)
	}
	return bls.BatchJacobianToAffineG1(table)
})

func multiplyGenerator(scalar fr.Element) (product bls.G1Jac) {
	table := getGeneratorTable()
	for position, digit := range SplitDigits(scalar.Bytes()) {
		product.AddMixed(&table[DigitRadix*position+int(digit)])
	}
	return product
}
