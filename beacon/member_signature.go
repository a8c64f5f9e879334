package beacon

import (
	"fmt"
	"math"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

// Encoding is the wire form of a partial signature. Its value is the size in bytes.
type Encoding int

const (
	// Compressed is the form of a [Signature].
	Compressed Encoding = 96
	// Uncompressed saves the receiver a square root, which is about half of an aggregation's time.
	Uncompressed Encoding = 192
)

// MemberSignature holds a member's partial signatures of one message, one for each of its consecutive shares. They are
// points on the curve, but only [PublicShares] shows that they are valid. It is immutable.
type MemberSignature struct {
	firstIndex int
	points     []bls.G2Affine
}

// SignShares signs message under the shares with the indexes firstIndex, firstIndex+1 and so on. The shares have one hash
// to the curve and one table in common.
func SignShares(firstIndex int, shares []dkg.Share, message []byte) MemberSignature {
	return HashMessage(message).SignShares(firstIndex, shares)
}

// SignShares is the function [SignShares] without the hashing.
func (m HashedMessage) SignShares(firstIndex int, shares []dkg.Share) MemberSignature {
	scalars := make([]secret.Scalar, len(shares))
	for position, share := range shares {
		scalars[position] = secret.ReduceScalar(share)
	}
	return MemberSignature{firstIndex: firstIndex, points: secret.SignPoint(m.point, scalars...)}
}

// DecodeMemberSignature is the inverse of Encode. Take firstIndex and weight from the committee, not from the sender.
func DecodeMemberSignature(firstIndex, weight int, encoding Encoding, encoded []byte) (MemberSignature, error) {
	switch {
	case encoding != Compressed && encoding != Uncompressed:
		return MemberSignature{}, fmt.Errorf("encoding is %d, expected %d or %d", encoding, Compressed, Uncompressed)
	case firstIndex < 1 || weight < 1 || weight > math.MaxInt-firstIndex:
		return MemberSignature{}, fmt.Errorf("first share index is %d and weight %d, expected at least 1", firstIndex, weight)
	case len(encoded)%int(encoding) != 0 || len(encoded)/int(encoding) != weight:
		return MemberSignature{}, fmt.Errorf("partial signatures have %d bytes, expected %d times %d", len(encoded), weight, encoding)
	}
	points := make([]bls.G2Affine, weight)
	for position := range points {
		var err error
		if next := encoded[position*int(encoding):]; encoding == Compressed {
			points[position], err = decodeSignature(Signature(next), bls.NoSubgroupChecks())
		} else {
			points[position], err = curve.DecodeG2CurvePoint([Uncompressed]byte(next))
		}
		if err != nil {
			return MemberSignature{}, fmt.Errorf("share index %d: %w", firstIndex+position, err)
		}
	}
	return MemberSignature{firstIndex: firstIndex, points: points}, nil
}

// Encode concatenates the partial signatures.
func (s MemberSignature) Encode(encoding Encoding) []byte {
	encoded := make([]byte, 0, len(s.points)*int(encoding))
	for _, point := range s.points {
		if encoding == Compressed {
			compressed := point.Bytes()
			encoded = append(encoded, compressed[:]...)
		} else {
			encoded = append(encoded, point.Marshal()...)
		}
	}
	return encoded
}

// FirstIndex returns the share index of the first partial signature.
func (s MemberSignature) FirstIndex() int { return s.firstIndex }

// Weight returns the number of partial signatures.
func (s MemberSignature) Weight() int { return len(s.points) }

// ListPartials returns the partial signatures in share index order.
func (s MemberSignature) ListPartials() []Partial {
	partials := make([]Partial, len(s.points))
	for position, point := range s.points {
		partials[position] = Partial{ShareIndex: s.firstIndex + position, Signature: point.Bytes()}
	}
	return partials
}

// AggregateMembers is [Aggregate] for the first threshold partial signatures of members. Pass the result to Verify, and
// if that fails, members to [PublicShares.FindInvalid].
func AggregateMembers(threshold int, members []MemberSignature) (Signature, error) {
	indexes, points := flattenMembers(members)
	if threshold < 1 || threshold > len(points) {
		return Signature{}, fmt.Errorf("threshold is %d, expected 1 to the partial signature count %d", threshold, len(points))
	}
	return interpolate(indexes[:threshold], points[:threshold])
}

func flattenMembers(members []MemberSignature) (indexes []int, points []bls.G2Affine) {
	for _, member := range members {
		for position := range member.points {
			indexes = append(indexes, member.firstIndex+position)
		}
		points = append(points, member.points...)
	}
	return indexes, points
}

func (s MemberSignature) isWellFormed() bool {
	return s.firstIndex >= 1 && len(s.points) > 0 &&
		!slices.ContainsFunc(s.points, func(point bls.G2Affine) bool { return !point.IsInSubGroup() })
}
