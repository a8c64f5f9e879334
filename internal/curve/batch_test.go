package curve

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/curve/lanes"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// drawPolynomials draws from few points, so that sums meet doublings, inverses and the identity.
func drawPolynomials(t *rapid.T, length int) [][]bls.G1Affine {
	point, torsion := drawSubgroupPoint(t), drawTorsionPoint(t)
	points := []bls.G1Affine{{}, {Y: fp.NewElement(2)}, Generator, point, *new(bls.G1Affine).Neg(&point), torsion, addPoints(point, torsion)}
	return rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(points), length, length), 1, 30).Draw(t, "polynomials")
}

func projectPoint(point bls.G1Affine) bls.G1Affine {
	return ToAffine(ProjectToSubgroup(*new(bls.G1Jac).FromAffine(&point)))
}

func runInBothForms[T interface{ Run(string, func(T)) bool }](t T, run func(T)) {
	defer func() { usesLanes = lanes.IsSupported }()
	for _, usesLanes = range slices.Compact([]bool{false, lanes.IsSupported}) {
		t.Run(fmt.Sprint("lanes=", usesLanes), run)
	}
}

func encodePoints(points []bls.G1Affine) (encoded []byte) {
	for _, point := range points {
		encoded = append(encoded, point.Marshal()...)
	}
	return encoded
}

func generatePoints(count int) []bls.G1Affine {
	scalars := make(fr.Vector, count)
	scalars.MustSetRandom()
	return bls.BatchScalarMultiplicationG1(&Generator, scalars)
}

func TestSumAndCombinationMatchReference(t *testing.T) {
	const maxLength, maxCount = 11, 30
	distinctPoints := generatePoints(maxLength * maxCount)
	check := func(t *rapid.T) {
		length := rapid.SampledFrom([]int{1, 3, maxLength}).Draw(t, "length")
		sum, polynomial := NewPolynomial(length), NewPolynomial(length)
		combination := NewCombination(rapid.SampledFrom([]int{1, 20, 150, 2000}).Draw(t, "count"), length)
		var adder Adder
		var expectedSum, expectedCombination [maxLength]bls.G1Jac
		exceptionInterval := rapid.SampledFrom([]int{1, 7, maxCount + 1}).Draw(t, "exception interval")
		for position, points := range drawPolynomials(t, length) {
			if (position+1)%exceptionInterval != 0 {
				points = distinctPoints[position*maxLength:][:length]
			}
			require.NoError(t, polynomial.Decode(encodePoints(points)))
			weight := combination.Add(polynomial)
			adder.Add(sum, polynomial)
			for degree, point := range points {
				expectedSum[degree].AddMixed(&point)
				term := Multiply(projectPoint(point), weight)
				expectedCombination[degree].AddAssign(&term)
			}
		}
		if usesLanes && exceptionInterval > maxCount && sum.form != laneForm {
			t.Fatal("a sum of random points has left laneForm")
		}
		weighted, plain := combination.ComputeSums()
		if !slices.Equal(plain.ListPoints(), sum.ListPoints()) {
			t.Fatal("the combination's plain sum is wrong")
		}
		for degree, point := range weighted {
			if sum.ListPoints()[degree] != ToAffine(expectedSum[degree]) || projectPoint(point) != ToAffine(expectedCombination[degree]) {
				t.Fatalf("coefficient %d of the sum or the combination is wrong", degree)
			}
		}
	}
	runInBothForms(t, func(t *testing.T) { rapid.Check(t, check) })
}

// FuzzDecodePolynomial checks that the lanes accept what DecodeCurvePoint accepts, at every position.
func FuzzDecodePolynomial(f *testing.F) {
	points := generatePoints(11)
	offCurve, unreduced := points[0].RawBytes(), [UncompressedSize]byte{95: 2}
	offCurve[95] ^= 1
	fp.Modulus().FillBytes(unreduced[:fp.Bytes])
	for position := range uint(len(points)) {
		for _, seed := range [][UncompressedSize]byte{{}, {95: 2}, {0x40}, {0: 0x80, 95: 2}, offCurve, unreduced} {
			f.Add(position, seed[:])
		}
	}
	f.Fuzz(func(t *testing.T, position uint, data []byte) {
		position %= uint(len(points))
		encoded, expected, polynomial := encodePoints(points), slices.Clone(points), NewPolynomial(len(points))
		replaced := encoded[position*UncompressedSize:][:UncompressedSize]
		copy(replaced, data)
		var expectedError error
		expected[position], expectedError = DecodeCurvePoint([UncompressedSize]byte(replaced))
		if err := polynomial.Decode(encoded); (err == nil) != (expectedError == nil) || err == nil && !slices.Equal(polynomial.ListPoints(), expected) {
			t.Fatalf("%x at position %d gives other points, or the error %v instead of %v", replaced, position, err, expectedError)
		}
	})
}

