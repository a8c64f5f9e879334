package dkg

import (
	"bytes"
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
	sum := s.newCommitmentSum()
	for position, dealing := range dealings {
		if _, err := layout.SplitDealing(dealing, s.threshold, s.shareCount); err != nil {
			return nil, fmt.Errorf("dealings[%d]: %w", position, err)
		}
		if err := sum.addHeader(dealing); err != nil {
			return nil, fmt.Errorf("dealings[%d]: %w", position, err)
		}
	}
	return sum.project().ListCommitments(), nil
}

// AggregateParts returns the public polynomial of the qualified dealings, from any one part of each. It checks encodings
// only, neither proofs nor shares.
//
// Subtotals only save time, and never change the result: they may overlap, be nil, and include other dealings.
func (s *Session) AggregateParts(parts []*Part, subtotals ...*Subtotal) (*Polynomial, error) {
	unsummed := map[int]*Part{}
	for position, part := range parts {
		if err := s.checkOwnPart(part); err != nil {
			return nil, fmt.Errorf("parts[%d]: %w", position, err)
		}
		if unsummed[part.dealer] != nil {
			return nil, fmt.Errorf("parts[%d] is a second part from dealer %d", position, part.dealer)
		}
		unsummed[part.dealer] = part
	}
	sum := s.newCommitmentSum()
	for _, subtotal := range subtotals {
		if subtotal != nil && len(subtotal.parts) > 0 && subtotal.parts[0].session == s {
			sum.addSubtotal(subtotal, unsummed)
		}
	}
	for position, part := range parts {
		if unsummed[part.dealer] == nil {
			continue
		}
		if err := sum.addHeader(part.header); err != nil {
			return nil, fmt.Errorf("parts[%d]: %w", position, err)
		}
	}
	polynomial := sum.project()
	if polynomial.coefficients[0].IsInfinity() {
		return nil, fmt.Errorf("the group key of %d dealings is the identity", len(parts))
	}
	return polynomial, nil
}

// commitmentSum adds the commitments of dealings.
type commitmentSum struct {
	session *Session
	// term is the buffer for one dealing's commitments.
	total, term *curve.Polynomial
	adder       curve.Adder
}

func (s *Session) newCommitmentSum() *commitmentSum {
	return &commitmentSum{session: s, total: curve.NewPolynomial(s.threshold), term: curve.NewPolynomial(s.threshold)}
}

func (c *commitmentSum) addHeader(header []byte) error {
	if err := c.session.decodeCommitments(c.term, header); err != nil {
		return err
	}
	c.adder.Add(c.total, c.term)
	return nil
}

// addSubtotal adds the subtotal's dealings that are in unsummed, by dealer, and deletes them there.
func (c *commitmentSum) addSubtotal(subtotal *Subtotal, unsummed map[int]*Part) {
	c.adder.Add(c.total, subtotal.sum.Clone()) // An addition can change the form of its operands.
	for _, part := range subtotal.parts {
		if expected := unsummed[part.dealer]; expected != nil && bytes.Equal(expected.header, part.header) {
			delete(unsummed, part.dealer)
			continue
		}
		_ = c.session.decodeCommitments(c.term, part.header) // The subtotal has only commitments that decode.
		c.term.Negate()
		c.adder.Add(c.total, c.term)
	}
}

func (c *commitmentSum) project() *Polynomial {
	projected := make([]bls.G1Jac, c.session.threshold)
	for degree, coefficient := range c.total.ListPoints() {
		projected[degree] = curve.ProjectToSubgroup(*new(bls.G1Jac).FromAffine(&coefficient))
	}
	return &Polynomial{coefficients: bls.BatchJacobianToAffineG1(projected)}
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
