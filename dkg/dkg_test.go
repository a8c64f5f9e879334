package dkg_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func drawCommittee(t *rapid.T) *dkgtest.Committee {
	memberCount := rapid.IntRange(1, 7).Draw(t, "memberCount")
	threshold := rapid.IntRange(1, memberCount).Draw(t, "threshold")
	return dkgtest.NewCommittee(rapid.String().Draw(t, "label"), memberCount, threshold)
}

func TestSharesMatchPublicPolynomial(t *testing.T) {
	require.E2E(t)
	rapid.Check(t, func(t *rapid.T) {
		committee := drawCommittee(t)
		commitments := committee.ComputeCommitments()
		polynomial, err := dkg.ParsePolynomial(commitments)
		if err != nil {
			t.Fatal(err)
		}
		index := rapid.IntRange(1, len(committee.Keys)).Draw(t, "index")
		if committee.ComputeShare(index).PublicShare() != polynomial.PublicShare(index) {
			t.Fatalf("share %d does not match the public polynomial", index)
		}
		if polynomial.PublicShare(0) != commitments[0] {
			t.Fatal("public share 0 is not the group key")
		}
	})
}

func TestAnyThresholdSharesRecoverAnyShare(t *testing.T) {
	require.E2E(t)
	rapid.Check(t, func(t *rapid.T) {
		committee := drawCommittee(t)
		session := committee.Session
		dealing := dkgtest.AddTorsion(session, committee.Dealings[0])
		indexes := rapid.IntRange(1, session.MemberCount())
		revealers := rapid.SliceOfNDistinct(indexes, session.Threshold(), session.MemberCount(), rapid.ID).Draw(t, "revealers")
		revealed := map[int]dkg.Share{}
		for _, revealer := range revealers {
			revealed[revealer], _ = session.VerifyDealing(1, dealing, revealer, committee.Secrets[revealer-1])
			if err := session.VerifyShare(dealing, revealer, revealed[revealer]); err != nil {
				t.Fatal(err)
			}
		}
		victim := indexes.Draw(t, "victim")
		expected, _ := session.VerifyDealing(1, committee.Dealings[0], victim, committee.Secrets[victim-1])
		if recovered, err := session.RecoverShare(victim, revealed); err != nil || recovered != expected {
			t.Fatalf("recovered share %x with error %v, expected %x", recovered[:], err, expected[:])
		}
	})
}

func TestDealingDependsOnSeedCeremonyAndDealer(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	otherSession := newSession(t, [32]byte{1}, 2, committee.Keys)
	groupKeys := map[[48]byte]bool{}
	for _, dealing := range [][]byte{
		committee.Session.Deal(1, [32]byte{1}), committee.Session.Deal(1, [32]byte{2}),
		committee.Session.Deal(2, [32]byte{1}), otherSession.Deal(1, [32]byte{1}),
	} {
		commitments, err := committee.Session.AggregateCommitments([][]byte{dealing})
		if err != nil || groupKeys[commitments[0]] {
			t.Fatalf("constant term is repeated or invalid: %v", err)
		}
		groupKeys[commitments[0]] = true
	}
}

func TestConcurrentDealsReturnSameBytes(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 7, 3)
	session := newSession(t, committee.Session.CeremonyID(), 3, committee.Keys)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			if !bytes.Equal(session.Deal(2, dkgtest.DeriveSeed(t.Name(), "dealing", 2)), committee.Dealings[1]) {
				t.Error("the same seed gave a different dealing")
			}
		})
	}
	group.Wait()
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	committee := dkgtest.NewCommittee(t.Name(), 4, 2)
	session, dealing := committee.Session, committee.Dealings[0]
	aboveOrder := dkg.Share(bytes.Repeat([]byte{0xff}, 32))
	identity := [48]byte{0xc0}
	for expected, err := range map[string]error{
		"threshold is 0":             getError(dkg.NewSession([32]byte{}, 0, committee.Keys)),
		"threshold is 5":             getError(dkg.NewSession([32]byte{}, 5, committee.Keys)),
		"share index is 0":           session.VerifyShare(dealing, 0, dkg.Share{}),
		"share index is 5":           session.VerifyComplaint(5, dealing, 1, []byte{1}),
		"share index is 6":           getError(session.RecoverShare(6, map[int]dkg.Share{1: {}, 2: {}})),
		"share index is 7":           getError(session.RecoverShare(1, map[int]dkg.Share{7: {}, 2: {}})),
		"share index is -1":          getError(curve.ComputeLagrangeCoefficients([]int{-1}, 0)),
		"index 2 occurs more":        getError(curve.ComputeLagrangeCoefficients([]int{2, 3, 2}, 0)),
		"share 1 does not match":     session.VerifyShare(dealing, 1, dkg.Share{}),
		"share 1 is not below":       session.VerifyShare(dealing, 1, aboveOrder),
		"share 2 is not below":       getError(session.RecoverShare(1, map[int]dkg.Share{2: aboveOrder, 3: {}})),
		"1 shares are revealed":      getError(session.RecoverShare(1, map[int]dkg.Share{2: {}})),
		"dealing has 3 bytes":        session.VerifyShare(dealing[:3], 1, dkg.Share{}),
		"dealing count is 0":         getError(session.AggregateCommitments(nil)),
		"dealings[1]: dealing has 0": getError(session.AggregateCommitments([][]byte{dealing, nil})),
		"commitment count is 0":      getError(dkg.ParsePolynomial([][48]byte{})),
		"group key, is the identity": getError(dkg.ParsePolynomial([][48]byte{identity, committee.Keys[0]})),
		"commitments[1]":             getError(dkg.ParsePolynomial([][48]byte{committee.Keys[0], {0x80}})),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestSecretsAreNotPrinted(t *testing.T) {
	share := dkg.Share{0xab}
	secret := dkg.DeriveEncryptionSecret([32]byte{})
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%s", "%d"} {
		if output := fmt.Sprintf(verb+verb+verb, share, secret, *secret); output != strings.Repeat("[redacted]", 3) {
			t.Errorf("verb %s printed %q", verb, output)
		}
	}
	var output bytes.Buffer
	slog.New(slog.NewJSONHandler(&output, nil)).Info("test", "share", share)
	if !strings.Contains(output.String(), `"share":"[redacted]"`) {
		t.Errorf("log line is %q", output.String())
	}
	if encoded, err := json.Marshal(struct{ Share dkg.Share }{share}); err == nil {
		t.Errorf("share was encoded as %s", encoded)
	}
}

func getError[T any](_ T, err error) error { return err }

func newSession(t *testing.T, ceremonyID [32]byte, threshold int, keys [][48]byte) *dkg.Session {
	t.Helper()
	session, err := dkg.NewSession(ceremonyID, threshold, keys)
	if err != nil {
		t.Fatal(err)
	}
	return session
}