// BenchmarkChecks times the ways to check 128 dealings of 1,000 members. All include the decoding.
func BenchmarkChecks(b *testing.B) {
	const count, length, index = 128, 334, 998
	points := generatePoints(count * length)
	encoded, polynomial := encodePoints(points), NewPolynomial(length)
	runInBothForms(b, func(b *testing.B) {
		run := func(name string, start func() (add, finish func())) {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					add, finish := start()
					for commitments := range slices.Chunk(encoded, length*UncompressedSize) {
						require.NoError(b, polynomial.Decode(commitments))
						add()
					}
					finish()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count*length), "ns/point")
			})
		}
		run("separate", func() (add, finish func()) {
			return func() { EvaluatePolynomial(polynomial.ListPoints(), index) }, func() {}
		})
		run("combination", func() (add, finish func()) {
			combination := NewCombination(count, length)
			return func() { combination.Add(polynomial) }, func() {
				weighted, _ := combination.ComputeSums()
				EvaluatePolynomial(weighted, index)
			}
		})
		run("sum", func() (add, finish func()) {
			sum, adder := NewPolynomial(length), &Adder{}
			return func() { adder.Add(sum, polynomial) }, func() { EvaluatePolynomial(sum.ListPoints(), index) }
		})
	})
	b.Run("decompress_one_point", func(b *testing.B) {
		for compressed := points[0].Bytes(); b.Loop(); {
			_, err := DecompressCurvePoint(compressed)
			require.NoError(b, err)
		}
	})
}

func TestCombinationWeightsHaveEnoughEntropy(t *testing.T) {
	if errorProbability := 2*math.Exp2(-CombinationBits) + 2000*math.Exp2(-64); errorProbability > math.Exp2(-40) {
		t.Errorf("a batch errs with probability %g, expected at most 2^-40", errorProbability)
	}
	for _, count := range []int{1, 8, 150, 512, 2000} {
		for _, length := range []int{1, 334, 4096} {
			combination := NewCombination(count, length)
			entropy := float64(combination.windowCount)*math.Log2(float64(automorphismCount*combination.bucketCount)) - math.Log2(automorphismCount)
			radixBits := combination.getRadixBits()
			if entropy < CombinationBits || 1<<radixBits <= 2*combination.bucketCount || radixBits*combination.windowCount > 64 {
				t.Errorf("%d polynomials of length %d: %.1f bits of entropy with a radix of %d bits", count, length, entropy, radixBits)
			}
		}
	}
	// Two windows of two buckets must produce all 2 * 12 weights.
	combination, weights := NewCombination(1, 0), map[fr.Element]bool{}
	combination.windowCount, combination.bucketCount = 2, 2
	for range 10_000 {
		weights[combination.Add(NewPolynomial(0))] = true
	}
	if len(weights) != 24 {
		t.Errorf("weight count is %d, expected 24", len(weights))
	}
}

func TestEvaluatorMatchesHornersRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := rapid.SliceOfN(rapid.IntRange(1, 4096), 1, 2*maxHornerCount).Draw(t, "indexes")
		polynomial := drawPolynomials(t, rapid.IntRange(1, 5).Draw(t, "length"))[0]
		evaluator := NewEvaluator(indexes, len(polynomial))
		var expected bls.G1Affine
		for position, index := range indexes {
			value := ToAffine(EvaluatePolynomial(polynomial, index))
			expected = addPoints(expected, multiplyByBits(value, new(big.Int).SetUint64(evaluator.Weights[position])))
		}
		if projectPoint(ToAffine(evaluator.Evaluate(polynomial))) != projectPoint(expected) {
			t.Fatal("the weighted sum of the values is wrong")
		}
	})
}

