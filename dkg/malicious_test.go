package dkg_test

import (
	"bytes"
	"crypto/subtle"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

func TestMalformedDealingIsProvenWithoutDecryption(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	session, honest := committee.Session, committee.Dealings[0]
	dealings := map[string][]byte{
		"empty":                nil,
		"all_zero":             make([]byte, session.DealingSize()),
		"rogue_key":            dkgtest.MakeRogueKeyDealing(session, honest, committee.Dealings[1:]...),
		"copied_ephemeral_key": dkgtest.CopyEphemeralKey(session, honest, committee.Dealings[1]),
		"copied_dealing":       committee.Dealings[1],
		"other_ceremony":       newSession(t, [32]byte{1}, 2, committee.Keys).Deal(1, [32]byte{}),
	}
	for _, fault := range dkgtest.ListDealingFaults() {
		dealings[string(fault)] = dkgtest.CorruptDealing(session, honest, fault)
	}
	for name, dealing := range dealings {
		t.Run(name, func(t *testing.T) {
			share, complaint := session.VerifyDealing(1, dealing, 3, committee.Secrets[2])
			if share != (dkg.Share{}) || !bytes.Equal(complaint, []byte{layout.KindMalformedDealing}) {
				t.Fatalf("complaint is %x, expected only the kind byte and no share", complaint)
			}
			if err := session.VerifyComplaint(1, dealing, 3, complaint); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestOnlyVictimsOfInvalidSharesComplain(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 7, 3)
	session, victims := committee.Session, []int{1, 4, 7}
	for _, valid := range [][]byte{committee.Dealings[1], dkgtest.AddTorsion(session, committee.Dealings[1])} {
		dealing := dkgtest.CorruptShares(session, valid, victims...)
		for recipient := 1; recipient <= 7; recipient++ {
			_, complaint := session.VerifyDealing(2, dealing, recipient, committee.Secrets[recipient-1])
			isVictim := slices.Contains(victims, recipient)
			if err := session.VerifyComplaint(2, dealing, recipient, complaint); (complaint != nil) != isVictim || (err == nil) != isVictim {
				t.Errorf("member %d: complaint %x, error %v, victim %t", recipient, complaint, err, isVictim)
			}
			if session.VerifyComplaint(2, dealing, (recipient+2)%7+1, complaint) == nil {
				t.Errorf("complaint of member %d is accepted from another member", recipient)
			}
		}
	}
}

func TestFalseComplaintsAreRejected(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	session := committee.Session
	for _, dealing := range [][]byte{committee.Dealings[0], dkgtest.AddTorsion(session, committee.Dealings[0])} {
		for _, fault := range dkgtest.ListComplaintFaults() {
			complaint := dkgtest.MakeFalseComplaint(session, 1, dealing, 2, committee.Secrets[1], fault)
			if session.VerifyComplaint(1, dealing, 2, complaint) == nil {
				t.Errorf("complaint with fault %s is accepted", fault)
			}
		}
	}
}

func TestTorsionChangesNeitherSharesNorGroupKey(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 7, 3)
	modified := *committee
	modified.Dealings = slices.Clone(committee.Dealings)
	for position := range 2 {
		modified.Dealings[position] = dkgtest.AddTorsion(committee.Session, committee.Dealings[position])
		if bytes.Equal(modified.Dealings[position], committee.Dealings[position]) {
			t.Fatal("AddTorsion did not change the dealing")
		}
	}
	if !slices.Equal(modified.ComputeCommitments(), committee.ComputeCommitments()) {
		t.Error("torsion changed the public polynomial")
	}
	for recipient := 1; recipient <= 7; recipient++ {
		if modified.ComputeShare(recipient) != committee.ComputeShare(recipient) {
			t.Errorf("torsion changed share %d", recipient)
		}
	}
}

func TestMemberWithInvalidKeyGetsNoShareAndBlocksNobody(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	for _, key := range dkgtest.ListInvalidEncryptionKeys() {
		session := newSession(t, [32]byte{1}, 2, append(committee.Keys[:3:3], key))
		if session.HasValidKey(4) || session.HasValidKey(5) || !session.HasValidKey(3) {
			t.Fatalf("HasValidKey is wrong with key %x", key)
		}
		dealing := session.Deal(1, [32]byte{})
		if ciphertext := *splitDealing(t, session, dealing).Ciphertext(4); ciphertext != [32]byte{} {
			t.Errorf("ciphertext for key %x is %x, expected zero", key, ciphertext)
		}
		if _, complaint := session.VerifyDealing(1, dealing, 3, committee.Secrets[2]); complaint != nil {
			t.Errorf("key %x caused a complaint of another member", key)
		}
		_, complaint := session.VerifyDealing(1, dealing, 4, committee.Secrets[3])
		if session.VerifyComplaint(1, dealing, 4, complaint) == nil {
			t.Errorf("the owner of key %x disqualified an honest dealer", key)
		}
	}
}

func TestCopiedKeyGetsIndependentPad(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	session := newSession(t, [32]byte{1}, 2, append(committee.Keys[:3:3], committee.Keys[2]))
	dealing := session.Deal(1, [32]byte{})
	if extractPad(t, session, dealing, 3, committee.Secrets[2]) == extractPad(t, session, dealing, 4, committee.Secrets[2]) {
		t.Fatal("members 3 and 4 have the same pad")
	}
}

func TestUnreducedShareCausesValidComplaint(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	session, dealing, secret := committee.Session, committee.Dealings[0], committee.Secrets[1]
	pad := extractPad(t, session, dealing, 2, secret)
	share, _ := session.VerifyDealing(1, dealing, 2, secret)
	new(big.Int).Add(new(big.Int).SetBytes(share[:]), fr.Modulus()).FillBytes(share[:])
	subtle.XORBytes(splitDealing(t, session, dealing).Ciphertext(2)[:], share[:], pad[:])

	_, complaint := session.VerifyDealing(1, dealing, 2, secret)
	if err := session.VerifyComplaint(1, dealing, 2, complaint); err != nil {
		t.Fatal(err)
	}
}

func TestEveryBitFlipCausesValidComplaint(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	rapid.Check(t, func(t *rapid.T) {
		dealing := slices.Clone(committee.Dealings[0])
		bit := rapid.IntRange(0, 8*len(dealing)-1).Draw(t, "bit")
		dealing[bit/8] ^= 1 << (bit % 8)
		for position, secret := range committee.Secrets {
			if _, complaint := committee.Session.VerifyDealing(1, dealing, position+1, secret); complaint != nil {
				if err := committee.Session.VerifyComplaint(1, dealing, position+1, complaint); err != nil {
					t.Fatal(err)
				}
				return
			}
		}
		t.Fatal("no member complained")
	})
}

// FuzzVerifyDealing checks that any bytes give the recipient a valid share or a complaint that others accept.
func FuzzVerifyDealing(f *testing.F) {
	committee := dkgtest.NewCommittee("fuzz", 4, 2)
	session, honest := committee.Session, committee.Dealings[0]
	f.Add(honest)
	f.Add(dkgtest.AddTorsion(session, honest))
	f.Add(dkgtest.CorruptShares(session, honest, 3))
	for _, fault := range dkgtest.ListDealingFaults() {
		f.Add(dkgtest.CorruptDealing(session, honest, fault))
	}
	f.Fuzz(func(t *testing.T, dealing []byte) {
		share, complaint := session.VerifyDealing(1, dealing, 3, committee.Secrets[2])
		commitments, aggregateError := session.AggregateCommitments([][]byte{dealing})
		if complaint != nil {
			if err := session.VerifyComplaint(1, dealing, 3, complaint); err != nil || len(complaint) > dkg.MaxComplaintSize {
				t.Fatalf("complaint %x is rejected: %v", complaint, err)
			}
			return
		}
		polynomial, err := dkg.ParsePolynomial(commitments)
		if err != nil || polynomial.PublicShare(3) != share.PublicShare() {
			t.Fatalf("accepted share does not match the polynomial: %v, %v", aggregateError, err)
		}
	})
}

// FuzzVerifyComplaint checks that no bytes disqualify an honest dealer.
func FuzzVerifyComplaint(f *testing.F) {
	committee := dkgtest.NewCommittee("fuzz", 4, 2)
	for _, fault := range dkgtest.ListComplaintFaults() {
		f.Add(2, dkgtest.MakeFalseComplaint(committee.Session, 1, committee.Dealings[0], 2, committee.Secrets[1], fault))
	}
	f.Fuzz(func(t *testing.T, complainer int, complaint []byte) {
		if committee.Session.VerifyComplaint(1, committee.Dealings[0], complainer, complaint) == nil {
			t.Fatal("complaint against an honest dealer is accepted")
		}
	})
}

// FuzzParsePolynomial checks that an accepted commitment has exactly one encoding.
func FuzzParsePolynomial(f *testing.F) {
	for _, key := range append(dkgtest.ListInvalidEncryptionKeys(), dkg.Share{1}.PublicShare()) {
		f.Add(key[:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var commitment [48]byte
		copy(commitment[:], data)
		if polynomial, err := dkg.ParsePolynomial([][48]byte{commitment}); err == nil && polynomial.PublicShare(1) != commitment {
			t.Fatalf("commitment %x is accepted but not canonical", commitment)
		}
	})
}

func splitDealing(t *testing.T, session *dkg.Session, dealing []byte) layout.Dealing {
	t.Helper()
	fields, err := layout.SplitDealing(dealing, session.Threshold(), session.MemberCount())
	if err != nil {
		t.Fatal(err)
	}
	return fields
}

// extractPad returns the pad of recipient's ciphertext in a dealing from member 1.
func extractPad(t *testing.T, session *dkg.Session, dealing []byte, recipient int, secret *dkg.EncryptionSecret) (pad [32]byte) {
	t.Helper()
	share, complaint := session.VerifyDealing(1, dealing, recipient, secret)
	if complaint != nil {
		t.Fatalf("member %d complains", recipient)
	}
	subtle.XORBytes(pad[:], share[:], splitDealing(t, session, dealing).Ciphertext(recipient)[:])
	return pad
}
