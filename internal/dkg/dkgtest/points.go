package dkgtest

import (
	"math/big"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

const compressedFlag = 0x80

// ListInvalidEncryptionKeys returns one key of each invalid kind: without the compression flag, off the curve, the
// identity, of order 3, and a subgroup point plus a torsion component.
func ListInvalidEncryptionKeys() [][48]byte {
	var identity, outsideSubgroup bls.G1Affine
	orderThreePoint := newOrderThreePoint()
	outsideSubgroup.Add(&curve.Generator, &orderThreePoint)
	offCurve := [48]byte{0: compressedFlag, 47: 1} // 1^3 + 4 has no square root.
	return [][48]byte{{47: 1}, offCurve, identity.Bytes(), orderThreePoint.Bytes(), outsideSubgroup.Bytes()}
}

// newTorsionPoint maps seed to a point on the curve whose order divides the cofactor.
func newTorsionPoint(seed uint64) bls.G1Affine {
	return curve.ToAffine(bls.GeneratePointNotInG1(fp.NewElement(seed)))
}

func newOrderThreePoint() bls.G1Affine { return bls.G1Affine{Y: fp.NewElement(2)} }

func mustDecodePoint(encoded []byte) bls.G1Affine {
	point, err := curve.DecodeCurvePoint([curve.UncompressedSize]byte(encoded))
	if err != nil {
		panic(err)
	}
	return point
}

func addToEncodedPoint(encoded []byte, addend bls.G1Affine) {
	point := mustDecodePoint(encoded)
	copy(encoded, point.Add(&point, &addend).Marshal())
}

// addFieldModulus rewrites a big-endian coordinate as another representative of the same field element.
func addFieldModulus(coordinate []byte) {
	value := new(big.Int).SetBytes(coordinate)
	value.Add(value, fp.Modulus()).FillBytes(coordinate)
}
