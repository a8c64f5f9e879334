package dkg

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

const redactedText = "[redacted]"

// Share is a secret share: a big-endian scalar below the group order. fmt and log/slog print a placeholder for it,
// except where fmt calls no method: for an unexported struct field, and for the invalid verbs %p and %w, which go vet reports.
type Share [32]byte

// Format prints a placeholder for every valid verb.
func (Share) Format(state fmt.State, _ rune) { fmt.Fprint(state, redactedText) }

// LogValue returns a placeholder.
func (Share) LogValue() slog.Value { return slog.StringValue(redactedText) }

// MarshalJSON always fails, so that a share inside a struct cannot reach a reply or a JSON log.
func (Share) MarshalJSON() ([]byte, error) {
	return nil, errors.New("a secret share cannot be encoded as JSON")
}

// MarshalText always fails, for encoding/xml and other text encoders.
func (Share) MarshalText() ([]byte, error) {
	return nil, errors.New("a secret share cannot be encoded as text")
}

// MarshalBinary always fails, for encoding/gob and other binary encoders.
func (Share) MarshalBinary() ([]byte, error) {
	return nil, errors.New("a secret share cannot be encoded as binary")
}

// PublicShare returns share * G as a compressed G1 point.
func (share Share) PublicShare() [48]byte {
	point := secret.ReduceScalar(share).MultiplyToPublic(curve.Generator)
	return point.Bytes()
}

func (share Share) decodeScalar(index int) (secret.Scalar, error) {
	scalar, isCanonical := secret.DecodeScalar(share)
	if !isCanonical {
		return scalar, fmt.Errorf("share %d is not below the group order", index)
	}
	return scalar, nil
}

// SumShares adds one member's shares from all qualified dealers, which gives its share of the group key.
func SumShares(shares []Share) Share {
	var sum secret.Scalar
	for _, share := range shares {
		sum = sum.Add(secret.ReduceScalar(share))
	}
	return sum.Bytes()
}

// SumWeightedShares is SumShares for a member of any weight: each list holds its shares from one qualified dealer.
func SumWeightedShares(lists [][]Share) ([]Share, error) {
	if len(lists) == 0 {
		return nil, errors.New("share list count is 0, expected at least 1")
	}
	sums := make([]Share, len(lists[0]))
	for position, shares := range lists {
		if len(shares) == 0 || len(shares) != len(sums) {
			return nil, fmt.Errorf("lists[%d] has %d shares, expected the member's weight in every list", position, len(shares))
		}
		for offset, share := range shares {
			sums[offset] = SumShares([]Share{sums[offset], share})
		}
	}
	return sums, nil
}
