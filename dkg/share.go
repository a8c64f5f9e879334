package dkg

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/dkg/internal/curve"
)

const redactedText = "[redacted]"

// Share is a secret share: a big-endian scalar below the group order. fmt and log/slog print a placeholder for it,
// except that fmt cannot call methods of an unexported struct field.
type Share [32]byte

// Format prints a placeholder for every verb.
func (Share) Format(state fmt.State, _ rune) { fmt.Fprint(state, redactedText) }

// LogValue returns a placeholder.
func (Share) LogValue() slog.Value { return slog.StringValue(redactedText) }

// MarshalJSON always fails, so that a share inside a struct cannot reach a reply or a JSON log.
func (Share) MarshalJSON() ([]byte, error) {
	return nil, errors.New("a secret share cannot be encoded as JSON")
}

// PublicShare returns share * G as a compressed G1 point.
func (share Share) PublicShare() [48]byte {
	point := curve.MultiplyBlinded(curve.Generator, *new(fr.Element).SetBytes(share[:]))
	return point.Bytes()
}

func (share Share) decodeScalar(index int) (fr.Element, error) {
	var scalar fr.Element
	if scalar.SetBytesCanonical(share[:]) != nil {
		return scalar, fmt.Errorf("share %d is not below the group order", index)
	}
	return scalar, nil
}

// SumShares adds one member's shares from all qualified dealers, which gives its share of the group key.
func SumShares(shares []Share) Share {
	var sum, term fr.Element
	for _, share := range shares {
		sum.Add(&sum, term.SetBytes(share[:]))
	}
	return sum.Bytes()
}

// RecoverShare interpolates one dealer's share for index from at least Threshold shares, keyed by share index, each
// of which has passed VerifyShare.
func (s *Session) RecoverShare(index int, revealed map[int]Share) (Share, error) {
	indexes := slices.Sorted(maps.Keys(revealed))
	if err := errors.Join(s.checkIndexes(index), s.checkIndexes(indexes...)); err != nil {
		return Share{}, err
	}
	if len(indexes) < s.threshold {
		return Share{}, fmt.Errorf("%d shares are revealed, expected at least %d", len(indexes), s.threshold)
	}
	indexes = indexes[:s.threshold]
	coefficients, err := ComputeLagrangeCoefficients(indexes, index)
	if err != nil {
		return Share{}, err
	}
	var sum fr.Element
	for position, revealer := range indexes {
		term, err := revealed[revealer].decodeScalar(revealer)
		if err != nil {
			return Share{}, err
		}
		sum.Add(&sum, term.Mul(&term, &coefficients[position]))
	}
	return sum.Bytes(), nil
}

// ComputeLagrangeCoefficients returns the weights that interpolate a polynomial at target from its values at the
// distinct, positive indexes.
func ComputeLagrangeCoefficients(indexes []int, target int) ([]fr.Element, error) {
	points := make([]fr.Element, len(indexes))
	for position, index := range indexes {
		if index < 1 {
			return nil, fmt.Errorf("share index is %d, expected at least 1", index)
		}
		points[position].SetInt64(int64(index))
	}
	var targetPoint, factor fr.Element
	targetPoint.SetInt64(int64(target))
	coefficients := make([]fr.Element, len(points))
	for position := range points {
		numerator, denominator := fr.One(), fr.One()
		for other := range points {
			if other != position {
				numerator.Mul(&numerator, factor.Sub(&targetPoint, &points[other]))
				denominator.Mul(&denominator, factor.Sub(&points[position], &points[other]))
			}
		}
		if denominator.IsZero() {
			return nil, fmt.Errorf("share index %d occurs more than once", indexes[position])
		}
		coefficients[position].Div(&numerator, &denominator)
	}
	return coefficients, nil
}
