package curve

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve/lanes"
)

// usesLanes is a variable so that tests can compare both forms.
var usesLanes = lanes.IsSupported

// form says which field of a Polynomial holds its coefficients.
type form uint8

const (
	zeroForm form = iota
	pointForm
	// laneForm adds four times as fast, but has no identity and no exceptional case. Whatever it cannot do is done
	// in pointForm, so both forms give the same results and errors.
	laneForm
)

// Polynomial has coefficients that are any points on G1's curve. It is not safe for concurrent use.
type Polynomial struct {
	length int
	form   form
	points []bls.G1Affine
	// blocks repeats the last coefficient in the lanes that are left over.
	blocks []laneBlock
}

type laneBlock struct{ x, y lanes.Vector }

// getCoefficientSize returns the bytes that a coefficient normally takes in memory.
func getCoefficientSize() int {
	if usesLanes {
		return int(unsafe.Sizeof(laneBlock{})) / lanes.Count
	}
	return int(unsafe.Sizeof(bls.G1Affine{}))
}

type laneConstants struct{ one, threeHalves, four, cubeRootOfUnity lanes.Vector }

var getLaneConstants = sync.OnceValue(func() *laneConstants {
	threeHalves := fp.NewElement(3)
	threeHalves.Halve()
	return &laneConstants{
		one: broadcastElement(fp.One()), threeHalves: broadcastElement(threeHalves), four: broadcastElement(fp.NewElement(4)),
		cubeRootOfUnity: broadcastElement(cubeRootOfUnity),
	}
})

func broadcastElement(element fp.Element) (vector lanes.Vector) {
	vector.SetElements(slices.Repeat([]fp.Element{element}, lanes.Count))
	return vector
}

// NewPolynomial returns the zero polynomial with length coefficients.
func NewPolynomial(length int) *Polynomial { return &Polynomial{length: length} }

func newPolynomialOf(points []bls.G1Affine) *Polynomial {
	p := NewPolynomial(len(points))
	p.setPoints(points)
	return p
}

func (p *Polynomial) setPoints(points []bls.G1Affine) {
	if !usesLanes || slices.Contains(points, bls.G1Affine{}) {
		p.setForm(pointForm)
		copy(p.points, points)
		return
	}
	p.setForm(laneForm)
	var xs, ys [lanes.Count]fp.Element
	for position := range p.blocks {
		for lane := range lanes.Count {
			point := &points[p.getDegree(position, lane)]
			xs[lane], ys[lane] = point.X, point.Y
		}
		p.blocks[position].x.SetElements(xs[:])
		p.blocks[position].y.SetElements(ys[:])
	}
}

// getDegree returns which coefficient a lane of the block at position holds.
func (p *Polynomial) getDegree(position, lane int) int {
	return min(position*lanes.Count+lane, p.length-1)
}

// gatherCoefficients sets the coefficient of each degree to that of table[entries[degree]].
func (p *Polynomial) gatherCoefficients(table []*Polynomial, entries []int) {
	if slices.ContainsFunc(table, func(entry *Polynomial) bool { return entry.form != laneForm }) {
		p.setForm(pointForm)
		for degree, entry := range entries {
			p.points[degree] = table[entry].ListPoints()[degree]
		}
		return
	}
	p.setForm(laneForm)
	for position := range p.blocks {
		for lane := range lanes.Count {
			source := &table[entries[p.getDegree(position, lane)]].blocks[position]
			p.blocks[position].x.CopyLane(&source.x, lane)
			p.blocks[position].y.CopyLane(&source.y, lane)
		}
	}
}

// setForm makes room for the coefficients, and leaves their values undefined.
func (p *Polynomial) setForm(form form) {
	p.form = form
	if form == pointForm && p.points == nil {
		p.points = make([]bls.G1Affine, p.length)
	}
	if form == laneForm && p.blocks == nil {
		p.blocks = make([]laneBlock, (p.length+lanes.Count-1)/lanes.Count)
	}
}

