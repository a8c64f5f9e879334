// Package lanes computes with eight elements of G1's field at once, with AVX-512 IFMA, or else with AVX2 and FMA. It is for public values.
//
// Invariant: Multiply and Subtract, and the functions that use them, run only if IsSupported. The portable path is
// the caller's arithmetic on single elements. A result may alias an operand.
package lanes

import (
	"bytes"
	"encoding/binary"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvara-chain/tuvara/internal/curve/montgomery"
)

const (
	// Count is the number of elements in a Vector.
	Count = 8

	limbCount = 8
	// IFMA multiplies wide limbs. Without it the limbs are narrow, so that sums of their products fit doubles.
	wideLimbBits   = 52
	narrowLimbBits = 48
)

var (
	limbBits = func() int {
		if hasIFMA {
			return wideLimbBits
		}
		return narrowLimbBits
	}()
	radixBits = limbCount * limbBits
)

// Vector is indexed by limb, then lane. A lane holds value * 2^radixBits modulo p, below 2p, in limbs of limbBits bits.
type Vector [limbCount][Count]uint64

// constants is read by the assembly.
var constants = struct {
	modulus, doubleModulus [limbCount]uint64
	negatedInverse         uint64
}{
	modulus:        splitInteger(fp.Modulus()),
	doubleModulus:  splitInteger(new(big.Int).Lsh(fp.Modulus(), 1)),
	negatedInverse: 1<<limbBits - new(big.Int).ModInverse(fp.Modulus(), big.NewInt(1<<limbBits)).Uint64(),
}

// Multiplying by these converts an integer or an fp.Element to a lane, and back.
var (
	fromIntegerFactor = broadcastPowerOfTwo(2 * radixBits)
	fromElementFactor = broadcastPowerOfTwo(2*radixBits - 8*fp.Bytes)
	toIntegerFactor   = broadcastPowerOfTwo(0)
	toElementFactor   = broadcastPowerOfTwo(8 * fp.Bytes)
)

var (
	modulus        = montgomery.NewModulus(fp.Modulus())
	encodedModulus = fp.Modulus().Bytes()
)

func splitInteger(integer *big.Int) (limbs [limbCount]uint64) {
	for limb := range limbs {
		limbs[limb] = new(big.Int).And(new(big.Int).Rsh(integer, uint(limb*limbBits)), big.NewInt(1<<limbBits-1)).Uint64()
	}
	return limbs
}

func broadcastPowerOfTwo(exponent int) (v Vector) {
	for limb, value := range splitInteger(new(big.Int).Exp(big.NewInt(2), big.NewInt(int64(exponent)), fp.Modulus())) {
		for lane := range Count {
			v[limb][lane] = value
		}
	}
	return v
}

func (v *Vector) setWords(lane int, w *montgomery.Element) {
	if !hasIFMA {
		const limbMask = 1<<narrowLimbBits - 1
		for half := range 2 {
			v[4*half][lane] = w[3*half] & limbMask
			v[4*half+1][lane] = (w[3*half]>>48 | w[3*half+1]<<16) & limbMask
			v[4*half+2][lane] = (w[3*half+1]>>32 | w[3*half+2]<<32) & limbMask
			v[4*half+3][lane] = w[3*half+2] >> 16
		}
		return
	}
	const limbMask = 1<<wideLimbBits - 1
	v[0][lane] = w[0] & limbMask
	v[1][lane] = (w[0]>>52 | w[1]<<12) & limbMask
	v[2][lane] = (w[1]>>40 | w[2]<<24) & limbMask
	v[3][lane] = (w[2]>>28 | w[3]<<36) & limbMask
	v[4][lane] = (w[3]>>16 | w[4]<<48) & limbMask
	v[5][lane] = w[4] >> 4 & limbMask
	v[6][lane] = (w[4]>>56 | w[5]<<8) & limbMask
	v[7][lane] = w[5] >> 44
}

func (v *Vector) getWords(lane int) (w montgomery.Element) {
	if !hasIFMA {
		for half := range 2 {
			w[3*half] = v[4*half][lane] | v[4*half+1][lane]<<48
			w[3*half+1] = v[4*half+1][lane]>>16 | v[4*half+2][lane]<<32
			w[3*half+2] = v[4*half+2][lane]>>32 | v[4*half+3][lane]<<16
		}
		return w
	}
	return montgomery.Element{
		v[0][lane] | v[1][lane]<<52,
		v[1][lane]>>12 | v[2][lane]<<40,
		v[2][lane]>>24 | v[3][lane]<<28,
		v[3][lane]>>36 | v[4][lane]<<16,
		v[4][lane]>>48 | v[5][lane]<<4 | v[6][lane]<<56,
		v[6][lane]>>8 | v[7][lane]<<44,
	}
}

// Decode sets v to big-endian integers, and reports whether all are below the modulus.
func (v *Vector) Decode(integers *[Count]*[fp.Bytes]byte) bool {
	var words montgomery.Element
	for lane, integer := range integers {
		if bytes.Compare(integer[:], encodedModulus) >= 0 {
			return false
		}
		for index := range words {
			words[index] = binary.BigEndian.Uint64(integer[fp.Bytes-8*(index+1):])
		}
		v.setWords(lane, &words)
	}
	Multiply(v, v, &fromIntegerFactor)
	return true
}

// SetElements sets each lane to one of the first Count elements.
func (v *Vector) SetElements(elements []fp.Element) {
	for lane := range Count {
		v.setWords(lane, (*montgomery.Element)(&elements[lane]))
	}
	Multiply(v, v, &fromElementFactor)
}

// GetElements is the inverse of SetElements.
func (v *Vector) GetElements() [Count]fp.Element { return v.convertToWords(&toElementFactor) }

// Encode is the inverse of Decode.
func (v *Vector) Encode(integers *[Count]*[fp.Bytes]byte) {
	for lane, words := range v.convertToWords(&toIntegerFactor) {
		for index, word := range words {
			binary.BigEndian.PutUint64(integers[lane][fp.Bytes-8*(index+1):], word)
		}
	}
}

// convertToWords returns the reduced words of v * factor.
func (v *Vector) convertToWords(factor *Vector) (elements [Count]fp.Element) {
	var converted Vector
	Multiply(&converted, v, factor)
	for lane := range elements {
		words := converted.getWords(lane)
		modulus.Add((*montgomery.Element)(&elements[lane]), &words, &montgomery.Element{}) // It reduces a sum below 2p.
	}
	return elements
}

// CopyLane sets one lane of v to that lane of source.
func (v *Vector) CopyLane(source *Vector, lane int) {
	for limb := range v {
		v[limb][lane] = source[limb][lane]
	}
}

// IsZero reports whether every lane is 0 modulo p.
func (v *Vector) IsZero() bool {
	for lane := range Count {
		var usedBits, differentBits uint64
		for limb := range limbCount {
			usedBits |= v[limb][lane]
			differentBits |= v[limb][lane] ^ constants.modulus[limb]
		}
		if usedBits != 0 && differentBits != 0 {
			return false
		}
	}
	return true
}
