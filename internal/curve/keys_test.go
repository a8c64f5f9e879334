package curve_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

func TestKeyDecodersAcceptOnlyNonIdentitySubgroupPoints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		torsion := curve.DrawTorsionPoint(t)
		point := curve.AddPoints(curve.DrawSubgroupPoint(t), torsion)
		if decoded, err := curve.DecodeCurvePoint(point.RawBytes()); err != nil || decoded != point {
			t.Fatalf("curve point does not round-trip: %v", err)
		}
		isValidKey := torsion.IsInfinity() && !point.IsInfinity()
		_, uncompressedError := secret.NewPublicKey(point)
		_, compressedError := secret.DecodeCompressedKey(point.Bytes())
		if (uncompressedError == nil) != isValidKey || (compressedError == nil) != isValidKey {
			t.Fatalf("errors are %v and %v, but validity is %t", uncompressedError, compressedError, isValidKey)
		}
	})
}
