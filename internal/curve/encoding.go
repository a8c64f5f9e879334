// Package curve composes gnark-crypto's BLS12-381 operations into the decoders, multiplications and interpolation of
// the DKG and the beacon.
//
// Invariants: every argument is public, because the operations take variable time; package secret is for the rest.
// Only EvaluatePolynomial and ProjectToSubgroup accept points outside the prime-order subgroup.
// Multiply uses the GLV endomorphism, which gives wrong results there.
package curve

import (
	"bytes"
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// Sizes of the encodings in bytes.
const (
	CompressedSize   = bls.SizeOfG1AffineCompressed
	UncompressedSize = bls.SizeOfG1AffineUncompressed
	ScalarSize       = fr.Bytes
)

var (
	errNotOnCurve = errors.New("point is not on the curve")

	uncompressedIdentity = new(bls.G1Affine).RawBytes()
)

// DecodeCurvePoint decodes the canonical uncompressed encoding of any point on the curve, without a subgroup check.
func DecodeCurvePoint(encoded [UncompressedSize]byte) (bls.G1Affine, error) {
	var point bls.G1Affine
	if encoded == uncompressedIdentity {
		return point, nil
	}
	// The modulus has 381 bits, so this also rejects all three flag bits.
	if point.X.SetBytesCanonical(encoded[:fp.Bytes]) != nil || point.Y.SetBytesCanonical(encoded[fp.Bytes:]) != nil {
		return bls.G1Affine{}, errors.New("coordinate is not below the field modulus")
	}
	// IsOnCurve accepts (0, 0), the in-memory form of the identity, which would be a second encoding of it.
	if point.IsInfinity() || !point.IsOnCurve() {
		return bls.G1Affine{}, errNotOnCurve
	}
	return point, nil
}

// DecompressCurvePoint decodes the canonical compressed encoding of any point on the curve, without a subgroup check.
func DecompressCurvePoint(encoded [CompressedSize]byte) (bls.G1Affine, error) {
	return decompress(encoded, bls.NoSubgroupChecks())
}

// DecodeSubgroupPoint decodes the canonical compressed encoding of a subgroup point, which may be the identity.
func DecodeSubgroupPoint(encoded [CompressedSize]byte) (bls.G1Affine, error) {
	return decompress(encoded)
}

func decompress(encoded [CompressedSize]byte, options ...func(*bls.Decoder)) (bls.G1Affine, error) {
	var point bls.G1Affine
	if err := bls.NewDecoder(bytes.NewReader(encoded[:]), options...).Decode(&point); err != nil {
		return bls.G1Affine{}, fmt.Errorf("%x is not a compressed G1 point: %w", encoded, err)
	}
	return point, nil
}

// ToAffine normalizes point with one field inversion.
func ToAffine(point bls.G1Jac) bls.G1Affine {
	return *new(bls.G1Affine).FromJacobian(&point)
}

// Compress returns the compressed encoding of point.
func Compress(point bls.G1Jac) [CompressedSize]byte {
	return new(bls.G1Affine).FromJacobian(&point).Bytes()
}
