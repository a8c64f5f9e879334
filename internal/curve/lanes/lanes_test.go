package lanes

import (
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"pgregory.net/rapid"
)

func requireSupport(t testing.TB) {
	if !IsSupported {
		t.Skip("needs AVX-512 IFMA, or AVX2 and FMA")
	}
}

// drawVector favours the limbs that propagate carries, the neighbours of 0, p and 2p, and the value with the largest limbs.
func drawVector(t *rapid.T) (v Vector, elements [Count]fp.Element) {
	doubleModulus := new(big.Int).Lsh(fp.Modulus(), 1)
	radix := new(fp.Element).SetBigInt(new(big.Int).Lsh(big.NewInt(1), uint(radixBits)))
	limbMask := int64(1)<<limbBits - 1
	limb := rapid.OneOf(rapid.SampledFrom([]int64{0, 1, limbMask}), rapid.Int64Range(0, limbMask))
	for lane := range Count {
		integer := new(big.Int)
		for range limbCount {
			integer.Lsh(integer, uint(limbBits)).Add(integer, big.NewInt(limb.Draw(t, "limb")))
		}
		switch multiple := rapid.Int64Range(0, 7).Draw(t, "multiple"); multiple {
		case 0, 1:
			integer.Mul(fp.Modulus(), big.NewInt(multiple)).Add(integer, big.NewInt(rapid.Int64Range(-1, 1).Draw(t, "offset")))
		case 2:
			topShift := uint(radixBits - limbBits)
			integer.Rsh(doubleModulus, topShift).Lsh(integer, topShift).Sub(integer, big.NewInt(1))
		}
		for index, value := range splitInteger(integer.Mod(integer, doubleModulus)) {
			v[index][lane] = value
		}
		elements[lane].SetBigInt(integer).Div(&elements[lane], radix)
	}
	return v, elements
}

func TestAssemblyMatchesGnark(t *testing.T) {
	requireSupport(t)
	rapid.Check(t, func(t *rapid.T) {
		x, expected := drawVector(t)
		for range 20 {
			y, operands := drawVector(t)
			operation, reference := Subtract, (*fp.Element).Sub
			if rapid.Bool().Draw(t, "multiplies") {
				operation, reference = Multiply, (*fp.Element).Mul
			}
			operation(&x, &x, &y)
			for lane := range expected {
				reference(&expected[lane], &expected[lane], &operands[lane])
			}
			var integers [Count]*[fp.Bytes]byte
			for lane := range integers {
				encoded := expected[lane].Bytes()
				integers[lane] = &encoded
			}
			var decoded, difference Vector
			difference.SetElements(expected[:])
			Subtract(&difference, &difference, &x)
			if x.GetElements() != expected || !decoded.Decode(&integers) || decoded.GetElements() != expected {
				t.Fatalf("lanes are %v, expected %v", x.GetElements(), expected)
			}
			if !difference.IsZero() || x.IsZero() != (expected == [Count]fp.Element{}) {
				t.Fatalf("IsZero is wrong for %x or %x", difference, x)
			}
		}
	})
}

func BenchmarkVector(b *testing.B) {
	requireSupport(b)
	x := toElementFactor
	for name, operation := range map[string]func(_, _, _ *Vector){"multiply": Multiply, "subtract": Subtract} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation(&x, &x, &fromElementFactor)
			}
		})
	}
}
