package secret

import (
	"errors"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// PublicKey is a subgroup point other than the identity, so a secret scalar may multiply it. It is immutable.
type PublicKey struct {
	Point     bls.G1Affine
	converted circl.G1
}

// NewPublicKey checks a point on the curve. circl checks the subgroup whenever it imports a point, so callers need not.
func NewPublicKey(point bls.G1Affine) (*PublicKey, error) {
	if point.IsInfinity() {
		return nil, errors.New("point is the identity")
	}
	key := &PublicKey{Point: point}
	if key.converted.SetBytes(point.Marshal()) != nil {
		return nil, errors.New("point is outside the prime-order subgroup")
	}
	return key, nil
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
