package dkg

import (
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// checkHeader makes every check that needs no secret. It decodes the header into commitments, which are on the curve but may
// be outside the subgroup.
func (s *Session) checkHeader(dealer int, header []byte, commitments *curve.Polynomial) (ephemeralKey *secret.PublicKey, err error) {
	if err := s.decodeCommitments(commitments, header); err != nil {
		return nil, err
	}
	fields, _ := layout.SplitDealing(header, s.threshold, 0) // Every caller has checked the size.
	ephemeralKey, err = secret.DecodeUncompressedKey([curve.UncompressedSize]byte(fields.EphemeralKey))
	if err != nil {
		return nil, fmt.Errorf("ephemeral key: %w", err)
	}
	if !s.newEphemeralKeyStatement(dealer, ephemeralKey.Point).Verify(fields.EphemeralKeyProof) {
		return nil, errors.New("proof of knowledge of the ephemeral key is invalid")
	}
	constantTerm, _ := curve.DecodeCurvePoint(*fields.Commitment(0)) // It is valid, like all commitments.
	if !s.newConstantTermStatement(dealer, constantTerm).Verify(fields.ConstantTermProof) {
		return nil, errors.New("proof of knowledge of the constant term is invalid")
	}
	return ephemeralKey, nil
}

// decodeCommitments fills commitments, so that a batch needs one buffer and not a decoded copy of each dealing.
func (s *Session) decodeCommitments(commitments *curve.Polynomial, header []byte) error {
	return commitments.Decode(header[layout.DealingSize(0, 0):s.HeaderSize()])
}

// shareEquation is h * (sum of index^k * commitments[k] - share * G) = O, summed over several share indexes with secret
// random weights, so that errors cannot cancel. It must be created after all shares that it checks are fixed.
type shareEquation struct {
	indexes   []int
	evaluator *curve.Evaluator
}

func newShareEquation(indexes []int, threshold int) shareEquation {
	return shareEquation{indexes: indexes, evaluator: curve.NewEvaluator(indexes, threshold)}
}

// combineShares returns the weighted sum of one share per index.
func (e shareEquation) combineShares(shares []Share) (sum secret.Scalar, err error) {
	for position, index := range e.indexes {
		scalar, err := shares[position].decodeScalar(index)
		if err != nil {
			return secret.Scalar{}, err
		}
		sum = sum.Add(scalar.Multiply(secret.NewScalar(e.evaluator.Weights[position])))
	}
	return sum, nil
}

// computeResidual returns the equation's left side, which is linear in both arguments.
func (e shareEquation) computeResidual(commitments []bls.G1Affine, combinedShare secret.Scalar) bls.G1Jac {
	residual := e.evaluator.Evaluate(commitments)
	// The product is public: the commitments determine it for valid shares, and a complaint reveals invalid ones.
	publicShare := combinedShare.MultiplyToPublic(curve.Generator)
	residual.AddMixed(publicShare.Neg(&publicShare))
	return *residual.ClearCofactor(&residual)
}

func isIdentity(point bls.G1Jac) bool { return point.Z.IsZero() }

// checkShares checks one share for each of indexes.
func checkShares(commitments []bls.G1Affine, indexes []int, shares []Share) error {
	equation := newShareEquation(indexes, len(commitments))
	combinedShare, err := equation.combineShares(shares)
	switch {
	case err != nil:
		return err
	case isIdentity(equation.computeResidual(commitments, combinedShare)):
		return nil
	case len(indexes) == 1:
		return fmt.Errorf("share %d does not match the commitments", indexes[0])
	}
	return fmt.Errorf("one of %d shares from index %d does not match the commitments", len(indexes), indexes[0])
}
