package curve

import (
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestFinalExponentiationMatchesGnark(t *testing.T) {
	var value bls.GT
	value.SetOne()
	for range 20 {
		if actual, expected := computeFinalExponentiation(value), bls.FinalExponentiation(&value); actual != expected {
			t.Fatalf("result for %s is %s, expected %s", &value, &actual, &expected)
		}
		_, err := value.SetRandom()
		require.NoError(t, err)
	}
}

func BenchmarkFinalExponentiation(b *testing.B) {
	var value bls.GT
	_, err := value.SetRandom()
	require.NoError(b, err)
	b.Run("uncompressed", func(b *testing.B) {
		for b.Loop() {
			computeFinalExponentiation(value)
		}
	})
	b.Run("gnark", func(b *testing.B) {
		for b.Loop() {
			bls.FinalExponentiation(&value)
		}
	})
}
