package curve

import (
	"crypto/sha256"
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"
)

// multiplyByBits is the reference multiplication: binary double-and-add, which is valid on the whole curve.
func multiplyByBits(point bls.G1Affine, scalar *big.Int) bls.G1Affine {
	var product bls.G1Jac
	for bit := scalar.BitLen() - 1; bit >= 0; bit-- {
		product.DoubleAssign()
		if scalar.Bit(bit) == 1 {
			product.AddMixed(&point)
		}
	}
	return ToAffine(product)
}

func addPoints(first, second bls.G1Affine) bls.G1Affine {
	return *new(bls.G1Affine).Add(&first, &second)
}

func drawScalar(t *rapid.T) fr.Element {
	var scalar fr.Element
	scalar.SetInt64(rapid.Int64().Draw(t, "scalar"))
	if rapid.Bool().Draw(t, "isHashed") {
		digest := sha256.Sum256(scalar.Marshal())
		scalar.SetBytes(digest[:])
	}
	return scalar
}

func drawSubgroupPoint(t *rapid.T) bls.G1Affine {
	scalar := drawScalar(t)
	return multiplyByBits(Generator, scalar.BigInt(new(big.Int)))
}

// drawTorsionPoint returns a point whose order is a drawn divisor of h, so small orders such as 3 and 11 are frequent.
func drawTorsionPoint(t *rapid.T) bls.G1Affine {
	point := ToAffine(bls.GeneratePointNotInG1(fp.NewElement(rapid.Uint64().Draw(t, "torsionSeed"))))
	order := rapid.SampledFrom([]uint64{3, 11, 33, 10177, 859267, 52437899, EffectiveCofactor}).Draw(t, "order")
	return multiplyByBits(point, new(big.Int).SetUint64(EffectiveCofactor/order))
}

func TestMultiplicationsMatchReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scalar := drawScalar(t)
		for _, point := range []bls.G1Affine{Generator, drawSubgroupPoint(t)} {
			expected := multiplyByBits(point, scalar.BigInt(new(big.Int)))
			if ToAffine(Multiply(point, scalar)) != expected {
				t.Fatalf("product of %s and %s differs from the reference", &point, &scalar)
			}
		}
	})
}

func TestAdditionChainIsExactOutsideTheSubgroup(t *testing.T) {
	orderThreePoint := bls.G1Affine{Y: fp.NewElement(2)}
	for _, point := range []bls.G1Affine{{}, orderThreePoint, addPoints(Generator, orderThreePoint)} {
		var expected, product bls.G1Jac
		for index := 1; index <= 2048; index++ {
			expected.AddMixed(&point)
			findChain(index, map[int]additionChain{}).multiply(product.FromAffine(&point))
			if !product.Equal(&expected) {
				t.Fatalf("%d * %s is wrong", index, &point)
			}
		}
	}
}

func TestProjectionCommutesWithEvaluation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.IntRange(1, 1000).Draw(t, "index")
		var coefficients []bls.G1Affine
		var expected bls.G1Affine
		power := big.NewInt(1)
		for range rapid.IntRange(1, 4).Draw(t, "threshold") {
			point := drawSubgroupPoint(t)
			coefficients = append(coefficients, addPoints(point, drawTorsionPoint(t)))
			expected = addPoints(expected, multiplyByBits(point, power))
			power.Mul(power, big.NewInt(int64(index)))
		}
		if ToAffine(ProjectToSubgroup(EvaluatePolynomial(coefficients, index))) != expected {
			t.Fatal("torsion changed the projected value")
		}
	})
}

func TestShortScalarSplitsIntoItsTwoHalves(t *testing.T) {
	var lattice ecc.Lattice
	ecc.PrecomputeLattice(fr.Modulus(), endomorphismEigenvalue.BigInt(new(big.Int)), &lattice)
	rapid.Check(t, func(t *rapid.T) {
		encoded := rapid.Make[[ShortScalarSize]byte]().Draw(t, "encoded")
		scalar := ExpandShortScalar(encoded)
		high, low := new(big.Int).DivMod(scalar.BigInt(new(big.Int)), endomorphismEigenvalue.BigInt(new(big.Int)), new(big.Int))
		if low.Cmp(new(big.Int).SetBytes(encoded[:8])) != 0 || high.Cmp(new(big.Int).SetBytes(encoded[8:])) != 0 {
			t.Fatalf("scalar is %x + %x * lambda, expected the halves of %x", low, high, encoded)
		}
		halves := ecc.SplitScalar(scalar.BigInt(new(big.Int)), &lattice)
		if length := max(halves[0].BitLen(), halves[1].BitLen()); length > 64 {
			t.Fatalf("the library's decomposition has %d bits, expected at most 64", length)
		}
	})
}

// FuzzDecodeCurvePoint checks that an accepted encoding is the only one of a point on the curve.
func FuzzDecodeCurvePoint(f *testing.F) {
	for flags := range byte(8) {
		for _, encoded := range [][UncompressedSize]byte{{}, {95: 2}, Generator.RawBytes()} {
			encoded[0] |= flags << 5
			f.Add(encoded[:])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded [UncompressedSize]byte
		copy(encoded[:], data)
		if point, err := DecodeCurvePoint(encoded); err == nil && (point.RawBytes() != encoded || !point.IsOnCurve()) {
			t.Fatalf("%x is accepted", encoded)
		}
	})
}

// BenchmarkEvaluatePolynomial is the mean over the members of the largest committee.
func BenchmarkEvaluatePolynomial(b *testing.B) {
	scalars := make(fr.Vector, 334)
	scalars.MustSetRandom()
	coefficients := bls.BatchScalarMultiplicationG1(&Generator, scalars)
	for index := 0; b.Loop(); index += 617 {
		EvaluatePolynomial(coefficients, 1+index%1000)
	}
}
