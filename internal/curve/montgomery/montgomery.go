// Package montgomery implements constant-time arithmetic modulo a prime of up to 382 bits: both fields of BLS12-381.
// gnark-crypto's additions, and its portable multiplication, branch on their operands.
//
// Invariant: no branch and no memory address depends on an Element. The Go code uses only math/bits' Add64, Sub64 and
// Mul64, which are documented as constant-time, and masks. A result may alias an operand.
package montgomery

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

// Size is the size of an Element in bytes.
const Size = 48

// Element holds little-endian words. Unless a function says otherwise, it is value * 2^384, reduced by the modulus.
// gnark-crypto's fp.Element has the same representation.
type Element = [Size / 8]uint64

// Modulus is an odd prime. The assembly depends on the offsets of the first two fields.
type Modulus struct {
	words Element
	// negatedInverse is -1/modulus mod 2^64.
	negatedInverse uint64
	radixSquared   Element
	// inverseExponent is modulus - 2, big-endian.
	inverseExponent []byte
}

// NewModulus precomputes the constants of prime.
func NewModulus(prime *big.Int) *Modulus {
	wordRadix := new(big.Int).Lsh(big.NewInt(1), 64)
	radixSquared := new(big.Int).Lsh(big.NewInt(1), 2*8*Size)
	return &Modulus{
		words:           loadWords(prime.Bytes()),
		negatedInverse:  -new(big.Int).ModInverse(prime, wordRadix).Uint64(),
		radixSquared:    loadWords(radixSquared.Mod(radixSquared, prime).Bytes()),
		inverseExponent: new(big.Int).Sub(prime, big.NewInt(2)).Bytes(),
	}
}

func loadWords(bigEndian []byte) (words Element) {
	var padded [Size]byte
	copy(padded[Size-len(bigEndian):], bigEndian)
	for index := range words {
		words[index] = binary.BigEndian.Uint64(padded[Size-8*(index+1):])
	}
	return words
}

// Reduce returns the element of a big-endian integer of at most Size bytes.
func (m *Modulus) Reduce(bigEndian []byte) Element {
	element := loadWords(bigEndian)
	m.Multiply(&element, &m.radixSquared, &element)
	return element
}

// ConvertToInteger returns the little-endian words of the value that element represents.
func (m *Modulus) ConvertToInteger(element *Element) (integer Element) {
	m.Multiply(&integer, element, &Element{1})
	return integer
}

// Encode returns the big-endian value that element represents.
func (m *Modulus) Encode(element *Element) (encoded [Size]byte) {
	for index, word := range m.ConvertToInteger(element) {
		binary.BigEndian.PutUint64(encoded[Size-8*(index+1):], word)
	}
	return encoded
}

// Add sets sum to x + y.
func (m *Modulus) Add(sum, x, y *Element) {
	s0, carry := bits.Add64(x[0], y[0], 0)
	s1, carry := bits.Add64(x[1], y[1], carry)
	s2, carry := bits.Add64(x[2], y[2], carry)
	s3, carry := bits.Add64(x[3], y[3], carry)
	s4, carry := bits.Add64(x[4], y[4], carry)
	s5, _ := bits.Add64(x[5], y[5], carry)
	sum[0], sum[1], sum[2], sum[3], sum[4], sum[5] = s0, s1, s2, s3, s4, s5
	m.Subtract(sum, sum, &m.words)
}

// Subtract sets difference to x - y. It also reduces an x below twice the modulus, if y is the modulus.
func (m *Modulus) Subtract(difference, x, y *Element) {
	d0, borrow := bits.Sub64(x[0], y[0], 0)
	d1, borrow := bits.Sub64(x[1], y[1], borrow)
	d2, borrow := bits.Sub64(x[2], y[2], borrow)
	d3, borrow := bits.Sub64(x[3], y[3], borrow)
	d4, borrow := bits.Sub64(x[4], y[4], borrow)
	d5, borrow := bits.Sub64(x[5], y[5], borrow)
	mask := -borrow
	m0, m1, m2, m3, m4, m5 := m.words[0]&mask, m.words[1]&mask, m.words[2]&mask, m.words[3]&mask, m.words[4]&mask, m.words[5]&mask
	d0, carry := bits.Add64(d0, m0, 0)
	d1, carry = bits.Add64(d1, m1, carry)
	d2, carry = bits.Add64(d2, m2, carry)
	d3, carry = bits.Add64(d3, m3, carry)
	d4, carry = bits.Add64(d4, m4, carry)
	d5, _ = bits.Add64(d5, m5, carry)
	difference[0], difference[1], difference[2], difference[3], difference[4], difference[5] = d0, d1, d2, d3, d4, d5
}

