package curve

import (
	"errors"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve/lanes"
)

// Three uncompressed points are packed as x1, x2, x3 and y1 + y2 + y3. That saves a third of the bytes, and unpacking needs
// no square root. Points after the last whole triple stay as they are.
const (
	tripleSize       = 3 * UncompressedSize
	packedTripleSize = 4 * fp.Bytes
)

// GetPackedSize returns the size in bytes of pointCount packed points.
func GetPackedSize(pointCount int) int {
	return pointCount/3*packedTripleSize + pointCount%3*UncompressedSize
}

// PackPoints packs concatenated uncompressed points. UnpackPoints restores random points of the curve, but not the identity,
// invalid encodings, or triples that are chosen to give a denominator of 0.
func PackPoints(points []byte) []byte {
	packed := make([]byte, 0, GetPackedSize(len(points)/UncompressedSize))
	for ; len(points) >= tripleSize; points = points[tripleSize:] {
		var sum, y fp.Element
		for point := range slices.Chunk(points[:tripleSize], UncompressedSize) {
			packed = append(packed, point[:fp.Bytes]...)
			sum.Add(&sum, y.SetBytes(point[fp.Bytes:]))
		}
		encodedSum := sum.Bytes()
		packed = append(packed, encodedSum[:]...)
	}
	return append(packed, points...)
}

// UnpackPoints appends the pointCount points of packed, which must have their packed size, to points. It does not check
// that they are on the curve.
func UnpackPoints(points, packed []byte, pointCount int) ([]byte, error) {
	tripleCount := pointCount / 3
	unpackTriples := elementUnpacker.unpackTriples
	if usesLanes {
		unpackTriples = getLaneUnpacker().unpackTriples
	}
	points = slices.Grow(points, pointCount*UncompressedSize)
	end := len(points) + tripleCount*tripleSize
	if !unpackTriples(points[len(points):end], packed[:tripleCount*packedTripleSize]) {
		return nil, errors.New("a packed triple has an element that is not below the field modulus, or gives a denominator of 0")
	}
	return append(points[:end], packed[tripleCount*packedTripleSize:]...), nil
}

// encodedElements points to one integer per lane.
type encodedElements = [lanes.Count]*[fp.Bytes]byte

// unpacker computes with width elements at once.
type unpacker[C fp.Element | lanes.Vector] struct {
	width              int
	subtract, multiply func(result, x, y *C)
	// invert fails if an element is 0.
	invert func(result, x *C) bool
	decode func(result *C, encoded *encodedElements) bool
	encode func(x *C, encoded *encodedElements)

	two, four, minusFour C
}

var elementUnpacker = &unpacker[fp.Element]{
	width: 1, subtract: g1Field.Subtract, multiply: g1Field.Multiply,
	invert: func(result, x *fp.Element) bool { return !result.Inverse(x).IsZero() },
	decode: func(result *fp.Element, encoded *encodedElements) bool {
		return result.SetBytesCanonical(encoded[0][:]) == nil
	},
	encode: func(x *fp.Element, encoded *encodedElements) { *encoded[0] = x.Bytes() },
	two:    fp.NewElement(2), four: fp.NewElement(4), minusFour: *new(fp.Element).SetInt64(-4),
}

var getLaneUnpacker = sync.OnceValue(func() *unpacker[lanes.Vector] {
	return &unpacker[lanes.Vector]{
		width: lanes.Count, subtract: lanes.Subtract, multiply: lanes.Multiply, decode: (*lanes.Vector).Decode, encode: (*lanes.Vector).Encode,
		invert: func(result, x *lanes.Vector) bool {
			elements := x.GetElements()
			result.SetElements(fp.BatchInvert(elements[:]))
			return !slices.Contains(elements[:], fp.Element{})
		},
		two: broadcastElement(elementUnpacker.two), four: broadcastElement(elementUnpacker.four), minusFour: broadcastElement(elementUnpacker.minusFour),
	}
})

// tripleState holds width triples. quotient is a numerator until divideAll.
type tripleState[C any] struct{ sum, squareDifference, quotient, denominator C }

