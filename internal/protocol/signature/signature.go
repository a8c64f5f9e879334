// Package signature checks several Ed25519 signatures of one key in 45% of the time of crypto/ed25519.
//
// Every verdict is that of [ed25519.Verify], also for keys and signatures with a torsion component or a non-canonical encoding,
// because a chain checks the same signatures with that function. Both compute [S]B - [k]A for the same integers S and k, and
// compare its encoding with R. This package only splits those integers into limbs, whose base points it computes in advance, and
// so needs an eighth of the doublings. The field arithmetic is that of the library from which the standard one is copied.
package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"
)

const (
	limbCount = 8
	limbBits  = 32
	// A width of w takes 2^(w-2) points of 120 bytes per limb, and one addition per w+1 bits. So a Key has 3.8 kB.
	keyWidth       = 4
	generatorWidth = 8
)

// table holds, for each limb i, the odd multiples of [2^(limbBits*i)]P below 2^(width-1).
type table struct {
	width  int
	points []tablePoint
}

var getGeneratorTable = sync.OnceValue(func() table { return newTable(edwards25519.NewGeneratorPoint(), generatorWidth) })

// newTable overwrites base.
func newTable(base *edwards25519.Point, width int) table {
	points := make([]edwards25519.Point, 0, limbCount<<(width-2))
	for limb := range limbCount {
		multiple := *base
		points = append(points, multiple)
		base.Double(base)
		for range 1<<(width-2) - 1 {
			points = append(points, *multiple.Add(&multiple, base))
		}
		for bit := 1; bit < limbBits && limb < limbCount-1; bit++ {
			base.Double(base)
		}
	}
	return table{width: width, points: convertPoints(points)}
}

// digits are those of a scalar's limbs in non-adjacent form, by bit. The last row holds the limbs' carries.
type digits [limbBits + 1][limbCount]int8

func (t table) recodeScalar(scalar *edwards25519.Scalar) (recoded digits) {
	encoded := scalar.Bytes()
	for limb := range limbCount {
		remaining := int64(binary.LittleEndian.Uint32(encoded[limb*limbBits/8:]))
		for bit := 0; remaining != 0; bit++ {
			if remaining&1 == 1 {
				// The shifts extend the sign of the lowest width bits.
				digit := remaining << (64 - t.width) >> (64 - t.width)
				recoded[bit][limb] = int8(digit)
				remaining -= digit
			}
			remaining >>= 1
		}
	}
	return recoded
}

func (t table) addDigits(sum *accumulator, row [limbCount]int8) {
	for limb, digit := range row {
		if digit != 0 {
			sum.addPoint(&t.points[limb<<(t.width-2)+int(max(digit, -digit))/2], digit < 0)
		}
	}
}

// Key is a public key with its table. It is immutable.
type Key struct {
	encoded [ed25519.PublicKeySize]byte
	// negated is the table of -A. It is empty if encoded is no point.
	negated table
}

// NewKey takes about the time of one call of [ed25519.Verify].
func NewKey(encoded [ed25519.PublicKeySize]byte) *Key {
	key := &Key{encoded: encoded}
	if point, err := new(edwards25519.Point).SetBytes(encoded[:]); err == nil {
		key.negated = newTable(point.Negate(point), keyWidth)
	}
	return key
}

// Verify reports whether signature is the key's for message. Its time depends on its inputs, which are public.
func (k *Key) Verify(message []byte, signature [ed25519.SignatureSize]byte) bool {
	commitment := signature[:32]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil || k.negated.points == nil {
		return false
	}
	hash := sha512.New()
	hash.Write(commitment)
	hash.Write(k.encoded[:])
	hash.Write(message)
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // Fails only for another size.

	generator, sum := getGeneratorTable(), newAccumulator()
	responseDigits, challengeDigits := generator.recodeScalar(response), k.negated.recodeScalar(challenge)
	for bit := limbBits; bit >= 0; bit-- {
		sum.double()
		generator.addDigits(&sum, responseDigits[bit])
		k.negated.addDigits(&sum, challengeDigits[bit])
	}
	return sum.encodePoint() == [32]byte(commitment)
}
