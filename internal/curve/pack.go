package curve

import (
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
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
//
// Let a, b and c be the squares of y1, y2 and y3, which the curve's equation gives, s the sum, and u = s^2 + c - a - b.
// Squaring s - y3 = y1 + y2 twice gives y3 = (u^2 + 4 s^2 c - 4ab) / 4su. With v = s - y3, y1 = (v^2 + a - b) / 2v.
func UnpackPoints(points, packed []byte, pointCount int) ([]byte, error) {
	type triple struct{ sum, squareDifference, y3 fp.Element }
	triples, denominators := make([]triple, pointCount/3), make([]fp.Element, pointCount/3)
	curveConstant := fp.NewElement(4)
	for position := range triples {
		var elements [4]fp.Element
		for index := range elements {
			if err := elements[index].SetBytesCanonical(packed[position*packedTripleSize+index*fp.Bytes:][:fp.Bytes]); err != nil {
				return nil, fmt.Errorf("element %d of packed triple %d is not below the field modulus", index, position)
			}
		}
		var term, u fp.Element
		for index := range 3 {
			elements[index].Mul(&elements[index], term.Square(&elements[index])).Add(&elements[index], &curveConstant)
		}
		a, b, c, s, next := &elements[0], &elements[1], &elements[2], &elements[3], &triples[position]
		next.sum = *s
		next.squareDifference.Sub(a, b)
		u.Add(term.Square(s), c).Sub(&u, a).Sub(&u, b)
		term.Mul(&term, c).Sub(&term, a.Mul(a, b)).Double(&term).Double(&term)
		next.y3.Square(&u).Add(&next.y3, &term)
		denominators[position].Mul(s, &u).Double(&denominators[position]).Double(&denominators[position])
	}
	for position, inverse := range fp.BatchInvert(denominators) {
		next := &triples[position]
		next.sum.Sub(&next.sum, next.y3.Mul(&next.y3, &inverse))
		denominators[position].Double(&next.sum)
	}
	for position, inverse := range fp.BatchInvert(denominators) {
		next := &triples[position]
		var y1, y2 fp.Element
		y1.Square(&next.sum).Add(&y1, &next.squareDifference).Mul(&y1, &inverse)
		for index, y := range [3]*fp.Element{&y1, y2.Sub(&next.sum, &y1), &next.y3} {
			encodedY := y.Bytes()
			points = append(points, packed[position*packedTripleSize+index*fp.Bytes:][:fp.Bytes]...)
			points = append(points, encodedY[:]...)
		}
	}
	return append(points, packed[len(triples)*packedTripleSize:]...), nil
}
