package verifier_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

const (
	chainID     = "tuvara-test"
	memberCount = 5
	// smallOrderMember has the identity point as its ID, on which Ed25519 libraries disagree.
	smallOrderMember = 5
	// nonMember has a key but is not in the committee.
	nonMember = 6
)

// fixture is a finished ceremony. Key i has the root seed of 32 bytes of value i.
type fixture struct {
	t            testing.TB
	keys         map[int]*keyfile.Key
	announcement *chain.Announcement
	ceremonyID   chain.Hash
	committee    dkgtest.Committee
	commitments  []chain.Point
}

func newFixture(t testing.TB) *fixture {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f := &fixture{t: t, keys: map[int]*keyfile.Key{}, announcement: &chain.Announcement{
		Epoch: 7, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(2 * time.Hour), Threshold: 3,
	}}
	for index := 1; index <= nonMember; index++ {
		f.keys[index] = keyfile.FromSeed([32]byte(bytes.Repeat([]byte{byte(index)}, 32)))
	}
	for index := 1; index <= memberCount; index++ {
		f.announcement.Members = append(f.announcement.Members, f.keys[index].Validator())
		f.committee.Keys = append(f.committee.Keys, f.keys[index].Validator().EncryptionKey)
		f.committee.Secrets = append(f.committee.Secrets, f.keys[index].EncryptionSecret())
	}
	f.announcement.Members[smallOrderMember-1].ID = chain.ValidatorID{1}
	f.ceremonyID = f.announcement.CeremonyID(chainID)
	var err error
	f.committee.Session, err = dkg.NewSession(f.ceremonyID, f.announcement.Threshold, f.committee.Keys)
	require.NoError(t, err)
	for index := 1; index <= memberCount; index++ {
		f.committee.Dealings = append(f.committee.Dealings, f.committee.Session.Deal(index, f.keys[index].DealingSeed()))
	}
	for _, commitment := range f.committee.ComputeCommitments() {
		f.commitments = append(f.commitments, commitment)
	}
	return f
}

func (f *fixture) encode(value encoding.BinaryMarshaler) []byte {
	data, err := value.MarshalBinary()
	require.NoError(f.t, err)
	return data
}

func (f *fixture) signMessage(author int, message chain.SignedMessage) chain.SignedMessage {
	message.Author = f.keys[author].ID()
	message.Signature = chain.Signature(ed25519.Sign(f.keys[author].Identity(), message.EncodeForSigning(f.announcement.ProtocolVersion, f.ceremonyID)))
	return message
}

func (f *fixture) signComplaint(author int, dealing chain.SignedMessage, body []byte) chain.SignedMessage {
	subject := sha256.Sum256(dealing.EncodeForSigning(f.announcement.ProtocolVersion, f.ceremonyID))
	return f.signMessage(author, chain.SignedMessage{Kind: chain.KindComplaint, Subject: subject, Body: body})
}

func (f *fixture) signCertificate(outcome chain.Outcome, signerCount int) *chain.Certificate {
	certificate := &chain.Certificate{Epoch: f.announcement.Epoch, CeremonyID: f.ceremonyID, Outcome: outcome}
	message := chain.SignedMessage{Kind: chain.KindAbort}
	if outcome == chain.OutcomeSuccess {
		certificate.GroupKey, certificate.Commitments, certificate.TranscriptHash = f.commitments[0], f.commitments, chain.Hash{9}
		message = chain.SignedMessage{Kind: chain.KindConfirmation, Subject: chain.ResultDigest(f.commitments, certificate.TranscriptHash)}
	}
	for index := 1; index <= signerCount; index++ {
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: index, Signature: f.signMessage(index, message).Signature})
	}
	return certificate
}

func (f *fixture) signPartials(message []byte, shareIndexes ...int) (partials []beacon.Partial) {
	for _, index := range shareIndexes {
		partials = append(partials, beacon.Partial{ShareIndex: index, Signature: beacon.Sign(f.committee.ComputeShare(index), message)})
	}
	return partials
}
