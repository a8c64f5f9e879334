package secret

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"sync"
	"unsafe"

	circl "github.com/cloudflare/circl/ecc/bls12381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

type pointWords [unsafe.Sizeof(circl.G1{}) / wordSize]uint64

// getWords returns the memory of a point, which holds no pointer. circl exports neither its fields nor its conditional move.
func getWords(point *circl.G1) *pointWords { return (*pointWords)(unsafe.Pointer(point)) }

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
	target := getWords(&selected)
	for candidate := range multiples {
		mask := -uint64(subtle.ConstantTimeByteEq(uint8(candidate), digit))
		for index, word := range getWords(&multiples[candidate]) {
			target[index] |= word & mask
		}
	}
	return selected
}

// multiplyKey computes low * key + high * (lambda * key) for s = low + high * lambda, which halves the doublings (GLV).
// Each step takes two bits of both halves.
func (s Scalar) multiplyKey(key *PublicKey) (product circl.G1) {
	var multiples [curve.DigitRadix]circl.G1
	multiples[0].SetIdentity()
	for digit := 1; digit < 4; digit++ {
		multiples[digit].Add(&multiples[digit-1], &key.converted)
	}
	for digit := 4; digit < curve.DigitRadix; digit++ {
		multiples[digit].Add(&multiples[digit-4], &key.timesLambda)
	}
	low, high := s.splitByLambda()
	product.SetIdentity()
	for bit := 126; bit >= 0; bit -= 2 {
		word, shift := bit/64, bit%64
		multiple := selectMultiple(&multiples, uint8(low[word]>>shift&3+4*(high[word]>>shift&3)))
		product.Double()
		product.Double()
		product.Add(&product, &multiple)
	}
	return product
}

// splitByLambda is binary long division without a branch. The results are little-endian, and fit 128 bits because the
// group order is lambda^2 + lambda + 1. quotient starts as the low half of s, which it shifts into remainder.
func (s Scalar) splitByLambda() (remainder, quotient [2]uint64) {
	encoded := s.Bytes()
	remainder = [2]uint64{binary.BigEndian.Uint64(encoded[8:]), binary.BigEndian.Uint64(encoded[:])}
	quotient = [2]uint64{binary.BigEndian.Uint64(encoded[24:]), binary.BigEndian.Uint64(encoded[16:])}
	for range 128 {
		shifted := [3]uint64{remainder[0]<<1 | quotient[1]>>63, remainder[1]<<1 | remainder[0]>>63, remainder[1] >> 63}
		low, borrow := bits.Sub64(shifted[0], curve.Lambda%(1<<64), 0)
		high, borrow := bits.Sub64(shifted[1], curve.Lambda>>64, borrow)
		_, borrow = bits.Sub64(shifted[2], 0, borrow)
		mask := -borrow
		remainder = [2]uint64{shifted[0]&mask | low&^mask, shifted[1]&mask | high&^mask}
		quotient = [2]uint64{quotient[0]<<1 | (1 - borrow), quotient[1]<<1 | quotient[0]>>63}
	}
	return remainder, quotient
}
