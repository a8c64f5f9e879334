package chain_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

// Nodes that disagree on a signature disagree on quorums, so a stricter crypto/ed25519 must fail this test.
func TestSignaturesUnderSmallOrderKeysVerify(t *testing.T) {
	data, err := os.ReadFile("testdata/announcement.json")
	if err != nil {
		t.Fatal(err)
	}
	announcement, err := chain.ParseAnnouncement(data)
	if err != nil {
		t.Fatal(err)
	}
	// The canonical and a non-canonical encoding of the identity point. R = O and S = 0 sign every message under both.
	announcement.Members[0].ID = chain.ValidatorID{1}
	announcement.Members[1].ID = chain.ValidatorID(slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	certificate := &chain.Certificate{
		Epoch: announcement.Epoch, CeremonyID: announcement.CeremonyID("test"), Outcome: chain.OutcomeFailure,
		Signatures: []chain.MemberSignature{{ShareIndex: 1, Signature: chain.Signature{1}}, {ShareIndex: 2, Signature: chain.Signature{1}}},
	}
	if _, err := chain.VerifyCertificate("test", announcement, certificate); !errors.Is(err, chain.ErrEpochFailed) {
		t.Errorf("error is %v, expected %v", err, chain.ErrEpochFailed)
	}
}
