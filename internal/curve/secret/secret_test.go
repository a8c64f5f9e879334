package secret

import (
	"math/big"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// drawEncoding returns any 32 bytes, or an integer near 0, the group order or twice the group order.
func drawEncoding(t *rapid.T) (encoded [curve.ScalarSize]byte) {
	if rapid.Bool().Draw(t, "isArbitrary") {
		return rapid.Make[[curve.ScalarSize]byte]().Draw(t, "encoded")
	}
	value := new(big.Int).Mul(fr.Modulus(), big.NewInt(rapid.Int64Range(0, 2).Draw(t, "multiple")))
	value.Add(value, big.NewInt(rapid.Int64Range(-1, 1).Draw(t, "offset"))).FillBytes(encoded[:])
	return encoded
}

func TestFieldOperationsMatchGnark(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		encoded := drawEncoding(t)
		var expected fr.Element
		scalar, isCanonical := DecodeScalar(encoded)
		if err := expected.SetBytesCanonical(encoded[:]); isCanonical != (err == nil) {
			t.Fatalf("isCanonical is %t, but gnark-crypto returns %v", isCanonical, err)
		}
		expectedHashes, err := fr.Hash(encoded[:], []byte("test"), 1)
		require.NoError(t, err)
		expected.SetBytes(encoded[:]).Mul(&expected, &expectedHashes[0]).Add(&expected, &expectedHashes[0])
		hash := HashToScalar("test", encoded[:])
		if actual := scalar.Multiply(hash).Add(hash).Bytes(); actual != expected.Bytes() {
			t.Fatalf("result is %x, expected %x", actual, expected.Bytes())
		}
	})
}

func TestPointMultiplicationsMatchGnark(t *testing.T) {
	_, _, _, messagePoint := bls.Generators()
	rapid.Check(t, func(t *rapid.T) {
		encoded := drawEncoding(t)
		scalar, integer := ReduceScalar(encoded), new(fr.Element).SetBytes(encoded[:]).BigInt(new(big.Int))
		for _, base := range []bls.G1Affine{curve.Generator, *new(bls.G1Affine).Double(&curve.Generator)} {
			expected := new(bls.G1Affine).ScalarMultiplication(&base, integer)
			key, err := NewPublicKey(base)
			require.NoError(t, err)
			sharedPoints := scalar.ComputeSharedPoints(key, nil, key)
			if scalar.MultiplyToPublic(base) != *expected || !slices.Equal(sharedPoints, [][48]byte{expected.Bytes(), {}, expected.Bytes()}) {
				t.Fatalf("%x * %s differs from %s", encoded, &base, expected)
			}
		}
		expected := new(bls.G2Affine).ScalarMultiplication(&messagePoint, integer)
		for _, count := range []int{1, minSharedScalarCount} {
			if signatures := SignPoint(messagePoint, append(make([]Scalar, count-1), scalar)...); signatures[count-1] != *expected {
				t.Fatalf("signature %d under %x differs from %s", count, encoded, expected)
			}
		}
	})
}

func TestDigitsRepresentTheScalar(t *testing.T) {
	digit := rapid.OneOf(rapid.Uint64Range(0, curve.Seed-1), rapid.SampledFrom([]uint64{0, 1, 1<<63 - 1, 1 << 63, curve.Seed - 1}))
	rapid.Check(t, func(t *rapid.T) {
		var scalar Scalar
		var expected [curve.DigitCount]uint64
		for position := curve.DigitCount - 1; position >= 0; position-- {
			expected[position] = digit.Draw(t, "digit")
			if position == curve.DigitCount-1 {
				expected[position] = min(expected[position], curve.Seed-2) // Stay below the group order.
			}
			scalar = scalar.Multiply(NewScalar(curve.Seed)).Add(NewScalar(expected[position]))
		}
		if actual := scalar.splitIntoDigits(); actual != expected {
			t.Fatalf("digits are %x, expected %x", actual, expected)
		}
	})
}

func BenchmarkMultiplication(b *testing.B) {
	scalar := HashToScalar("benchmark", nil)
	point := scalar.MultiplyToPublic(curve.Generator)
	key, err := NewPublicKey(point)
	require.NoError(b, err)
	for name, operation := range map[string]func(){
		"generator":      func() { scalar.MultiplyToPublic(curve.Generator) },
		"key_check":      func() { _, err = NewPublicKey(point) },
		"diffie_hellman": func() { scalar.ComputeSharedPoints(key) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