// unpackTriples fills points, and reports whether all elements are canonical and no denominator is 0. That would spoil other
// triples, which ones depending on width, and a sender must know what every receiver unpacks.
//
// Let a, b and c be the squares of y1, y2 and y3, which the curve's equation gives, s the sum, and u = s^2 + c - a - b.
// Squaring s - y3 = y1 + y2 twice gives y3 = (u^2 + 4 s^2 c - 4ab) / 4su. With v = s - y3, y1 = (v^2 + a - b) / 2v.
func (f *unpacker[C]) unpackTriples(points, packed []byte) bool {
	tripleCount, temporaries, encoded := len(packed)/packedTripleSize, new([5]C), new(encodedElements)
	// selectElements repeats the last triple in the lanes that are left over.
	selectElements := func(triples []byte, position, offset int) *encodedElements {
		for lane := range f.width {
			encoded[lane] = (*[fp.Bytes]byte)(triples[min(position*f.width+lane, tripleCount-1)*(len(triples)/tripleCount)+offset:])
		}
		return encoded
	}
	a, b, c, u, term := &temporaries[0], &temporaries[1], &temporaries[2], &temporaries[3], &temporaries[4]
	states := make([]tripleState[C], (tripleCount+f.width-1)/f.width)
	for position := range states {
		next := &states[position]
		for index, element := range [4]*C{a, b, c, &next.sum} {
			if !f.decode(element, selectElements(packed, position, index*fp.Bytes)) {
				return false
			}
		}
		for _, x := range [3]*C{a, b, c} {
			f.multiply(term, x, x)
			f.multiply(x, x, term)
			f.subtract(x, x, &f.minusFour)
		}
		f.subtract(&next.squareDifference, b, a)
		f.multiply(term, &next.sum, &next.sum)
		f.subtract(u, b, c)
		f.subtract(u, term, u)
		f.subtract(u, u, a)
		f.multiply(term, term, c)
		f.multiply(a, a, b)
		f.subtract(term, a, term)
		f.multiply(term, term, &f.four) // term = 4ab - 4 s^2 c
		f.multiply(&next.quotient, u, u)
		f.subtract(&next.quotient, &next.quotient, term)
		f.multiply(&next.denominator, &next.sum, u)
	}
	if !f.divideAll(states, &f.four, temporaries) {
		return false
	}
	for position := range states {
		next := &states[position]
		f.encode(&next.quotient, selectElements(points, position, 2*UncompressedSize+fp.Bytes))
		f.subtract(&next.denominator, &next.sum, &next.quotient)
		f.multiply(term, &next.denominator, &next.denominator)
		f.subtract(&next.quotient, term, &next.squareDifference)
	}
	if !f.divideAll(states, &f.two, temporaries) {
		return false
	}
	for position := range states {
		next := &states[position]
		f.encode(&next.quotient, selectElements(points, position, fp.Bytes))
		f.subtract(term, &next.denominator, &next.quotient)
		f.encode(term, selectElements(points, position, UncompressedSize+fp.Bytes))
	}
	for index := range 3 * tripleCount {
		copy(points[index*UncompressedSize:][:fp.Bytes], packed[index/3*packedTripleSize+index%3*fp.Bytes:])
	}
	return true
}

// divideAll divides each quotient by its denominator and by divisor, with one inversion. It fails if a denominator is 0.
func (f *unpacker[C]) divideAll(states []tripleState[C], divisor *C, temporaries *[5]C) bool {
	if len(states) == 0 {
		return true
	}
	product, inverse := &temporaries[0], &temporaries[1]
	*product = states[0].denominator
	for index := 1; index < len(states); index++ {
		f.multiply(&states[index].quotient, &states[index].quotient, product)
		f.multiply(product, product, &states[index].denominator)
	}
	f.multiply(product, product, divisor)
	if !f.invert(inverse, product) {
		return false
	}
	for index := len(states) - 1; index >= 0; index-- {
		f.multiply(&states[index].quotient, &states[index].quotient, inverse)
		f.multiply(inverse, inverse, &states[index].denominator)
	}
	return true
}
