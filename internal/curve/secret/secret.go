// Package secret holds every operation on a secret BLS12-381 scalar, on the constant-time arithmetic of package montgomery.
//
// Invariant: a scalar leaves the package only through Bytes. Neither it nor an intermediate point reaches math/big or
// gnark-crypto's arithmetic, or decides a branch or a memory address. Tables of multiples are public.
package secret

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/field/hash"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/montgomery"
)

// uniformSize is RFC 9380's L for the scalar field.
const uniformSize = 48

var groupOrder = montgomery.NewModulus(fr.Modulus())

// Scalar is an integer modulo the group order. The zero value is 0.
type Scalar struct {
	value montgomery.Element
}

// NewScalar returns value as a scalar.
func NewScalar(value uint64) Scalar {
	return Scalar{groupOrder.Reduce(binary.BigEndian.AppendUint64(nil, value))}
}

// ReduceScalar returns a big-endian integer modulo the group order.
func ReduceScalar(encoded [curve.ScalarSize]byte) Scalar {
	return Scalar{groupOrder.Reduce(encoded[:])}
}

// DecodeScalar is ReduceScalar, and also reports whether encoded is below the group order.
func DecodeScalar(encoded [curve.ScalarSize]byte) (scalar Scalar, isCanonical bool) {
	scalar = ReduceScalar(encoded)
	canonical := scalar.Bytes()
	return scalar, subtle.ConstantTimeCompare(canonical[:], encoded[:]) == 1
}

// HashToScalar is RFC 9380's hash_to_field for the scalar field, with expand_message_xmd over SHA-256.
func HashToScalar(domain string, message []byte) Scalar {
	uniform, err := hash.ExpandMsgXmd(message, []byte(domain), uniformSize) // It only hashes and XORs.
	if err != nil {
		panic(fmt.Sprintf("expand a message with domain %q: %v", domain, err))
	}
	return Scalar{groupOrder.Reduce(uniform)}
}

// Add returns s + other.
func (s Scalar) Add(other Scalar) Scalar {
	groupOrder.Add(&s.value, &s.value, &other.value)
	return s
}

// Multiply returns s * other.
func (s Scalar) Multiply(other Scalar) Scalar {
	groupOrder.Multiply(&s.value, &s.value, &other.value)
	return s
}

// Bytes returns the canonical big-endian encoding.
func (s Scalar) Bytes() [curve.ScalarSize]byte {
	encoded := groupOrder.Encode(&s.value)
	return [curve.ScalarSize]byte(encoded[montgomery.Size-curve.ScalarSize:])
}

// EvaluatePolynomial returns the sum of index^k * coefficients[k].
func EvaluatePolynomial(coefficients []Scalar, index int) (result Scalar) {
	point := NewScalar(uint64(index))
	for degree := len(coefficients) - 1; degree >= 0; degree-- {
		groupOrder.Multiply(&result.value, &result.value, &point.value)
		groupOrder.Add(&result.value, &result.value, &coefficients[degree].value)
	}
	return result
}

// splitIntoDigits returns s in the radix curve.Seed, lowest digit first. It divides bit by bit, because the time of a
// division instruction depends on its operands.
func (s Scalar) splitIntoDigits() (digits [curve.DigitCount]uint64) {
	quotient := groupOrder.ConvertToInteger(&s.value)
	for position := range digits {
		var remainder uint64
		// The quotient is below Seed^(DigitCount - position).
		for word := curve.DigitCount - 1 - position; word >= 0; word-- {
			for range 64 {
				overflow := remainder >> 63
				remainder = remainder<<1 | quotient[word]>>63
				_, borrow := bits.Sub64(remainder, curve.Seed, 0)
				quotientBit := overflow | (borrow ^ 1)
				remainder -= curve.Seed & -quotientBit
				quotient[word] = quotient[word]<<1 | quotientBit
			}
		}
		digits[position] = remainder
	}
	return digits
}
