package dissemination

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
)

const wordBitCount = 64

// dealerSet is a set of positions without weights, so that its operations take one step for 64 members. The operands of an
// operation have the same length.
type dealerSet []uint64

func newDealerSet(memberCount int) dealerSet {
	return make(dealerSet, (memberCount+wordBitCount-1)/wordBitCount)
}

// decodeDealerSet returns false if bitmap is too long, or names a position above memberCount.
func decodeDealerSet(bitmap []byte, memberCount int) (dealerSet, bool) {
	size := len(bitmap)
	if size > 0 && (size-1)*8+max(1, bits.Len8(bitmap[size-1])) > memberCount {
		return nil, false
	}
	set := newDealerSet(memberCount)
	for index, value := range bitmap {
		set[index/8] |= uint64(value) << (index % 8 * 8)
	}
	return set, true
}

func (s dealerSet) encode() []byte {
	bitmap := make([]byte, 0, len(s)*8)
	for _, word := range s {
		bitmap = binary.LittleEndian.AppendUint64(bitmap, word)
	}
	return bytes.TrimRight(bitmap, "\x00")
}

func locateBit(dealer int) (wordIndex int, mask uint64) {
	return (dealer - 1) / wordBitCount, 1 << ((dealer - 1) % wordBitCount)
}

func (s dealerSet) contains(dealer int) bool {
	index, mask := locateBit(dealer)
	return s[index]&mask != 0
}

func (s dealerSet) add(dealer int) {
	index, mask := locateBit(dealer)
	s[index] |= mask
}

func (s dealerSet) remove(dealer int) {
	index, mask := locateBit(dealer)
	s[index] &^= mask
}

func (s dealerSet) addAll(other dealerSet) {
	for index, word := range other {
		s[index] |= word
	}
}

func (s dealerSet) countDifference(other dealerSet) (count int) {
	for index, word := range s {
		count += bits.OnesCount64(word &^ other[index])
	}
	return count
}

func (s dealerSet) isSubsetOf(other dealerSet) bool {
	for index, word := range s {
		if word&^other[index] != 0 {
			return false
		}
	}
	return true
}

// iterateDifference yields the positions that other lacks, in ascending order.
func (s dealerSet) iterateDifference(other dealerSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range s {
			for word := s[index] &^ other[index]; word != 0; word &= word - 1 {
				if !yield(index*wordBitCount + bits.TrailingZeros64(word) + 1) {
					return
				}
			}
		}
	}
}
