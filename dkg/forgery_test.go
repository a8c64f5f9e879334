package dkg

import (
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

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
