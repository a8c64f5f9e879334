package dkg

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// Deal returns the encoded dealing of the member dealer. All randomness derives from the secret seed, the
// ceremony ID and dealer, so a member with an empty disk reproduces the same bytes. It panics if dealer is out of range.
func (s *Session) Deal(dealer int, seed [32]byte) []byte {
	s.requireMembers(dealer)
	encoded := make([]byte, s.DealingSize())
	fields, _ := layout.SplitDealing(encoded, s.threshold, s.shareCount) // The length is correct by construction.

	coefficients := make([]secret.Scalar, s.threshold)
	commitments := make([]bls.G1Affine, s.threshold)
	for degree := range coefficients {
		coefficients[degree] = s.deriveScalar(s.domains.coefficient, seed, dealer, degree)
		commitments[degree] = coefficients[degree].MultiplyToPublic(curve.Generator)
		*fields.Commitment(degree) = commitments[degree].RawBytes()
	}
	constantTermWitness := secret.NewScalar(curve.EffectiveCofactor).Multiply(coefficients[0])
	copy(fields.ConstantTermProof, s.newConstantTermStatement(dealer, curve.ClearCofactors(commitments[:1])[0]).Prove(constantTermWitness))

	ephemeralSecret := s.deriveScalar(s.domains.ephemeralSecret, seed, dealer)
	ephemeralKey := ephemeralSecret.MultiplyToPublic(curve.Generator)
	copy(fields.EphemeralKey, ephemeralKey.Marshal())
	copy(fields.EphemeralKeyProof, s.newEphemeralKeyStatement(dealer, ephemeralKey).Prove(ephemeralSecret))

	for recipients := range slices.Chunk(listConsecutiveIndexes(1, len(s.members)), curve.MaxLockstepCount) {
		keys := s.decodeKeys(recipients)
		for position, sharedPoint := range ephemeralSecret.ComputeSharedPoints(keys...) {
			if keys[position] == nil {
				continue // The ciphertexts stay zero: anyone could compute the pad of a low-order key.
			}
			channel := s.newChannel(dealer, recipients[position], ephemeralKey, sharedPoint)
			for _, index := range s.listShareIndexes(recipients[position]) {
				*fields.Ciphertext(index) = channel.applyPad(secret.EvaluatePolynomial(coefficients, index).Bytes(), index)
			}
		}
	}
	return encoded
}

// decodeKeys returns nil for each member for which decodeKey fails.
func (s *Session) decodeKeys(members []int) []*secret.PublicKey {
	points := make([]bls.G1Affine, len(members))
	for position, member := range members {
		points[position], _ = curve.DecompressCurvePoint(s.members[member-1].EncryptionKey) // An error leaves the identity.
	}
	return secret.NewPublicKeys(points)
}

func (s *Session) deriveScalar(domain string, seed [32]byte, indexes ...int) secret.Scalar {
	return secret.HashToScalar(domain, slices.Concat(seed[:], proof.EncodeContext(s.ceremonyID, indexes...)))
}

// newConstantTermStatement takes h times the first commitment, which has no torsion component.
func (s *Session) newConstantTermStatement(dealer int, clearedTerm bls.G1Affine) proof.Statement {
	return proof.NewKnowledgeStatement(s.domains.constantTermProof, s.ceremonyID, dealer, clearedTerm)
}

func (s *Session) newEphemeralKeyStatement(dealer int, ephemeralKey bls.G1Affine) proof.Statement {
	return proof.NewKnowledgeStatement(s.domains.ephemeralKeyProof, s.ceremonyID, dealer, ephemeralKey)
}
