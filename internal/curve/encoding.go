// Package curve composes gnark-crypto's BLS12-381 operations into the decoders, multiplications and interpolation of
// the DKG and the beacon.
//
// Invariants: every argument is public, because the operations take variable time; package secret is for the rest.
// A function accepts points outside the prime-order subgroup only if it says so: the endomorphisms give wrong results there.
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

// DecodeG2CurvePoint is DecodeCurvePoint for the curve of G2.
func DecodeG2CurvePoint(encoded [bls.SizeOfG2AffineUncompressed]byte) (bls.G2Affine, error) {
	var point bls.G2Affine
	// The decoder also accepts compressed points, points off the curve, and a second encoding of the identity.
	err := bls.NewDecoder(bytes.NewReader(encoded[:]), bls.NoSubgroupChecks()).Decode(&point)
	if err != nil || point.RawBytes() != encoded || !point.IsOnCurve() {
		return bls.G2Affine{}, fmt.Errorf("%x is not an uncompressed point on the curve of G2", encoded)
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

// DecodePolynomial decodes compressed commitments, constant term first. All must be subgroup points, and the constant
// term must not be the identity.
func DecodePolynomial[P ~[CompressedSize]byte](commitments []P) ([]bls.G1Affine, error) {
	if len(commitments) == 0 {
		return nil, errors.New("commitment count is 0, expected at least 1")
	}
	coefficients := make([]bls.G1Affine, len(commitments))
	for degree, commitment := range commitments {
		var err error
		coefficients[degree], err = DecodeSubgroupPoint(commitment)
		if err != nil {
			return nil, fmt.Errorf("commitments[%d]: %w", degree, err)
		}
	}
	if coefficients[0].IsInfinity() {
		return nil, errors.New("commitments[0], the group key, is the identity")
	}
	return coefficients, nil
}

// ToAffine normalizes point with one field inversion.
func ToAffine(point bls.G1Jac) bls.G1Affine {
	return *new(bls.G1Affine).FromJacobian(&point)
}

// Compress returns the compressed encoding of point.
func Compress(point bls.G1Jac) [CompressedSize]byte {
	return new(bls.G1Affine).FromJacobian(&point).Bytes()
}
