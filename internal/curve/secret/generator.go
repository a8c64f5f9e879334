package secret

import (
	"crypto/subtle"
	"sync"
	"unsafe"

	circl "github.com/cloudflare/circl/ecc/bls12381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// pointWords is the memory of a point. circl does not export its conditional move, so selectMultiple copies whole
// points in this form. That assumes nothing about their fields except that none is a pointer.
type pointWords [unsafe.Sizeof(circl.G1{}) / wordSize]uint64

// getGeneratorTable returns digit * 16^position * G by position and digit.
var getGeneratorTable = sync.OnceValue(func() *[curve.DigitCount][curve.DigitRadix]circl.G1 {
	table, power := new([curve.DigitCount][curve.DigitRadix]circl.G1), circl.G1Generator()
	for position := range table {
		multiples := &table[position]
		multiples[0].SetIdentity()
		for digit := 1; digit < curve.DigitRadix; digit++ {
			multiples[digit].Add(&multiples[digit-1], power)
		}
		power.Add(&multiples[curve.DigitRadix-1], power)
	}
	return table
})

// multiplyGenerator is circl's fixed-window multiplication with precomputed doublings. Its addition is complete, so a
// zero digit takes as long as any other.
func (s Scalar) multiplyGenerator() (product circl.G1) {
	table := getGeneratorTable()
	product.SetIdentity()
	for position, digit := range curve.SplitDigits(s.Bytes()) {
		multiple := selectMultiple(&table[position], digit)
		product.Add(&product, &multiple)
	}
	return product
}

// selectMultiple returns multiples[digit]. It reads every element, and does not branch on digit.
func selectMultiple(multiples *[curve.DigitRadix]circl.G1, digit uint8) (selected circl.G1) {
	target := (*pointWords)(unsafe.Pointer(&selected))
	for candidate := range multiples {
		mask := -uint64(subtle.ConstantTimeByteEq(uint8(candidate), digit))
		for index, word := range (*pointWords)(unsafe.Pointer(&multiples[candidate])) {
			target[index] |= word & mask
		}
	}
	return selected
}