// Decode sets the coefficients to concatenated points, by the rules of DecodeCurvePoint. After an error they are undefined.
func (p *Polynomial) Decode(encoded []byte) (err error) {
	if len(encoded) != p.length*UncompressedSize {
		return fmt.Errorf("commitments have %d bytes, expected %d", len(encoded), p.length*UncompressedSize)
	}
	if usesLanes && p.decodeLanes(encoded) {
		return nil
	}
	p.setForm(pointForm)
	for degree := range p.points {
		if p.points[degree], err = DecodeCurvePoint([UncompressedSize]byte(encoded[degree*UncompressedSize:])); err != nil {
			return fmt.Errorf("commitment %d: %w", degree, err)
		}
	}
	return nil
}

// decodeLanes reports whether all points are canonical, on the curve, and not the identity.
func (p *Polynomial) decodeLanes(encoded []byte) bool {
	p.setForm(laneForm)
	constants := getLaneConstants()
	var xs, ys [lanes.Count]*[fp.Bytes]byte
	var cube, difference lanes.Vector
	for position := range p.blocks {
		for lane := range lanes.Count {
			point := encoded[p.getDegree(position, lane)*UncompressedSize:]
			xs[lane], ys[lane] = (*[fp.Bytes]byte)(point), (*[fp.Bytes]byte)(point[fp.Bytes:])
		}
		block := &p.blocks[position]
		if !block.x.Decode(&xs) || !block.y.Decode(&ys) {
			return false
		}
		lanes.Multiply(&cube, &block.x, &block.x)
		lanes.Multiply(&difference, &block.y, &block.y)
		lanes.Multiply(&cube, &cube, &block.x)
		lanes.Subtract(&difference, &difference, &constants.four)
		lanes.Subtract(&difference, &difference, &cube)
		if !difference.IsZero() {
			return false
		}
	}
	return true
}

// ListPoints returns the coefficients, constant term first. They are valid until the polynomial changes.
func (p *Polynomial) ListPoints() []bls.G1Affine {
	previousForm := p.form
	p.setForm(pointForm)
	switch previousForm {
	case zeroForm:
		clear(p.points)
	case laneForm:
		for position := range p.blocks {
			xs, ys := p.blocks[position].x.GetElements(), p.blocks[position].y.GetElements()
			for lane := range min(lanes.Count, p.length-position*lanes.Count) {
				p.points[position*lanes.Count+lane] = bls.G1Affine{X: xs[lane], Y: ys[lane]}
			}
		}
	}
	return p.points
}

// Clone returns a copy that shares no memory with p.
func (p *Polynomial) Clone() *Polynomial {
	clone := NewPolynomial(p.length)
	clone.set(p)
	return clone
}

func (p *Polynomial) set(source *Polynomial) {
	p.setForm(source.form)
	switch source.form {
	case pointForm:
		copy(p.points, source.points)
	case laneForm:
		copy(p.blocks, source.blocks)
	}
}

// Negate multiplies the polynomial by -1.
func (p *Polynomial) Negate() {
	switch p.form {
	case pointForm:
		for degree := range p.points {
			p.points[degree].Neg(&p.points[degree])
		}
	case laneForm:
		for position := range p.blocks {
			lanes.Subtract(&p.blocks[position].y, &lanes.Vector{}, &p.blocks[position].y)
		}
	}
}

// applyEndomorphism multiplies the polynomial by lambda, up to torsion.
func (p *Polynomial) applyEndomorphism() {
	switch p.form {
	case pointForm:
		for degree := range p.points {
			p.points[degree].X.Mul(&p.points[degree].X, &cubeRootOfUnity)
		}
	case laneForm:
		constants := getLaneConstants()
		for position := range p.blocks {
			lanes.Multiply(&p.blocks[position].x, &p.blocks[position].x, &constants.cubeRootOfUnity)
		}
	}
}
