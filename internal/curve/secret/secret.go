// Package secret holds every operation on a secret BLS12-381 scalar, on circl's constant-time arithmetic.
//
// Invariant: a scalar leaves the package only through Bytes. It never reaches math/big or gnark-crypto, nor circl's
// Scalar.SetBytes and Scalar.UnmarshalBinary, whose time depends on the value.
package secret

import (
	"crypto"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/expander"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

const (
	wordSize = 8
	// uniformSize is RFC 9380's L for the scalar field.
	uniformSize = 48
)

// wordRadix is 2^64.
var wordRadix = NewScalar(1 << 32).Multiply(NewScalar(1 << 32))

// Scalar is an integer modulo the group order. The zero value is 0.
type Scalar struct {
	value circl.Scalar
}

// NewScalar returns value as a scalar.
func NewScalar(value uint64) (scalar Scalar) {
	scalar.value.SetUint64(value)
	return scalar
}

// ReduceScalar returns a big-endian integer modulo the group order.
func ReduceScalar(encoded [curve.ScalarSize]byte) Scalar { return reduceWords(encoded[:]) }

// DecodeScalar is ReduceScalar, and also reports whether encoded is below the group order.
func DecodeScalar(encoded [curve.ScalarSize]byte) (scalar Scalar, isCanonical bool) {
	scalar = ReduceScalar(encoded)
	canonical := scalar.Bytes()
	return scalar, subtle.ConstantTimeCompare(canonical[:], encoded[:]) == 1
}

// HashToScalar is RFC 9380's hash_to_field for the scalar field, with expand_message_xmd over SHA-256.
func HashToScalar(domain string, message []byte) Scalar {
	return reduceWords(expander.NewExpanderMD(crypto.SHA256, []byte(domain)).Expand(message, uniformSize))
}

func reduceWords(encoded []byte) (scalar Scalar) {
	for word := range slices.Chunk(encoded, wordSize) {
		scalar = scalar.Multiply(wordRadix).Add(NewScalar(binary.BigEndian.Uint64(word)))
	}
	return scalar
}

// Add returns s + other.
func (s Scalar) Add(other Scalar) Scalar {
	s.value.Add(&s.value, &other.value)
	return s
}

// Multiply returns s * other.
func (s Scalar) Multiply(other Scalar) Scalar {
	s.value.Mul(&s.value, &other.value)
	return s
}

// Bytes returns the canonical big-endian encoding.
func (s Scalar) Bytes() [curve.ScalarSize]byte {
	encoded, _ := s.value.MarshalBinary() // It never fails.
	return [curve.ScalarSize]byte(encoded)
}

// MultiplyToPublic returns s * base for use in variable-time code, so the product must not be a secret. It panics
// unless NewPublicKey accepts base.
func (s Scalar) MultiplyToPublic(base bls.G1Affine) bls.G1Affine {
	point := circl.G1Generator()
	if base != curve.Generator {
		key, err := NewPublicKey(base)
		if err != nil {
			panic(fmt.Sprintf("base %s: %v", &base, err))
		}
		point = &key.converted
	}
	point.ScalarMult(&s.value, point)
	product, err := curve.DecodeCurvePoint([curve.UncompressedSize]byte(point.Bytes()))
	if err != nil {
		panic(fmt.Sprintf("decode a multiple of %s: %v", &base, err))
	}
	return product
}

// ComputeSharedPoint returns the compressed Diffie-Hellman value s * key.
func (s Scalar) ComputeSharedPoint(key *PublicKey) [curve.CompressedSize]byte {
	var product circl.G1
	product.ScalarMult(&s.value, &key.converted)
	return [curve.CompressedSize]byte(product.BytesCompressed())
}

// SignPoint returns the compressed BLS signature s * messagePoint. It panics if messagePoint is outside the subgroup.
func (s Scalar) SignPoint(messagePoint bls.G2Affine) [bls.SizeOfG2AffineCompressed]byte {
	var point circl.G2
	if err := point.SetBytes(messagePoint.Marshal()); err != nil {
		panic(fmt.Sprintf("messagePoint %s is not in G2: %v", &messagePoint, err))
	}
	point.ScalarMult(&s.value, &point)
	return [bls.SizeOfG2AffineCompressed]byte(point.BytesCompressed())
}