func TestG2SumMatchesGnark(t *testing.T) {
	_, _, _, generator := bls.Generators()
	candidates := []bls.G2Affine{{}, generator, *new(bls.G2Affine).Neg(&generator), *new(bls.G2Affine).Double(&generator)}
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.SampledFrom([]int{1, 2, 17, 40, 70, 140, 520}).Draw(t, "count")
		points := rapid.SliceOfN(rapid.SampledFrom(candidates), count, count).Draw(t, "points")
		scalars := rapid.SliceOfN(rapid.Custom(drawScalar), count, count).Draw(t, "scalars")
		expected, err := new(bls.G2Jac).MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1})
		require.NoError(t, err)
		if actual := SumG2Multiples(points, scalars); !actual.Equal(expected) {
			t.Fatal("the sum differs from gnark-crypto's")
		}
	})
}

func TestLagrangeCoefficientsInterpolateEveryPower(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom([]int{20, 4096, 1 << 31, math.MaxInt}).Draw(t, "limit")
		indexes := rapid.SliceOfNDistinct(rapid.IntRange(1, limit), 1, 15, rapid.ID).Draw(t, "indexes")
		target := rapid.IntRange(0, limit).Draw(t, "target")
		terms, err := ComputeLagrangeCoefficients(indexes, target)
		require.NoError(t, err)
		expected := fr.One()
		for degree := range indexes {
			if actual := (*fr.Vector)(&terms).Sum(); actual != expected {
				t.Fatalf("x^%d is interpolated as %s, expected %s", degree, &actual, &expected)
			}
			for position, index := range indexes {
				terms[position].Mul(&terms[position], new(fr.Element).SetInt64(int64(index)))
			}
			expected.Mul(&expected, new(fr.Element).SetInt64(int64(target)))
		}
	})
}

func TestUnpackingRestoresRandomPoints(t *testing.T) {
	points := encodePoints(generatePoints(3*2*lanes.Count + 5))
	runInBothForms(t, func(t *testing.T) {
		for count := range len(points)/UncompressedSize + 1 {
			expected := points[:count*UncompressedSize]
			packed := PackPoints(expected)
			unpacked, err := UnpackPoints([]byte{1}, packed, count)
			if err != nil || len(packed) != GetPackedSize(count) || !slices.Equal(unpacked, append([]byte{1}, expected...)) {
				t.Fatalf("%d points are not restored from %d bytes: %v", count, len(packed), err)
			}
		}
		count := len(points) / UncompressedSize
		for offset := 0; offset < count/3*packedTripleSize; offset += fp.Bytes {
			packed := PackPoints(points)
			fp.Modulus().FillBytes(packed[offset:][:fp.Bytes])
			if _, err := UnpackPoints(nil, packed, count); err == nil {
				t.Fatalf("the modulus at offset %d is accepted", offset)
			}
		}
	})
}

func BenchmarkPacking(b *testing.B) {
	const count = 334
	points := encodePoints(generatePoints(count))
	packed := PackPoints(points)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			PackPoints(points)
		}
	})
	runInBothForms(b, func(b *testing.B) {
		for b.Loop() {
			_, err := UnpackPoints(nil, packed, count)
			require.NoError(b, err)
		}
	})
}

// A sender packs a header if its own processor restores it. A dealer chooses the bytes, so if another processor gave other
// bytes, that receiver would blame the honest sender.
func TestUnpackingIsTheSameInBothForms(t *testing.T) {
	const count = 3 * (lanes.Count + 2)
	valid := encodePoints(generatePoints(count))
	for triple := range count / 3 {
		for name, change := range map[string]func(points []byte){
			"the sum 0": func(points []byte) {
				for point := range slices.Chunk(points, UncompressedSize) {
					clear(point[fp.Bytes:])
				}
			},
			"opposite points": func(points []byte) {
				first, _ := DecodeCurvePoint([UncompressedSize]byte(points))
				copy(points[UncompressedSize:], first.Neg(&first).Marshal())
			},
			"a point off the curve": func(points []byte) { points[UncompressedSize-1] ^= 1 },
		} {
			points := slices.Clone(valid)
			change(points[triple*tripleSize:][:tripleSize])
			var results [][]byte
			runInBothForms(t, func(*testing.T) {
				unpacked, _ := UnpackPoints(nil, PackPoints(points), count)
				results = append(results, unpacked)
			})
			if !slices.Equal(results[0], results[len(results)-1]) {
				t.Errorf("with %s in triple %d, the two forms give different points", name, triple)
			}
		}
	}
}