// Multiply sets product to x * y. y need not be reduced.
func (m *Modulus) Multiply(product, x, y *Element) {
	if hasAssembly {
		multiplyAssembly(product, x, y, m)
		return
	}
	multiplyPortable(product, x, y, m)
}

// multiplyPortable interleaves multiplication and reduction. The accumulator stays below twice the modulus.
func multiplyPortable(product, x, y *Element, m *Modulus) {
	var accumulator Element
	for _, word := range y {
		top := accumulateProduct(&accumulator, x, word)
		top += accumulateProduct(&accumulator, &m.words, accumulator[0]*m.negatedInverse)
		accumulator[0], accumulator[1], accumulator[2] = accumulator[1], accumulator[2], accumulator[3]
		accumulator[3], accumulator[4], accumulator[5] = accumulator[4], accumulator[5], top
	}
	m.Subtract(product, &accumulator, &m.words)
}

// accumulateProduct adds x * word to sum, and returns the word that overflows.
func accumulateProduct(sum, x *Element, word uint64) uint64 {
	high0, low0 := bits.Mul64(x[0], word)
	high1, low1 := bits.Mul64(x[1], word)
	high2, low2 := bits.Mul64(x[2], word)
	high3, low3 := bits.Mul64(x[3], word)
	high4, low4 := bits.Mul64(x[4], word)
	top, low5 := bits.Mul64(x[5], word)
	low1, carry := bits.Add64(low1, high0, 0)
	low2, carry = bits.Add64(low2, high1, carry)
	low3, carry = bits.Add64(low3, high2, carry)
	low4, carry = bits.Add64(low4, high3, carry)
	low5, carry = bits.Add64(low5, high4, carry)
	top, _ = bits.Add64(top, 0, carry)
	sum[0], carry = bits.Add64(sum[0], low0, 0)
	sum[1], carry = bits.Add64(sum[1], low1, carry)
	sum[2], carry = bits.Add64(sum[2], low2, carry)
	sum[3], carry = bits.Add64(sum[3], low3, carry)
	sum[4], carry = bits.Add64(sum[4], low4, carry)
	sum[5], carry = bits.Add64(sum[5], low5, carry)
	top, _ = bits.Add64(top, 0, carry)
	return top
}

// Invert sets inverse to 1/x, or to 0 if x is 0, by Fermat's little theorem. The exponent is public.
func (m *Modulus) Invert(inverse, x *Element) {
	powers := [16]Element{m.Reduce([]byte{1})}
	for exponent := 1; exponent < len(powers); exponent++ {
		m.Multiply(&powers[exponent], &powers[exponent-1], x)
	}
	*inverse = powers[0]
	for _, digits := range m.inverseExponent {
		for _, digit := range [2]byte{digits >> 4, digits & 15} {
			for range 4 {
				m.Multiply(inverse, inverse, inverse)
			}
			m.Multiply(inverse, inverse, &powers[digit])
		}
	}
}

// Select sets target to source if mask is all ones, and leaves it if mask is 0.
func Select(target, source *Element, mask uint64) {
	target[0] ^= (target[0] ^ source[0]) & mask
	target[1] ^= (target[1] ^ source[1]) & mask
	target[2] ^= (target[2] ^ source[2]) & mask
	target[3] ^= (target[3] ^ source[3]) & mask
	target[4] ^= (target[4] ^ source[4]) & mask
	target[5] ^= (target[5] ^ source[5]) & mask
}

// MaskIfZero returns all ones if word is 0, and otherwise 0.
func MaskIfZero(word uint64) uint64 {
	_, borrow := bits.Sub64(word, 1, 0)
	return -borrow
}

// MaskIfLess returns all ones if the integer x is less than the integer y, and otherwise 0.
func MaskIfLess(x, y *Element) uint64 {
	var borrow uint64
	for index := range x {
		_, borrow = bits.Sub64(x[index], y[index], borrow)
	}
	return -borrow
}
