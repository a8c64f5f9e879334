package signature

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// doubleD is twice the constant d = -121665/121666 of the curve -x^2 + y^2 = 1 + d x^2 y^2.
var doubleD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

// tablePoint is an affine point as y + x, y - x and 2dxy.
type tablePoint struct{ sum, difference, product field.Element }

// convertPoints shares one inversion. No point of the curve has Z = 0.
func convertPoints(points []edwards25519.Point) []tablePoint {
	converted, inverse := make([]tablePoint, len(points)), new(field.Element).One()
	for index := range points {
		_, _, z, _ := points[index].ExtendedCoordinates()
		converted[index].product.Set(inverse)
		inverse.Multiply(inverse, z)
	}
	inverse.Invert(inverse)
	for index := len(points) - 1; index >= 0; index-- {
		next := &converted[index]
		x, y, z, _ := points[index].ExtendedCoordinates()
		next.product.Multiply(&next.product, inverse)
		inverse.Multiply(inverse, z)
		x.Multiply(x, &next.product)
		y.Multiply(y, &next.product)
		next.sum.Add(y, x)
		next.difference.Subtract(y, x)
		next.product.Multiply(x, y).Multiply(&next.product, doubleD)
	}
	return converted
}

// accumulator is the point (e/g, h/f), as the formulas of RFC 8032, section 5.1.4, leave it before their last step. They are
// complete, so no point is a special case. Deferring that step spares a doubling the coordinate T.
type accumulator struct{ e, f, g, h field.Element }

func newAccumulator() (identity accumulator) {
	identity.f.One()
	identity.g.One()
	identity.h.One()
	return identity
}

func (p *accumulator) computeCoordinates(x, y, z *field.Element) {
	x.Multiply(&p.e, &p.f)
	y.Multiply(&p.g, &p.h)
	z.Multiply(&p.f, &p.g)
}

// addPoint adds or subtracts addend with 7 multiplications. Its Z is 1, and its negation swaps sum and difference.
func (p *accumulator) addPoint(addend *tablePoint, isNegated bool) {
	var x, y, a, b, c, d field.Element
	sum, difference, plus, minus := &addend.sum, &addend.difference, &p.g, &p.f
	if isNegated {
		sum, difference, plus, minus = difference, sum, minus, plus
	}
	p.computeCoordinates(&x, &y, &d)
	c.Multiply(&p.e, &p.h).Multiply(&c, &addend.product)
	a.Subtract(&y, &x).Multiply(&a, difference)
	b.Add(&y, &x).Multiply(&b, sum)
	d.Add(&d, &d)
	p.e.Subtract(&b, &a)
	p.h.Add(&b, &a)
	plus.Add(&d, &c)
	minus.Subtract(&d, &c)
}

func (p *accumulator) double() {
	var x, y, a, b, c field.Element
	p.computeCoordinates(&x, &y, &c)
	a.Square(&x)
	b.Square(&y)
	c.Square(&c).Add(&c, &c)
	p.h.Add(&a, &b)
	p.e.Subtract(&p.h, x.Add(&x, &y).Square(&x))
	p.g.Subtract(&a, &b)
	p.f.Add(&c, &p.g)
}

// encodePoint returns the canonical encoding of RFC 8032, section 5.1.2.
func (p *accumulator) encodePoint() [32]byte {
	var x, y, z field.Element
	p.computeCoordinates(&x, &y, &z)
	z.Invert(&z)
	encoded := [32]byte(y.Multiply(&y, &z).Bytes())
	encoded[31] |= byte(x.Multiply(&x, &z).IsNegative() << 7)
	return encoded
}
