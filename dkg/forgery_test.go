package dkg

import (
	"slices"
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// These tests forge proofs that do verify, so each fails if its one subgroup or identity check is removed.

// forgeryAttemptCount is enough for several forgeries: one with an order-3 component verifies one time in three.
const forgeryAttemptCount = 30

var orderThreePoint = bls.G1Affine{Y: fp.NewElement(2)}

func newSingleMemberSession(t *testing.T) (*Session, *EncryptionSecret) {
	t.Helper()
	encryptionSecret := DeriveEncryptionSecret([32]byte{})
	session, err := NewSession([32]byte{}, 1, [][48]byte{encryptionSecret.PublicKey()})
	if err != nil {
		t.Fatal(err)
	}
	return session, encryptionSecret
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestForgedComplaintWithTorsionIsRejected(t *testing.T) {
	session, encryptionSecret := newSingleMemberSession(t)
	forgeryCount := 0
	for attempt := range byte(forgeryAttemptCount) {
		dealing := session.Deal(1, [32]byte{attempt})
		ephemeralKey, err := session.checkHeader(1, dealing[:session.HeaderSize()], curve.NewPolynomial(1))
		if err != nil {
			t.Fatal(err)
		}
		sharedPoint := encryptionSecret.scalar.MultiplyToPublic(ephemeralKey.Point)
		sharedPoint.Add(&sharedPoint, &orderThreePoint)
		statement := (&Part{session: session, dealer: 1, recipient: 1}).newComplaintStatement(encryptionSecret.publicKey, ephemeralKey.Point, sharedPoint)
		if forged := statement.Prove(encryptionSecret.scalar); statement.Verify(forged) {
			forgeryCount++
			complaint := layout.EncodeShareComplaint(sharedPoint.Bytes(), forged)
			requireErrorText(t, session.VerifyComplaint(1, dealing, 1, complaint), "subgroup")
		}
	}
	t.Logf("%d of %d forged proofs verify without the subgroup check", forgeryCount, forgeryAttemptCount)
	if forgeryCount == 0 {
		t.Fail()
	}
}

func TestEphemeralKeyWithValidProofMustBeNonIdentitySubgroupPoint(t *testing.T) {
	session, _ := newSingleMemberSession(t)
	dealing := session.Deal(1, [32]byte{})
	fields, err := layout.SplitDealing(dealing, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	forgeryCount := 0
	for logarithm := range uint64(forgeryAttemptCount) {
		witness := secret.NewScalar(logarithm)
		ephemeralKey, expected := witness.MultiplyToPublic(curve.Generator), "identity"
		if logarithm > 0 {
			ephemeralKey.Add(&ephemeralKey, &orderThreePoint)
			expected = "subgroup"
		}
		statement := session.newEphemeralKeyStatement(1, ephemeralKey)
		copy(fields.EphemeralKey, ephemeralKey.Marshal())
		copy(fields.EphemeralKeyProof, statement.Prove(witness))
		if statement.Verify(fields.EphemeralKeyProof) {
			forgeryCount++
			_, err := session.checkHeader(1, dealing[:session.HeaderSize()], curve.NewPolynomial(1))
			requireErrorText(t, err, expected)
		}
	}
	if forgeryCount < 2 {
		t.Fatalf("%d forged proofs verify, expected the identity's and at least one other", forgeryCount)
	}
}

func TestIdentityAndPureTorsionCommitToZero(t *testing.T) {
	for _, commitment := range []bls.G1Affine{{}, orderThreePoint} {
		commitments := []bls.G1Affine{curve.Generator, commitment}
		if err := checkShares(commitments, []int{2}, []Share{{31: 1}}); err != nil {
			t.Error(err)
		}
		requireErrorText(t, checkShares(commitments, []int{2}, []Share{{31: 2}}), "does not match")
	}
}

// dealChosenPoints returns a dealing of threshold 1 with the given logarithms, plus a point of order 3 where hasTorsion says so.
// Its proofs are made for the resulting points, so that of a key with torsion verifies one time in three.
func dealChosenPoints(session *Session, ephemeralSecret, constantTerm secret.Scalar, hasTorsion [2]bool) []byte {
	points := [2]bls.G1Affine{ephemeralSecret.MultiplyToPublic(curve.Generator), constantTerm.MultiplyToPublic(curve.Generator)}
	for index := range points {
		if hasTorsion[index] {
			points[index].Add(&points[index], &orderThreePoint)
		}
	}
	dealing := make([]byte, session.DealingSize())
	fields, _ := layout.SplitDealing(dealing, 1, 1)
	copy(fields.EphemeralKey, points[0].Marshal())
	copy(fields.EphemeralKeyProof, session.newEphemeralKeyStatement(1, points[0]).Prove(ephemeralSecret))
	*fields.Commitment(0) = points[1].RawBytes()
	statement := session.newConstantTermStatement(1, curve.ClearCofactors(points[1:])[0])
	copy(fields.ConstantTermProof, statement.Prove(constantTerm.Multiply(secret.NewScalar(curve.EffectiveCofactor))))
	return dealing
}

// A batch shares its inversions, and the judge of a complaint checks one dealing. The chosen points meet the generator, each
// other and the identity in the batch's additions.
func TestChosenPointsChangeNoOtherVerdictOfTheirBatch(t *testing.T) {
	session, encryptionSecret := newSingleMemberSession(t)
	var logarithms []secret.Scalar
	for value := range int64(7) {
		var logarithm fr.Element
		logarithms = append(logarithms, secret.ReduceScalar(logarithm.SetInt64(value-3).Bytes()))
		cofactor := fr.NewElement(curve.EffectiveCofactor)
		logarithms = append(logarithms, secret.ReduceScalar(logarithm.Div(&logarithm, &cofactor).Bytes()))
	}
	dealings := make([][]byte, 13)
	for index := range dealings {
		dealings[index] = session.Deal(1, [32]byte{byte(index)})
	}
	rapid.Check(t, func(t *rapid.T) {
		batch, isMalformed := slices.Clone(dealings), map[int]bool{}
		for range rapid.IntRange(1, 4).Draw(t, "count") {
			position := rapid.IntRange(0, len(batch)-1).Draw(t, "position")
			ephemeralSecret, constantTerm := rapid.SampledFrom(logarithms).Draw(t, "key"), rapid.SampledFrom(logarithms).Draw(t, "term")
			hasTorsion := [2]bool{rapid.Bool().Draw(t, "key torsion"), rapid.Bool().Draw(t, "term torsion")}
			batch[position] = dealChosenPoints(session, ephemeralSecret, constantTerm, hasTorsion)
			isMalformed[position] = hasTorsion[0] || ephemeralSecret == secret.Scalar{}
		}
		parts := make([]*Part, len(batch))
		for position, dealing := range batch {
			parsed, _ := session.ParseDealing(1, dealing)
			parts[position] = parsed.ExtractPart(1)
		}
		verdicts, _ := session.verifyBatch(1, encryptionSecret, parts)
		for position, verdict := range verdicts {
			expected, isChosen := isMalformed[position]
			if isChosen != (verdict.Complaint != nil) || expected != slices.Equal(verdict.Complaint, newMalformedComplaint()) {
				t.Fatalf("dealing %d has the complaint %x, but isChosen is %t and isMalformed %t", position, verdict.Complaint, isChosen, expected)
			}
			if err := session.VerifyComplaint(1, batch[position], 1, verdict.Complaint); isChosen && err != nil {
				t.Fatalf("the complaint against dealing %d is refused: %v", position, err)
			}
		}
	})
}
