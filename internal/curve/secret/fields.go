package secret

import (
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/montgomery"
)

// group holds the constant-time arithmetic of the curve y^2 = x^3 + b. gnark-crypto's types only store the words.
type group[C curve.Coordinate] struct {
	curve.Field[C]
	tripleB C
	// selectCoordinate is montgomery.Select.
	selectCoordinate func(target, source *C, mask uint64)
}

var g1 = &group[fp.Element]{
	Field:            curve.Field[fp.Element]{Add: addFp, Subtract: subtractFp, Multiply: multiplyFp, Invert: invertFp, One: fp.One()},
	tripleB:          fp.NewElement(12),
	selectCoordinate: selectFp,
}

// G2's coordinates are A0 + A1*u, with u^2 = -1.
var g2 = &group[bls.E2]{
	Field:   curve.Field[bls.E2]{Add: addFp2, Subtract: subtractFp2, Multiply: multiplyFp2, Invert: invertFp2, One: bls.E2{A0: fp.One()}},
	tripleB: bls.E2{A0: fp.NewElement(12), A1: fp.NewElement(12)},
	selectCoordinate: func(target, source *bls.E2, mask uint64) {
		selectFp(&target.A0, &source.A0, mask)
		selectFp(&target.A1, &source.A1, mask)
	},
}

func getWords(x *fp.Element) *montgomery.Element { return (*montgomery.Element)(x) }

func addFp(result, x, y *fp.Element) {
	curve.BaseModulus.Add(getWords(result), getWords(x), getWords(y))
}

func subtractFp(result, x, y *fp.Element) {
	curve.BaseModulus.Subtract(getWords(result), getWords(x), getWords(y))
}

func multiplyFp(result, x, y *fp.Element) {
	curve.BaseModulus.Multiply(getWords(result), getWords(x), getWords(y))
}

func invertFp(result, x *fp.Element) { curve.BaseModulus.Invert(getWords(result), getWords(x)) }

func selectFp(target, source *fp.Element, mask uint64) {
	montgomery.Select(getWords(target), getWords(source), mask)
}

func addFp2(result, x, y *bls.E2) {
	addFp(&result.A0, &x.A0, &y.A0)
	addFp(&result.A1, &x.A1, &y.A1)
}

func subtractFp2(result, x, y *bls.E2) {
	subtractFp(&result.A0, &x.A0, &y.A0)
	subtractFp(&result.A1, &x.A1, &y.A1)
}

// multiplyFp2 is Karatsuba's method.
func multiplyFp2(result, x, y *bls.E2) {
	var low, high, xSum, ySum fp.Element
	addFp(&xSum, &x.A0, &x.A1)
	addFp(&ySum, &y.A0, &y.A1)
	multiplyFp(&low, &x.A0, &y.A0)
	multiplyFp(&high, &x.A1, &y.A1)
	multiplyFp(&result.A1, &xSum, &ySum)
	subtractFp(&result.A0, &low, &high)
	subtractFp(&result.A1, &result.A1, &low)
	subtractFp(&result.A1, &result.A1, &high)
}

// invertFp2 divides the conjugate by the norm.
func invertFp2(result, x *bls.E2) {
	var norm, square fp.Element
	multiplyFp(&norm, &x.A0, &x.A0)
	multiplyFp(&square, &x.A1, &x.A1)
	addFp(&norm, &norm, &square)
	invertFp(&norm, &norm)
	multiplyFp(&result.A0, &x.A0, &norm)
	multiplyFp(&result.A1, &x.A1, &norm)
	subtractFp(&result.A1, &fp.Element{}, &result.A1)
}
