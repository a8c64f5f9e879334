package beacon

import (
	"errors"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// SignedRound is a round and its alleged group signature.
type SignedRound struct {
	Round     uint64
	Signature Signature
}

// VerifyRounds returns nil if Verify accepts every round under groupKey. It needs one pairing check for all of them, and
// does not say which round is wrong. Rounds may repeat, and be in any order.
func VerifyRounds(groupKey [48]byte, rounds []SignedRound) error {
	keyPoint, err := decodePublicKey(groupKey)
	if err != nil {
		return err
	}
	messages, signatures := make([]bls.G2Affine, len(rounds)), make([]bls.G2Affine, len(rounds))
	for position, round := range rounds {
		// Each point needs its own subgroup check: a combination misses a component of order 13 once in 13 times.
		if signatures[position], err = decodeSignature(round.Signature); err != nil {
			return err
		}
		messages[position] = *toAffine(mapToCurve(RoundMessage(round.Round)))
	}
	weights := curve.DrawWeights(len(rounds))
	message, signature := curve.SumShortG2Multiples(messages, weights), curve.SumShortG2Multiples(signatures, weights)
	if !curve.IsSignature(keyPoint, *toAffine(*message.ClearCofactor(&message)), *toAffine(signature)) {
		return errors.New("at least one signature does not match its round under the group key")
	}
	return nil
}
