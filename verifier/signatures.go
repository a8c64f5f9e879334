package verifier

import (
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// VerifyRound checks a beacon round's signature under its epoch's group key, and returns its randomness.
func VerifyRound(groupKey chain.Point, round uint64, signature beacon.Signature) (chain.Hash, error) {
	if round == 0 {
		return chain.Hash{}, errors.New("round is 0, expected at least 1")
	}
	if err := beacon.Verify(groupKey, beacon.RoundMessage(round), signature); err != nil {
		return chain.Hash{}, fmt.Errorf("round %d: %w", round, err)
	}
	return signature.Randomness(), nil
}

// ThresholdKey checks the partial signatures of one epoch. It is safe for concurrent use.
//
// The message of each method comes from [beacon.UserMessage] or [beacon.RoundMessage].
type ThresholdKey struct {
	polynomial *dkg.Polynomial
	threshold  int
	shareCount int
}

// NewThresholdKey decodes the commitments of a verified success certificate of an epoch with shareCount shares, which
// is the announcement's total weight.
func NewThresholdKey(commitments []chain.Point, shareCount int) (*ThresholdKey, error) {
	if shareCount < len(commitments) || shareCount > chain.MaxTotalWeight {
		return nil, fmt.Errorf("shareCount is %d, expected the commitment count %d to %d", shareCount, len(commitments), chain.MaxTotalWeight)
	}
	polynomial, err := dkg.ParsePolynomial(commitments)
	if err != nil {
		return nil, err
	}
	return &ThresholdKey{polynomial: polynomial, threshold: len(commitments), shareCount: shareCount}, nil
}

// VerifyPartial checks one share's signature on message.
func (k *ThresholdKey) VerifyPartial(message []byte, partial beacon.Partial) error {
	if err := k.checkShareIndex(partial.ShareIndex); err != nil {
		return err
	}
	if err := beacon.Verify(k.polynomial.PublicShare(partial.ShareIndex), message, partial.Signature); err != nil {
		return fmt.Errorf("share index %d: %w", partial.ShareIndex, err)
	}
	return nil
}

// AggregatePartials returns the group's signature on message. It needs at least the threshold of distinct shares'
// partial signatures, and checks only their aggregate: after an error, VerifyPartial identifies the invalid ones.
func (k *ThresholdKey) AggregatePartials(message []byte, partials []beacon.Partial) (beacon.Signature, error) {
	if len(partials) < k.threshold || len(partials) > k.shareCount {
		return beacon.Signature{}, fmt.Errorf("partial signature count is %d, expected %d to %d", len(partials), k.threshold, k.shareCount)
	}
	for _, partial := range partials {
		// Torsion components can cancel in the aggregate, and libraries multiply such points differently.
		if err := errors.Join(k.checkShareIndex(partial.ShareIndex), partial.Signature.Validate()); err != nil {
			return beacon.Signature{}, err
		}
	}
	signature, err := beacon.Aggregate(partials)
	if err != nil {
		return beacon.Signature{}, err
	}
	if err := beacon.Verify(k.polynomial.PublicShare(0), message, signature); err != nil {
		return beacon.Signature{}, fmt.Errorf("aggregate of %d partial signatures: %w", len(partials), err)
	}
	return signature, nil
}

func (k *ThresholdKey) checkShareIndex(shareIndex int) error {
	if shareIndex < 1 || shareIndex > k.shareCount {
		return fmt.Errorf("share index is %d, expected 1 to %d", shareIndex, k.shareCount)
	}
	return nil
}
