package dkg

import (
	"cmp"
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// checkHeader makes every check that needs no secret. It decodes the header into commitments, which are on the curve but may
// be outside the subgroup.
func (s *Session) checkHeader(dealer int, header []byte, commitments *curve.Polynomial) (ephemeralKey *secret.PublicKey, err error) {
	if err := s.decodeCommitments(commitments, header); err != nil {
		return nil, err
	}
	ephemeralKeys, errs := s.checkProofs([]*Part{{dealer: dealer, header: header}})
	return ephemeralKeys[0], errs[0]
}

// checkProofs returns, for each part, either its ephemeral key or the fault in that key, the constant term or their proofs.
func (s *Session) checkProofs(parts []*Part) (ephemeralKeys []*secret.PublicKey, errs []error) {
	errs = make([]error, len(parts))
	keyPoints, constantTerms, proofs := make([]bls.G1Affine, len(parts)), make([]bls.G1Affine, len(parts)), make([][]byte, 0, 2*len(parts))
	for position, part := range parts {
		fields, _ := layout.SplitDealing(part.header, s.threshold, 0) // Every caller has checked the size.
		var keyError, termError error
		keyPoints[position], keyError = curve.DecodeCurvePoint([curve.UncompressedSize]byte(fields.EphemeralKey))
		constantTerms[position], termError = curve.DecodeCurvePoint(*fields.Commitment(0))
		if err := cmp.Or(keyError, termError); err != nil {
			errs[position] = fmt.Errorf("ephemeral key or constant term: %w", err)
		}
		proofs = append(proofs, fields.EphemeralKeyProof, fields.ConstantTermProof)
	}
	ephemeralKeys = secret.NewPublicKeys(keyPoints)
	statements := make([]proof.Statement, 0, len(proofs))
	for position, clearedTerm := range curve.ClearCofactors(constantTerms) {
		if ephemeralKeys[position] == nil {
			errs[position] = cmp.Or(errs[position], errors.New("ephemeral key is the identity, or outside the prime-order subgroup"))
			proofs[2*position] = nil // A proof's points must be in the subgroup.
		}
		dealer := parts[position].dealer
		statements = append(statements, s.newEphemeralKeyStatement(dealer, keyPoints[position]), s.newConstantTermStatement(dealer, clearedTerm))
	}
	isProven := proof.VerifyAll(statements, proofs)
	for position := range parts {
		switch {
		case errs[position] != nil:
		case !isProven[2*position]:
			errs[position] = errors.New("proof of knowledge of the ephemeral key is invalid")
		case !isProven[2*position+1]:
			errs[position] = errors.New("proof of knowledge of the constant term is invalid")
		default:
			continue
		}
		ephemeralKeys[position] = nil
	}
	return ephemeralKeys, errs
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
