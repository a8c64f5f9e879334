package dkg_test

import (
	"bytes"
	"crypto/subtle"
	"math/big"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/polynomial"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// chosenPolynomial has the commitments coefficients[k] * G + torsion.
type chosenPolynomial struct {
	coefficients polynomial.Polynomial
	torsion      bls.G1Affine
}

// drawChosenPolynomial draws from 0 and the six units ±lambda^j, so that the commitments of colluding dealers are equal,
// opposite, or mapped to each other by a combination's automorphisms.
func drawChosenPolynomial(t *rapid.T, length int) chosenPolynomial {
	unit := curve.ExpandShortScalar([curve.ShortScalarSize]byte{7: 1, 15: 1}) // 1 + lambda has order 6.
	values := []fr.Element{fr.One()}
	for len(values) < 6 {
		values = append(values, *new(fr.Element).Mul(&values[len(values)-1], &unit))
	}
	// One identity commitment already selects the portable additions, so half of the polynomials have none.
	if rapid.Bool().Draw(t, "hasZeros") {
		values = append(values, fr.Element{}, fr.Element{}, fr.Element{})
	}
	torsionPoints := []bls.G1Affine{{}, {Y: fp.NewElement(2)}, curve.ToAffine(bls.GeneratePointNotInG1(fp.NewElement(1)))}
	return chosenPolynomial{
		coefficients: rapid.SliceOfN(rapid.SampledFrom(values), length, length).Draw(t, "coefficients"),
		torsion:      rapid.SampledFrom(torsionPoints).Draw(t, "torsion"),
	}
}

func multiplyGenerator(scalar fr.Element) *bls.G1Affine {
	return new(bls.G1Affine).ScalarMultiplicationBase(scalar.BigInt(new(big.Int)))
}

// replacePolynomial returns a version 3 dealing of chosen that is valid for recipient, and the recipient's shares.
func replacePolynomial(t require.TB, committee *dkgtest.Committee, dealer, recipient int, chosen chosenPolynomial) ([]byte, []dkg.Share) {
	session, dealing := committee.Session, slices.Clone(committee.Dealings[dealer-1])
	shares := dkgtest.VerifyDealing(session, dealer, dealing, recipient, committee.Secrets[recipient-1]).Shares
	fields, err := layout.SplitDealing(dealing, session.Threshold(), session.ShareCount())
	require.NoError(t, err)
	for degree, coefficient := range chosen.coefficients {
		*fields.Commitment(degree) = new(bls.G1Affine).Add(multiplyGenerator(coefficient), &chosen.torsion).RawBytes()
	}
	witness := *new(fr.Element).Mul(&chosen.coefficients[0], new(fr.Element).SetUint64(curve.EffectiveCofactor))
	statement := proof.NewKnowledgeStatement("tuvara/dkg/constant-term-proof/v3", session.CeremonyID(), dealer, *multiplyGenerator(witness))
	copy(fields.ConstantTermProof, statement.Prove(secret.ReduceScalar(witness.Bytes())))
	firstIndex, _ := session.ShareRange(recipient)
	for offset := range shares {
		ciphertext := fields.Ciphertext(firstIndex + offset)[:]
		subtle.XORBytes(ciphertext, ciphertext, shares[offset][:])
		value := chosen.coefficients.Eval(new(fr.Element).SetInt64(int64(firstIndex + offset)))
		shares[offset] = value.Bytes()
		subtle.XORBytes(ciphertext, ciphertext, shares[offset][:])
	}
	return dealing, shares
}

// The expected values come from scalar arithmetic, so they share no point formula with the checks.
func TestChosenPolynomialsGetExactVerdictsAndSums(t *testing.T) {
	committee := getWeightedCommittee()
	session := committee.Session
	rapid.Check(t, func(t *rapid.T) {
		recipient := rapid.SampledFrom([]int{1, 2, 3, 16}).Draw(t, "recipient")
		firstIndex, weight := session.ShareRange(recipient)
		pool := []chosenPolynomial{drawChosenPolynomial(t, session.Threshold()), drawChosenPolynomial(t, session.Threshold())}
		cheaters := rapid.SliceOfN(rapid.IntRange(1, 9), 0, 3).Draw(t, "cheaters")
		var parts []*dkg.Part
		var expectedShares [][]dkg.Share
		expectedSum := make(polynomial.Polynomial, session.Threshold())
		for dealer := 1; dealer <= 9; dealer++ {
			chosen := pool[rapid.IntRange(0, len(pool)-1).Draw(t, "polynomial")]
			dealing, shares := replacePolynomial(t, committee, dealer, recipient, chosen)
			if slices.Contains(cheaters, dealer) {
				difference := rapid.SampledFrom([]int64{1, -1}).Draw(t, "difference")
				dealing, shares = dkgtest.OffsetShare(session, dealing, firstIndex+weight-1, shares[weight-1], difference), nil
			}
			sent := dkgtest.ExtractPart(session, dealer, dealing, recipient)
			header, err := session.UnpackHeader(sent.PackHeader())
			require.NoError(t, err)
			part, err := session.ParsePart(dealer, sent.Digest(), recipient, header, sent.Opening())
			require.NoError(t, err)
			parts, expectedShares = append(parts, part), append(expectedShares, shares)
			expectedSum.Add(expectedSum, chosen.coefficients)
		}
		verdicts, subtotal, err := session.VerifyParts(recipient, committee.Secrets[recipient-1], parts)
		require.NoError(t, err)
		for position, verdict := range verdicts {
			if !slices.Equal(verdict.Shares, expectedShares[position]) || bytes.Equal(verdict.Complaint, []byte{layout.KindMalformedDealing}) {
				t.Fatalf("dealing %d gives %d shares and the complaint %x, with cheaters %v", position+1, len(verdict.Shares), verdict.Complaint, cheaters)
			}
			if verdict.Shares == nil {
				require.NoError(t, session.VerifyComplaint(position+1, parts[position].Abridge(), recipient, verdict.Complaint))
			}
		}
		sum, err := session.AggregateParts(parts, rapid.SampledFrom([]*dkg.Subtotal{subtotal, nil}).Draw(t, "subtotal"))
		if expectedSum[0].IsZero() {
			requireErrorContains(t, err, "is the identity")
			return
		}
		require.NoError(t, err)
		for degree, commitment := range sum.ListCommitments() {
			if expected := multiplyGenerator(expectedSum[degree]).Bytes(); commitment != expected {
				t.Fatalf("commitment %d of the sum is %x, expected %x", degree, commitment, expected)
			}
		}
	})
}
