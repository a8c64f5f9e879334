package dkg

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// Deal returns the dealing of the member with share index dealer. All randomness derives from the secret seed, the
// ceremony ID and dealer, so a member with an empty disk reproduces the same bytes. It panics if dealer is out of range.
func (s *Session) Deal(dealer int, seed [32]byte) []byte {
	s.requireIndexes(dealer)
	encoded := make([]byte, s.DealingSize())
	fields, _ := layout.SplitDealing(encoded, s.threshold, len(s.keys)) // The length is correct by construction.

	coefficients := make([]secret.Scalar, s.threshold)
	commitments := make([]bls.G1Affine, s.threshold)
	for degree := range coefficients {
		coefficients[degree] = s.deriveScalar(coefficientDomain, seed, dealer, degree)
		commitments[degree] = coefficients[degree].MultiplyToPublic(curve.Generator)
		*fields.Commitment(degree) = commitments[degree].RawBytes()
	}
	constantTermWitness := secret.NewScalar(curve.EffectiveCofactor).Multiply(coefficients[0])
	copy(fields.ConstantTermProof, s.newConstantTermStatement(dealer, commitments[0]).Prove(constantTermWitness))

	ephemeralSecret := s.deriveScalar(ephemeralSecretDomain, seed, dealer)
	ephemeralKey := ephemeralSecret.MultiplyToPublic(curve.Generator)
	copy(fields.EphemeralKey, ephemeralKey.Marshal())
	copy(fields.EphemeralKeyProof, s.newEphemeralKeyStatement(dealer, ephemeralKey).Prove(ephemeralSecret))

	for recipient := 1; recipient <= len(s.keys); recipient++ {
		key, err := s.decodeKey(recipient)
		if err != nil {
			continue // The ciphertext stays zero: anyone could compute the pad of a low-order key.
		}
		sharedPoint := ephemeralSecret.ComputeSharedPoint(key)
		share := evaluateShare(coefficients, recipient)
		*fields.Ciphertext(recipient) = s.applyPad(share, dealer, recipient, ephemeralKey, sharedPoint)
	}
	return encoded
}

func (s *Session) deriveScalar(domain string, seed [32]byte, indexes ...int) secret.Scalar {
	return secret.HashToScalar(domain, slices.Concat(seed[:], proof.EncodeContext(s.ceremonyID, indexes...)))
}

// newConstantTermStatement states knowledge of the logarithm of h * commitment, which has no torsion component.
func (s *Session) newConstantTermStatement(dealer int, commitment bls.G1Affine) proof.Statement {
	commitment.ClearCofactor(&commitment)
	return proof.NewKnowledgeStatement(proof.ConstantTermDomain, s.ceremonyID, dealer, commitment)
}

func (s *Session) newEphemeralKeyStatement(dealer int, ephemeralKey bls.G1Affine) proof.Statement {
	return proof.NewKnowledgeStatement(proof.EphemeralKeyDomain, s.ceremonyID, dealer, ephemeralKey)
}

func evaluateShare(coefficients []secret.Scalar, index int) Share {
	var value secret.Scalar
	point := secret.NewScalar(uint64(index))
	for degree := len(coefficients) - 1; degree >= 0; degree-- {
		value = value.Multiply(point).Add(coefficients[degree])
	}
	return value.Bytes()
}
