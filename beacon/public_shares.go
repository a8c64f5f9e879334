package beacon

import (
	"fmt"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/internal/curve"
)

// PublicShares checks partial signatures against an epoch's public polynomial, without computing any share's public key
// by itself. It is safe for concurrent use.
type PublicShares struct {
	polynomial []bls.G1Affine
}

// ParsePublicShares decodes a certificate's commitments, by the rules of dkg.ParsePolynomial.
func ParsePublicShares[P ~[48]byte](commitments []P) (*PublicShares, error) {
	polynomial, err := curve.DecodePolynomial(commitments)
	if err != nil {
		return nil, err
	}
	return &PublicShares{polynomial: polynomial}, nil
}

// Verify returns nil if each of member's partial signatures is valid. It needs one pairing check.
func (p *PublicShares) Verify(message []byte, member MemberSignature) error {
	if len(p.FindInvalid(message, []MemberSignature{member})) > 0 {
		return fmt.Errorf("one of the %d partial signatures from share index %d does not match the message", member.Weight(), member.firstIndex)
	}
	return nil
}

// FindInvalid returns the ascending positions of the members that have an invalid partial signature. It never names a
// valid member. One invalid member among n takes about 1.5*log2(n) pairing checks, and any number fewer than 2n.
// That is up to three times as long as separate checks, so omit the named members from later calls.
//
// The identity is the valid partial signature of a share of 0, although [Verify] refuses that share's public key.
func (p *PublicShares) FindInvalid(message []byte, members []MemberSignature) (invalid []int) {
	messagePoint := hashToPoint(message)
	var wellFormed []int
	for position, member := range members {
		if member.isWellFormed() {
			wellFormed = append(wellFormed, position)
		} else {
			invalid = append(invalid, position)
		}
	}
	invalid = append(invalid, curve.Bisect(wellFormed, func(positions []int) bool {
		selected := make([]MemberSignature, len(positions))
		for offset, position := range positions {
			selected[offset] = members[position]
		}
		return p.checkCombination(messagePoint, selected)
	})...)
	slices.Sort(invalid)
	return invalid
}

func (p *PublicShares) checkCombination(messagePoint bls.G2Affine, members []MemberSignature) bool {
	indexes, points := flattenMembers(members)
	evaluator := curve.NewEvaluator(indexes, len(p.polynomial))
	signature := curve.SumShortG2Multiples(points, evaluator.Weights)
	return curve.IsSignature(curve.ToAffine(evaluator.Evaluate(p.polynomial)), messagePoint, *toAffine(signature))
}
