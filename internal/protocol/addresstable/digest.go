package addresstable

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
)

const (
	bitsPerLevel = 4
	maxDepth     = 64 / bitsPerLevel
	// maxListedCount is the size up to which the stamps of a range are shorter than the digests of its 16 parts.
	maxListedCount = 20
	// hashBufferSize is a multiple of the sizes of a stamp and of a SHA-256 block.
	hashBufferSize = 1536
)

// KeyRange is the set of keys that share their first 4*Depth bits with FirstKey. The zero value holds all keys.
type KeyRange struct {
	FirstKey uint64
	Depth    uint32
}

// SingleKey returns the range that holds only key.
func SingleKey(key uint64) KeyRange { return KeyRange{FirstKey: key, Depth: maxDepth} }

// IsValid reports whether Depth is at most 16 and FirstKey is the lowest key of the range.
func (r KeyRange) IsValid() bool { return r.Depth <= maxDepth && r.FirstKey&r.getSuffixMask() == 0 }

// LastKey returns the highest key of the range.
func (r KeyRange) LastKey() uint64 { return r.FirstKey | r.getSuffixMask() }

// EstimateCount returns how many of totalCount uniformly distributed keys lie in the range.
func (r KeyRange) EstimateCount(totalCount int) int { return totalCount >> (bitsPerLevel * r.Depth) }

func (r KeyRange) getSuffixMask() uint64 { return math.MaxUint64 >> (bitsPerLevel * r.Depth) }

// Digest summarizes the records of the registered validators in a key range. Hash is zero if Count is zero.
type Digest struct {
	KeyRange
	Count uint32
	Hash  [16]byte
}

// ComputeDigest hashes the stamps in keys.
func (t *Table) ComputeDigest(keys KeyRange) Digest {
	digest := Digest{KeyRange: keys}
	hasher := sha256.New()
	buffer := make([]byte, 0, hashBufferSize)
	for _, stamp := range t.getStamps(keys) {
		if stamp.isZero() {
			continue
		}
		if len(buffer) == hashBufferSize {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
		buffer = binary.BigEndian.AppendUint64(buffer, stamp.Key)
		buffer = binary.BigEndian.AppendUint64(buffer, stamp.Version)
		buffer = binary.BigEndian.AppendUint64(buffer, stamp.HashPrefix)
		digest.Count++
	}
	hasher.Write(buffer)
	if digest.Count > 0 {
		copy(digest.Hash[:], hasher.Sum(nil))
	}
	return digest
}

// Reconcile is one stateless step of anti-entropy: it returns the stamps and digests that answer a peer's digest.
// If both sides keep answering, the exchange ends after each has announced every record that the other lacks.
func (t *Table) Reconcile(remote Digest) (stamps []Stamp, digests []Digest) {
	local := t.ComputeDigest(remote.KeyRange)
	if local == remote {
		return nil, nil
	}
	smallerCount, largerCount := min(local.Count, remote.Count), max(local.Count, remote.Count)
	if largerCount > maxListedCount && smallerCount > largerCount/2 && remote.Depth < maxDepth {
		part := KeyRange{FirstKey: remote.FirstKey, Depth: remote.Depth + 1}
		for range 1 << bitsPerLevel {
			digests = append(digests, t.ComputeDigest(part))
			part.FirstKey = part.LastKey() + 1
		}
		return nil, digests
	}
	stamps = slices.DeleteFunc(slices.Clone(t.getStamps(remote.KeyRange)), Stamp.isZero)
	if remote.Count > 0 {
		// The peer answers an empty digest with its stamps and no further digest.
		digests = []Digest{{KeyRange: remote.KeyRange}}
	}
	return stamps, digests
}
