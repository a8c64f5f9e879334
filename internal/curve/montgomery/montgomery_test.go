package montgomery

import (
	"math"
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"
)

// drawInteger favours the words that propagate carries, and the neighbours of prime.
func drawInteger(t *rapid.T, prime *big.Int) *big.Int {
	integer := new(big.Int)
	for _, primeWord := range loadWords(prime.Bytes()) {
		special := rapid.SampledFrom([]uint64{0, 1, math.MaxUint64, math.MaxUint64 - 1, 1 << 63, primeWord})
		integer.Lsh(integer, 64).Or(integer, new(big.Int).SetUint64(rapid.OneOf(special, rapid.Uint64()).Draw(t, "word")))
	}
	if rapid.IntRange(0, 7).Draw(t, "kind") == 0 {
		return integer.Add(prime, big.NewInt(rapid.Int64Range(-2, 2).Draw(t, "offset")))
	}
	return integer
}

func checkOperations(t *rapid.T) {
	prime := rapid.SampledFrom([]*big.Int{fp.Modulus(), fr.Modulus()}).Draw(t, "prime")
	modulus := NewModulus(prime)
	inverseRadix := new(big.Int).ModInverse(new(big.Int).Lsh(big.NewInt(1), 8*Size), prime)
	requireWords := func(operation string, actual Element, expected *big.Int) {
		if expected.Mod(expected, prime); actual != loadWords(expected.Bytes()) {
			t.Fatalf("%s gives words %x, expected %x", operation, actual, expected)
		}
	}
	for range 50 {
		x, unreduced := drawInteger(t, prime), drawInteger(t, prime)
		x.Mod(x, prime)
		y := new(big.Int).Mod(unreduced, prime)
		xWords, yWords, unreducedWords := loadWords(x.Bytes()), loadWords(y.Bytes()), loadWords(unreduced.Bytes())
		product := new(big.Int).Mul(x, y)
		product.Mul(product, inverseRadix)
		for name, multiply := range map[string]func(product, x, y *Element){
			"Multiply":         modulus.Multiply,
			"multiplyPortable": func(product, x, y *Element) { multiplyPortable(product, x, y, modulus) },
		} {
			result := xWords
			multiply(&result, &result, &unreducedWords)
			requireWords(name, result, product)
		}
		var result Element
		modulus.Add(&result, &xWords, &yWords)
		requireWords("Add", result, new(big.Int).Add(x, y))
		modulus.Subtract(&result, &xWords, &yWords)
		requireWords("Subtract", result, new(big.Int).Sub(x, y))
		result = modulus.Reduce(unreduced.Bytes())
		encoded := modulus.Encode(&result)
		requireWords("Reduce and Encode", loadWords(encoded[:]), y)
		modulus.Invert(&result, &result)
		requireWords("Invert", modulus.ConvertToInteger(&result), new(big.Int).Exp(y, new(big.Int).Sub(prime, big.NewInt(2)), prime))
		if isLess := MaskIfLess(&xWords, &yWords) == math.MaxUint64; isLess != (x.Cmp(y) < 0) {
			t.Fatalf("MaskIfLess(%x, %x) is %t", x, y, isLess)
		}
	}
}

func TestAssemblyAndPortableOperationsMatchBigIntegers(t *testing.T) { rapid.Check(t, checkOperations) }

func FuzzOperations(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkOperations)) }

func TestRepresentationMatchesGnark(t *testing.T) {
	var element fp.Element
	encoded := element.MustSetRandom().Bytes()
	if actual := NewModulus(fp.Modulus()).Reduce(encoded[:]); actual != element {
		t.Fatalf("words are %x, expected %x", actual, Element(element))
	}
}

func BenchmarkField(b *testing.B) {
	modulus := NewModulus(fp.Modulus())
	var x, y fp.Element
	xWords, yWords := (*Element)(x.MustSetRandom()), (*Element)(y.MustSetRandom())
	for name, operation := range map[string]func(){
		"multiply":          func() { modulus.Multiply(xWords, xWords, yWords) },
		"multiply_portable": func() { multiplyPortable(xWords, xWords, yWords, modulus) },
		"multiply_gnark":    func() { x.Mul(&x, &y) },
		"add":               func() { modulus.Add(xWords, xWords, yWords) },
		"subtract":          func() { modulus.Subtract(xWords, xWords, yWords) },
		"invert_gnark":      func() { x.Inverse(&x).Add(&x, &y) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
