package ceremony

import (
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"unsafe"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func encodePoints(points ...bls.G1Affine) (encoded []byte) {
	for _, point := range points {
		compressed := point.Bytes()
		encoded = append(encoded, compressed[:]...)
	}
	return encoded
}

// signVariant returns a valid proposal of the empty value in view 1 of the second stage. The proof of its ticket uses nonce.
func (f *fixture) signVariant(author int, nonce uint64) *Message {
	// The scalar is the first field, and package dkg does not export it.
	witness := *(*secret.Scalar)(unsafe.Pointer(f.keys[author-1].EncryptionSecret()))
	context := proof.EncodeContext(f.id, author, int(StageReports), 1)
	base, err := bls.HashToG1(context, []byte("TUVARA-TICKET-V01-with-BLS12381G1_XMD:SHA-256_SSWU_RO_"))
	require.NoError(f.t, err)
	statement := proof.NewEqualityStatement("tuvara/dkg/ticket-proof/v1", context, witness.MultiplyToPublic(curve.Generator), base, witness.MultiplyToPublic(base))
	scalar := secret.NewScalar(nonce)
	digest := sha256.Sum256(slices.Concat([]byte(statement.Domain+"\x00"), context, encodePoints(
		curve.Generator, statement.Images[0], base, statement.Images[1], scalar.MultiplyToPublic(curve.Generator), scalar.MultiplyToPublic(base))))
	challenge := curve.ExpandShortScalar([curve.ShortScalarSize]byte(digest[:]))
	response := secret.ReduceScalar(challenge.Bytes()).Multiply(witness).Add(scalar).Bytes()
	ticket := slices.Concat(encodePoints(statement.Images[1]), digest[:curve.ShortScalarSize], response[:])
	return f.signAs(author, Message{Kind: KindProposal, Stage: StageReports, View: 1, Subject: sha256.Sum256(nil), Body: ticket})
}

func TestVariantsOfSupportedProposalAreBounded(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	prevote := Message{Kind: KindPrevote, Stage: StageReports, View: 1, Subject: sha256.Sum256(nil)}
	f.deliverMessages(f.signAs(3, prevote), f.signAs(4, prevote))
	var variant *Message
	for nonce := range uint64(maxViolations + 10) {
		variant = f.signVariant(2, nonce+1)
		f.deliverMessages(variant)
	}
	heldCount, advertisedCount := len(f.transcript.byGroup[variant.getGroup()]), len(f.admission.listAdvertised(variant.getGroup()))
	if heldCount != maxViolations+1 || advertisedCount != 2 || len(f.Evidence()) != maxViolations {
		t.Errorf("holds %d variants and %d proofs, and advertises %d; expected %d, %d and 2",
			heldCount, len(f.Evidence()), advertisedCount, maxViolations+1, maxViolations)
	}
	if f.admission.isMissing(variant.Hash) {
		t.Error("a sync would fetch the refused variant again")
	}
}

func TestBlockedAuthorAddsOneVariantOfSupportedProposal(t *testing.T) {
	f := newVersionedFixture(t, 4, chain.ProtocolVersion2)
	for index := range byte(maxViolations + 1) {
		f.deliverMessages(f.signAs(2, Message{Kind: KindConfirmation, Subject: chain.Hash{index}}))
	}
	prevote := Message{Kind: KindPrevote, Stage: StageReports, View: 1, Subject: sha256.Sum256(nil)}
	f.deliverMessages(f.signAs(3, prevote), f.signAs(4, prevote), f.signVariant(2, 1), f.signVariant(2, 2))
	if count := len(f.transcript.byGroup[messageGroup{KindProposal, StageReports}]); count != 1 {
		t.Errorf("holds %d variants, expected 1", count)
	}
}

// Member 2 signs every value that another member prevotes in view 0. Each may be the only copy, and is a conflict.
func TestEvidenceIsBoundedPerKindAndKeepsProofOfMalice(t *testing.T) {
	f := newVersionedFixture(t, 16, chain.ProtocolVersion2)
	for voter := 3; voter <= f.memberCount; voter++ {
		entry := chain.Hash{byte(voter)}
		value := chain.Hash(sha256.Sum256(entry[:]))
		f.deliverMessages(f.signAs(voter, Message{Kind: KindPrevote, Stage: StageReports, Subject: value}),
			f.signAs(2, Message{Kind: KindProposal, Stage: StageReports, Subject: value, Body: entry[:]}))
	}
	f.deliverMessages(f.signAs(2, Message{Kind: KindDealing, Body: []byte{1}}), f.signAs(2, Message{Kind: KindDealing, Body: []byte{2}}))
	listProven := func() map[chain.Hash]string {
		kinds := map[chain.Hash]string{}
		for _, item := range f.Evidence() {
			for _, message := range item.Messages {
				kinds[message.Hash] = message.Kind
			}
		}
		return kinds
	}
	proven := listProven()
	expected := append([]string{"dealing", "dealing"}, slices.Repeat([]string{"proposal"}, maxViolations+1)...)
	if kinds := slices.Sorted(maps.Values(proven)); !slices.Equal(kinds, expected) {
		t.Errorf("the evidence has the messages %v, expected %v", kinds, expected)
	}
	if f.restart(testStart); !maps.Equal(listProven(), proven) {
		t.Errorf("after a restart the evidence has the messages %v, expected %v", listProven(), proven)
	}
}
