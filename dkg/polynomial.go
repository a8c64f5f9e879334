package dkg

import (
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// AggregateCommitments returns the public polynomial of the qualified dealings as compressed subgroup points, constant
// term first. The constant term is the group key. It checks encodings only, neither proofs nor shares.
func (s *Session) AggregateCommitments(dealings [][]byte) ([][48]byte, error) {
	if len(dealings) == 0 {
		return nil, errors.New("dealing count is 0, expected at least 1")
	}
	headers := make([][]byte, len(dealings))
	for position, dealing := range dealings {
		if _, err := layout.SplitDealing(dealing, s.threshold, s.shareCount); err != nil {
			return nil, fmt.Errorf("dealings[%d]: %w", position, err)
		}
		headers[position] = dealing[:s.HeaderSize()]
	}
	polynomial, err := s.sumCommitments(headers)
	if err != nil {
		return nil, err
	}
	return polynomial.ListCommitments(), nil
}

// AggregateParts returns the public polynomial of the qualified dealings, from any one part of each. It checks encodings
// only, neither proofs nor shares.
func (s *Session) AggregateParts(parts []*Part) (*Polynomial, error) {
	headers, isIncluded := make([][]byte, len(parts)), map[int]bool{}
	for position, part := range parts {
		if err := s.checkOwnPart(part); err != nil {
			return nil, fmt.Errorf("parts[%d]: %w", position, err)
		}
		if isIncluded[part.dealer] {
			return nil, fmt.Errorf("parts[%d] is a second part from dealer %d", position, part.dealer)
		}
		headers[position], isIncluded[part.dealer] = part.header, true
	}
	polynomial, err := s.sumCommitments(headers)
	if err != nil {
		return nil, err
	}
	if polynomial.coefficients[0].IsInfinity() {
		return nil, fmt.Errorf("the group key of %d dealings is the identity", len(parts))
	}
	return polynomial, nil
}

func (s *Session) sumCommitments(headers [][]byte) (*Polynomial, error) {
	sum, commitments := curve.NewPolynomial(s.threshold), curve.NewPolynomial(s.threshold)
	var adder curve.Adder
	for position, header := range headers {
		if err := s.decodeCommitments(commitments, header); err != nil {
			return nil, fmt.Errorf("dealings[%d]: %w", position, err)
		}
		adder.Add(sum, commitments)
	}
	projected := make([]bls.G1Jac, s.threshold)
	for degree, coefficient := range sum.ListPoints() {
		projected[degree] = curve.ProjectToSubgroup(*new(bls.G1Jac).FromAffine(&coefficient))
	}
	return &Polynomial{coefficients: bls.BatchJacobianToAffineG1(projected)}, nil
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

// ListCommitments is the inverse of ParsePolynomial. The first commitment is the group key.
func (p *Polynomial) ListCommitments() [][48]byte {
	commitments := make([][48]byte, len(p.coefficients))
	for degree, coefficient := range p.coefficients {
		commitments[degree] = coefficient.Bytes()
	}
	return commitments
}

// VerifyShares checks each of a member's shares of the group key, which have consecutive indexes from firstIndex.
func (p *Polynomial) VerifyShares(firstIndex int, shares []Share) error {
	if firstIndex < 1 || len(shares) == 0 {
		return fmt.Errorf("first share index is %d and share count %d, expected at least 1", firstIndex, len(shares))
	}
	return checkShares(p.coefficients, listConsecutiveIndexes(firstIndex, len(shares)), shares)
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
