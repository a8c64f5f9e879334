package curve

import (
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve/montgomery"
)

// Coordinate is an element of the field of G1 or of G2.
type Coordinate interface{ fp.Element | bls.E2 }

// Affine is convertible to bls.G1Affine or bls.G2Affine. The zero value is the identity.
type Affine[C Coordinate] struct{ X, Y C }

// Field lets one point formula serve both groups. A result may alias an operand. Operands escape to the heap, so
// callers keep their temporaries in a struct.
type Field[C Coordinate] struct {
	Add, Subtract, Multiply func(result, x, y *C)
	Invert                  func(result, x *C)
	One                     C
}

// BaseModulus is the modulus of G1's coordinates.
var BaseModulus = montgomery.NewModulus(fp.Modulus())

var g1Field = &Field[fp.Element]{
	Add: fpAdd, Subtract: fpSubtract, One: fp.One(),
	Multiply: func(result, x, y *fp.Element) { result.Mul(x, y) },
	Invert:   func(result, x *fp.Element) { result.Inverse(x) },
}

var g2Field = &Field[bls.E2]{
	Add:      func(result, x, y *bls.E2) { result.Add(x, y) },
	Subtract: func(result, x, y *bls.E2) { result.Sub(x, y) },
	Multiply: func(result, x, y *bls.E2) { result.Mul(x, y) },
	Invert:   func(result, x *bls.E2) { result.Inverse(x) },
	One:      bls.E2{A0: fp.One()},
}

func fpAdd(result, x, y *fp.Element) { result.Add(x, y) }

// fpSubtract is faster than gnark-crypto's subtraction, whose branch is mispredicted half of the time.
func fpSubtract(result, x, y *fp.Element) {
	BaseModulus.Subtract((*montgomery.Element)(result), (*montgomery.Element)(x), (*montgomery.Element)(y))
}
