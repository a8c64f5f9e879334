package curve

import (
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	digitRadix = 16
	digitCount = 2 * ScalarSize
)

// getGeneratorTable returns digit * 16^position * G at the index 16 * position + digit.
var getGeneratorTable = sync.OnceValue(func() []bls.G1Affine {
	var table []bls.G1Jac
	power := Generator
	for range digitCount {
		var multiple bls.G1Jac
		for range digitRadix {
			table = append(table, multiple)
			multiple.AddMixed(&power)
		}
		power = ToAffine(multiple)
	}
	return bls.BatchJacobianToAffineG1(table)
})

// multiplyGenerator needs one addition per hexadecimal digit of scalar, and no doubling.
func multiplyGenerator(scalar fr.Element) (product bls.G1Jac) {
	table := getGeneratorTable()
	words := scalar.Bits()
	for position := range digitCount {
		digit := (words[position/16] >> (position % 16 * 4)) % digitRadix
		product.AddMixed(&table[digitRadix*position+int(digit)])
	}
	return product
}
