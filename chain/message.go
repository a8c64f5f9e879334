package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// MessageKind is the type of a signed ceremony message. The values are part of
// the wire, storage and evidence formats.
type MessageKind uint32

// The message kinds, with their use of Subject and Body.
const (
	KindDealing      MessageKind = 1  // Body: the dealing. Subject, from version 3: its digest.
	KindComplaint    MessageKind = 2  // Subject: the dealing's hash. Body: the proof.
	KindReveal       MessageKind = 3  // Subject: the dealing's hash. Body: the author's share of it.
	KindReport       MessageKind = 4  // Subject: the first decision. Body: ascending 16-bit indexes of the accused dealers.
	KindRoundChange  MessageKind = 5  // Stage and Round only.
	KindPrevote      MessageKind = 6  // Subject: the value's hash.
	KindPrecommit    MessageKind = 7  // Subject: the value's hash.
	KindProposal     MessageKind = 8  // Subject: SHA-256 of Body. Body: item hashes, by ascending author.
	KindConfirmation MessageKind = 9  // Subject: the result digest.
	KindAbort        MessageKind = 10 // No content.
)

var messageKindNames = [...]string{
	KindDealing: "dealing", KindComplaint: "complaint", KindReveal: "reveal", KindReport: "report",
	KindRoundChange: "round_change", KindPrevote: "prevote", KindPrecommit: "precommit", KindProposal: "proposal",
	KindConfirmation: "confirmation", KindAbort: "abort",
}

// ParseMessageKind is the inverse of [MessageKind.String].
func ParseMessageKind(name string) (MessageKind, error) {
	index := slices.Index(messageKindNames[:], name)
	if index < int(KindDealing) {
		return 0, fmt.Errorf("message kind is %s, expected one of %q", quoteValue(name), messageKindNames[KindDealing:])
	}
	return MessageKind(index), nil
}

// IsValid reports whether k is one of the kinds above.
func (k MessageKind) IsValid() bool { return k >= KindDealing && k <= KindAbort }

// String returns the kind's name in the API and in its signature domain.
func (k MessageKind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("MessageKind(%d)", uint32(k))
	}
	return messageKindNames[k]
}

// IsSignedPerSubject reports whether a member signs one message of this kind for
// each subject. Of every other kind it signs one for each stage and round.
func (k MessageKind) IsSignedPerSubject() bool { return k == KindComplaint || k == KindReveal }

// SignedMessage is one statement of a member in a ceremony.
type SignedMessage struct {
	Kind      MessageKind
	Author    ValidatorID
	Stage     uint32
	Round     uint32
	Subject   Hash
	Body      []byte
	Signature Signature
}

// EncodeForSigning returns the bytes that Author signs in a protocol version. Their SHA-256 is the message's hash.
//
// In version 3 they omit a dealing's Body, so that a part of it can be authenticated. The receiver must
// therefore check that Subject is the digest of Body, and blame a mismatch on the sender, not on Author.
func (m SignedMessage) EncodeForSigning(protocolVersion uint32, ceremonyID Hash) []byte {
	if protocolVersion >= ProtocolVersion3 && m.Kind == KindDealing {
		m.Body = nil
	}
	return m.SigningBytes(ceremonyID)
}

// SigningBytes is [SignedMessage.EncodeForSigning] for every message but a dealing of version 3.
// The bytes cover only the Subject of a confirmation, and no field of an abort.
func (m SignedMessage) SigningBytes(ceremonyID Hash) []byte {
	switch m.Kind {
	case KindConfirmation:
		return SigningBytes(ConfirmationDomain, ceremonyID, m.Author, m.Subject[:])
	case KindAbort:
		return SigningBytes(AbortDomain, ceremonyID, m.Author, nil)
	}
	bodyHash := sha256.Sum256(m.Body)
	payload := make([]byte, 0, 8+2*sha256.Size)
	payload = binary.BigEndian.AppendUint32(payload, m.Stage)
	payload = binary.BigEndian.AppendUint32(payload, m.Round)
	payload = append(append(payload, m.Subject[:]...), bodyHash[:]...)
	return SigningBytes("tuvara/"+m.Kind.String()+"/v1", ceremonyID, m.Author, payload)
}
