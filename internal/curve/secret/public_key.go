package secret

import (
	"errors"
	"slices"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// PublicKey is a subgroup point other than the identity, so a secret scalar may multiply it. It is immutable.
type PublicKey struct {
	Point                  bls.G1Affine
	converted, timesLambda circl.G1
}

// hasCommonLayout reports whether copyCoordinates works with the libraries' versions, which an importing module selects.
var hasCommonLayout = copyCoordinates(curve.Generator) == *circl.G1Generator()

// copyCoordinates assumes that a circl point is x, y and z, each in gnark-crypto's Montgomery form.
func copyCoordinates(point bls.G1Affine) (converted circl.G1) {
	one := fp.One()
	copy(getWords(&converted)[:], slices.Concat(point.X[:], point.Y[:], one[:]))
	return converted
}

// convertPoint takes a subgroup point other than the identity. circl's decoder would check the subgroup again, which
// takes it half as long as a multiplication.
func convertPoint(point bls.G1Affine) (converted circl.G1) {
	if hasCommonLayout {
		return copyCoordinates(point)
	}
	_ = converted.SetBytes(point.Marshal()) // It accepts every subgroup point.
	return converted
}

// NewPublicKey checks that point is in the subgroup, and is not the identity.
func NewPublicKey(point bls.G1Affine) (*PublicKey, error) {
	if point.IsInfinity() {
		return nil, errors.New("point is the identity")
	}
	if !point.IsInSubGroup() {
		return nil, errors.New("point is outside the prime-order subgroup")
	}
	return &PublicKey{Point: point, converted: convertPoint(point), timesLambda: convertPoint(curve.MultiplyByLambda(point))}, nil
}

// DecodeUncompressedKey decodes the canonical uncompressed encoding of a public key.
func DecodeUncompressedKey(encoded [curve.UncompressedSize]byte) (*PublicKey, error) {
	point, err := curve.DecodeCurvePoint(encoded)
	if err != nil {
		return nil, err
	}
	return NewPublicKey(point)
}

// DecodeCompressedKey decodes the canonical compressed encoding of a public key.
func DecodeCompressedKey(encoded [curve.CompressedSize]byte) (*PublicKey, error) {
	point, err := curve.DecompressCurvePoint(encoded)
	if err != nil {
		return nil, err
	}
	return NewPublicKey(point)
}
