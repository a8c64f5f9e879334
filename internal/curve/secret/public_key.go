package secret

import (
	"errors"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// PublicKey is a subgroup point other than the identity, so a secret scalar may multiply it. It is immutable.
type PublicKey struct {
	Point  bls.G1Affine
	powers *curve.SeedPowers[fp.Element]
}

// NewPublicKeys checks points on the curve. The key of the identity, and of a point outside the subgroup, is nil.
func NewPublicKeys(points []bls.G1Affine) []*PublicKey {
	// The identity would take all points off the fast path.
	checked := slices.DeleteFunc(slices.Clone(points), func(point bls.G1Affine) bool { return point.IsInfinity() })
	keys, powers := make([]*PublicKey, len(points)), curve.ComputeG1SeedPowers(checked...)
	for position, point := range points {
		if point.IsInfinity() {
			continue
		}
		if powers[0] != nil {
			keys[position] = &PublicKey{Point: point, powers: powers[0]}
		}
		powers = powers[1:]
	}
	return keys
}

// NewPublicKey checks one point on the curve.
func NewPublicKey(point bls.G1Affine) (*PublicKey, error) {
	if point.IsInfinity() {
		return nil, errors.New("point is the identity")
	}
	if key := NewPublicKeys([]bls.G1Affine{point})[0]; key != nil {
		return key, nil
	}
	return nil, errors.New("point is outside the prime-order subgroup")
}

// DecodeCompressedKey decodes the canonical compressed encoding of a public key.
func DecodeCompressedKey(encoded [curve.CompressedSize]byte) (*PublicKey, error) {
	point, err := curve.DecompressCurvePoint(encoded)
	if err != nil {
		return nil, err
	}
	return NewPublicKey(point)
}
