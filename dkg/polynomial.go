package dkg

import (
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// AggregateCommitments returns the public polynomial of the qualified dealings as compressed subgroup points, constant
// term first. The constant term is the group key. It checks encodings only, neither proofs nor shares.
func (s *Session) AggregateCommitments(dealings [][]byte) ([][48]byte, error) {
	if len(dealings) == 0 {
		return nil, errors.New("dealing count is 0, expected at least 1")
	}
	sums := make([]bls.G1Jac, s.threshold)
	for position, dealing := range dealings {
		_, commitments, err := s.decodeCommitments(dealing)
		if err != nil {
			return nil, fmt.Errorf("dealings[%d]: %w", position, err)
		}
		for degree := range sums {
			sums[degree].AddMixed(&commitments[degree])
		}
	}
	polynomial := make([][48]byte, s.threshold)
	for degree, sum := range sums {
		polynomial[degree] = curve.Compress(curve.ProjectToSubgroup(sum))
	}
	return polynomial, nil
}

// Polynomial is a decoded public polynomial.
type Polynomial struct {
	coefficients []bls.G1Affine
}

// ParsePolynomial decodes compressed commitments, constant term first. All must be subgroup points, and the constant
// term must not be the identity.
func ParsePolynomial[P ~[48]byte](commitments []P) (*Polynomial, error) {
	coefficients, err := curve.DecodePolynomial(commitments)
	if err != nil {
		return nil, err
	}
	return &Polynomial{coefficients: coefficients}, nil
}

// PublicShare returns the compressed public key of the share with the given index; index 0 gives the group key.
// It panics on a negative index.
func (p *Polynomial) PublicShare(index int) [48]byte {
	switch {
	case index < 0:
		panic(fmt.Sprintf("share index is %d, expected at least 0", index))
	case index == 0:
		return p.coefficients[0].Bytes()
	}
	return curve.Compress(curve.EvaluatePolynomial(p.coefficients, index))
}
