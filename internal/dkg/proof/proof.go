// Package proof implements one Fiat-Shamir proof of knowledge of a scalar w with Images[i] = w * Bases[i] for all i:
// a Schnorr proof for one base, and a Chaum-Pedersen (DLEQ) proof for two.
//
// Invariant: callers pass only subgroup points. The proof is unsound for a point with a torsion component.
package proof

import (
	"crypto/sha256"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
)

const (
	// Size is the size of a proof in bytes: the challenge, then the response.
	Size = curve.ShortScalarSize + curve.ScalarSize

	nonceDomain = "tuvara/dkg/proof-nonce/v1"
)

// Statement is the public input of a proof.
type Statement struct {
	// Domain separates the uses of the proof. It determines the lengths of the other fields.
	Domain string
	// Context identifies the ceremony and the prover.
	Context []byte
	Bases   []bls.G1Affine
	Images  []bls.G1Affine
}

// Prove returns a deterministic proof. The nonce hashes the witness and the whole statement, so no nonce answers two
// challenges.
func (s Statement) Prove(witness secret.Scalar) []byte {
	transcript, encodedWitness := s.encode(), witness.Bytes()
	nonce := secret.HashToScalar(nonceDomain, slices.Concat(encodedWitness[:], transcript))
	for _, base := range s.Bases {
		// A few leaked bits of many nonces reveal the witness.
		transcript = appendPoint(transcript, nonce.MultiplyToPublic(base))
	}
	challenge := computeChallenge(transcript)
	challengeScalar := curve.ExpandShortScalar(challenge)
	response := secret.ReduceScalar(challengeScalar.Bytes()).Multiply(witness).Add(nonce).Bytes()
	return slices.Concat(challenge[:], response[:])
}

// Verify reports whether encoded is a canonical, valid proof of the statement.
func (s Statement) Verify(encoded []byte) bool {
	return VerifyAll([]Statement{s}, [][]byte{encoded})[0]
}

// VerifyAll returns the exact verdict of [Statement.Verify] for each statement and its proof. Many statements whose only base is
// the generator take a fraction of the time.
func VerifyAll(statements []Statement, proofs [][]byte) []bool {
	verdicts := make([]bool, len(statements))
	var differences []curve.Difference
	for position, encoded := range proofs {
		var response fr.Element
		if len(encoded) != Size || response.SetBytesCanonical(encoded[curve.ShortScalarSize:]) != nil {
			continue
		}
		verdicts[position] = true
		for index, base := range statements[position].Bases {
			differences = append(differences, curve.Difference{
				Scalar: response, Base: base, ShortScalar: [curve.ShortScalarSize]byte(encoded), Point: statements[position].Images[index],
			})
		}
	}
	noncePoints := curve.ComputeDifferences(differences)
	for position, statement := range statements {
		if !verdicts[position] {
			continue
		}
		transcript := statement.encode()
		for range statement.Bases {
			transcript = appendPoint(transcript, noncePoints[0])
			noncePoints = noncePoints[1:]
		}
		verdicts[position] = computeChallenge(transcript) == [curve.ShortScalarSize]byte(proofs[position])
	}
	return verdicts
}

func (s Statement) encode() []byte {
	transcript := slices.Concat([]byte(s.Domain), []byte{0}, s.Context)
	for index, base := range s.Bases {
		transcript = appendPoint(appendPoint(transcript, base), s.Images[index])
	}
	return transcript
}

func appendPoint(transcript []byte, point bls.G1Affine) []byte {
	encoded := point.Bytes()
	return append(transcript, encoded[:]...)
}

func computeChallenge(transcript []byte) [curve.ShortScalarSize]byte {
	digest := sha256.Sum256(transcript)
	return [curve.ShortScalarSize]byte(digest[:])
}
