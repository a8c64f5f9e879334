package secret

import (
	"errors"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// PublicKey is a subgroup point other than the identity, so a secret scalar may multiply it. It is immutable.
type PublicKey struct {
	Point  bls.G1Affine
	powers curve.SeedPowers[fp.Element]
}

// NewPublicKey checks a point on the curve.
func NewPublicKey(point bls.G1Affine) (*PublicKey, error) {
	if point.IsInfinity() {
		return nil, errors.New("point is the identity")
	}
	powers, isInSubgroup := curve.ComputeG1SeedPowers(point)
	if !isInSubgroup {
		return nil, errors.New("point is outside the prime-order subgroup")
	}
	return &PublicKey{Point: point, powers: powers}, nil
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
