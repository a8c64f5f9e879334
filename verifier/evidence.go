package verifier

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/sessions"
)

// Violation names what evidence proves, as the "kind" of GET /v1/epochs/{epoch}/evidence does.
type Violation string

// The violations.
const (
	InvalidDealing        Violation = "invalid_dealing"
	FalseComplaint        Violation = "false_complaint"
	ConflictingSignatures Violation = "conflicting_signatures"
)

// Verdict is what valid evidence proves. Many message pairs give the same verdict, so a chain applies a penalty once
// per epoch and offender.
type Verdict struct {
	Violation Violation         `json:"violation"`
	Offender  chain.ValidatorID `json:"offender"`
	// ProvesMalice is true if no unmodified node signs these messages. If it is false, they can also come from a node
	// that lost its disk, or from two instances with one key file.
	ProvesMalice bool `json:"proves_malice"`
}

// VerifyEvidence checks the binary form of [chain.Evidence] against the announcement of its epoch.
func VerifyEvidence(chainID string, announcement *chain.Announcement, data []byte) (Verdict, error) {
	if announcement == nil {
		return Verdict{}, errors.New("announcement is nil")
	}
	announcement, err := announcement.Normalize()
	if err != nil {
		return Verdict{}, fmt.Errorf("invalid announcement: %w", err)
	}
	var messages chain.Evidence
	if err := messages.UnmarshalBinary(data); err != nil {
		return Verdict{}, err
	}
	ceremonyID := announcement.CeremonyID(chainID)
	session, err := sessions.New(announcement, ceremonyID)
	if err != nil {
		return Verdict{}, err
	}
	var hashes [len(messages)]chain.Hash
	for index, message := range messages {
		hashes[index], err = authenticateMessage(session, announcement, message)
		if err != nil {
			return Verdict{}, fmt.Errorf("messages[%d]: %w", index, err)
		}
	}
	switch first, second := messages[0], messages[1]; {
	case first.Kind == chain.KindDealing && second.Kind == chain.KindComplaint && second.Subject == hashes[0]:
		return checkComplaint(session, announcement, first, second), nil
	case hashes[0] != hashes[1] && areExclusive(first, second):
		// These kinds are functions of the key file and the subject, so every instance signs the same bytes.
		isDeterministic := first.Kind == chain.KindDealing || first.Kind.IsSignedPerSubject()
		return Verdict{Violation: ConflictingSignatures, Offender: first.Author, ProvesMalice: isDeterministic}, nil
	default:
		return Verdict{}, fmt.Errorf("%s of %s and %s of %s prove no violation", first.Kind, first.Author, second.Kind, second.Author)
	}
}

// authenticateMessage returns the hash of a member's message in which the signature covers every non-zero field.
func authenticateMessage(session *dkg.Session, announcement *chain.Announcement, message chain.SignedMessage) (chain.Hash, error) {
	ceremonyID, author := chain.Hash(session.CeremonyID()), announcement.Position(message.Author)
	signingBytes := message.EncodeForSigning(announcement.ProtocolVersion, ceremonyID)
	switch {
	case !message.Kind.IsValid():
		return chain.Hash{}, fmt.Errorf("kind %d is unknown", message.Kind)
	case hasUnsignedField(message):
		return chain.Hash{}, fmt.Errorf("%s has a non-zero field that its signature does not cover", message.Kind)
	case author == 0:
		return chain.Hash{}, fmt.Errorf("author %s is not a member of epoch %d", message.Author, announcement.Epoch)
	case !ed25519.Verify(message.Author[:], signingBytes, message.Signature[:]):
		return chain.Hash{}, fmt.Errorf("signature of %s does not verify for ceremony %s", message.Author, ceremonyID)
	}
	// Anyone can attach another body to this signature, and so make a true complaint look false, or the reverse.
	if announcement.ProtocolVersion >= chain.ProtocolVersion3 && message.Kind == chain.KindDealing {
		digest, err := session.ComputeDigest(author, message.Body)
		if err != nil {
			return chain.Hash{}, err
		}
		if chain.Hash(digest) != message.Subject {
			return chain.Hash{}, fmt.Errorf("dealing has digest %s, expected its subject %s", chain.Hash(digest), message.Subject)
		}
	}
	return sha256.Sum256(signingBytes), nil
}

func hasUnsignedField(message chain.SignedMessage) bool {
	if message.Kind == chain.KindAbort && message.Subject != (chain.Hash{}) {
		return true
	}
	return isOutcome(message.Kind) && (message.Stage != 0 || message.Round != 0 || len(message.Body) > 0)
}

func isOutcome(kind chain.MessageKind) bool {
	return kind == chain.KindConfirmation || kind == chain.KindAbort
}

// areExclusive reports whether one member may sign at most one of two different messages.
func areExclusive(first, second chain.SignedMessage) bool {
	switch {
	case first.Author != second.Author:
		return false
	case isOutcome(first.Kind):
		return isOutcome(second.Kind)
	case first.Kind.IsSignedPerSubject() && first.Subject != second.Subject:
		return false
	}
	return first.Kind == second.Kind && first.Stage == second.Stage && first.Round == second.Round
}

// checkComplaint finds the offender: a complaint is either valid and proves the dealer faulty, or is false.
func checkComplaint(session *dkg.Session, announcement *chain.Announcement, dealing, complaint chain.SignedMessage) Verdict {
	verdict := Verdict{Violation: FalseComplaint, Offender: complaint.Author, ProvesMalice: true}
	dealer, complainer := announcement.Position(dealing.Author), announcement.Position(complaint.Author)
	if session.VerifyComplaint(dealer, dealing.Body, complainer, complaint.Body) == nil {
		verdict.Violation = InvalidDealing
		verdict.Offender = dealing.Author
	}
	return verdict
}
