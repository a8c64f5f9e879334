package secret

import (
	"fmt"
	"math/big"
	"reflect"
	"testing"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// drawEncoding returns any 32 bytes, or an integer near a small multiple of the group order, of lambda, of lambda^2 or of
// a power of two.
func drawEncoding(t *rapid.T) (encoded [curve.ScalarSize]byte) {
	if rapid.Bool().Draw(t, "isArbitrary") {
		return rapid.Make[[curve.ScalarSize]byte]().Draw(t, "encoded")
	}
	lambda := new(big.Int).Sqrt(fr.Modulus())
	powerOfTwo := new(big.Int).Lsh(big.NewInt(1), rapid.UintRange(0, 254).Draw(t, "exponent"))
	unit := rapid.SampledFrom([]*big.Int{fr.Modulus(), lambda, new(big.Int).Mul(lambda, lambda), powerOfTwo}).Draw(t, "unit")
	value := new(big.Int).Mul(unit, big.NewInt(rapid.Int64Range(0, 2).Draw(t, "multiple")))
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
	if !hasCommonLayout {
		t.Fatal("hasCommonLayout is false, expected true for the versions in go.mod")
	}
	t.Run("copied points", checkPointMultiplications)
	hasCommonLayout = false
	defer func() { hasCommonLayout = true }()
	t.Run("decoded points", checkPointMultiplications)
}

func TestSplitMatchesIntegerDivision(t *testing.T) {
	joinWords := func(words [2]uint64) string { return fmt.Sprintf("%016x%016x", words[1], words[0]) }
	rapid.Check(t, func(t *rapid.T) {
		encoded := drawEncoding(t)
		for _, scalar := range []Scalar{ReduceScalar(encoded), HashToScalar("test", encoded[:])} {
			canonical := scalar.Bytes()
			quotient, remainder := new(big.Int).DivMod(new(big.Int).SetBytes(canonical[:]), new(big.Int).Sqrt(fr.Modulus()), new(big.Int))
			low, high := scalar.splitByLambda()
			if joinWords(low) != fmt.Sprintf("%032x", remainder) || joinWords(high) != fmt.Sprintf("%032x", quotient) {
				t.Fatalf("%x splits into %x and %x, expected %x and %x", canonical, low, high, remainder, quotient)
			}
		}
	})
}

func checkPointMultiplications(t *testing.T) {
	_, _, _, messagePoint := bls.Generators()
	rapid.Check(t, func(t *rapid.T) {
		encoded := drawEncoding(t)
		scalar, integer := ReduceScalar(encoded), new(fr.Element).SetBytes(encoded[:]).BigInt(new(big.Int))
		for _, base := range []bls.G1Affine{curve.Generator, *new(bls.G1Affine).Double(&curve.Generator)} {
			expected := new(bls.G1Affine).ScalarMultiplication(&base, integer)
			key, err := NewPublicKey(base)
			require.NoError(t, err)
			if scalar.MultiplyToPublic(base) != *expected || scalar.ComputeSharedPoint(key) != expected.Bytes() {
				t.Fatalf("%x * %s differs from %s", encoded, &base, expected)
			}
		}
		if expected := new(bls.G2Affine).ScalarMultiplication(&messagePoint, integer); scalar.SignPoint(messagePoint) != expected.Bytes() {
			t.Fatalf("signature under %x differs from %s", encoded, expected)
		}
	})
}

func countWords(t *testing.T, valueType reflect.Type) (wordCount int) {
	switch valueType.Kind() {
	case reflect.Uint64:
		return 1
	case reflect.Array:
		return valueType.Len() * countWords(t, valueType.Elem())
	case reflect.Struct:
		for index := range valueType.NumField() {
			wordCount += countWords(t, valueType.Field(index).Type)
		}
	default:
		t.Errorf("a point contains a %s, expected only words", valueType)
	}
	return wordCount
}

func TestPointConsistsOfWords(t *testing.T) {
	if wordCount := countWords(t, reflect.TypeFor[circl.G1]()); wordCount != len(pointWords{}) {
		t.Errorf("a point has %d words, expected %d", wordCount, len(pointWords{}))
	}
}
