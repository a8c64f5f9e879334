package ceremony

import (
	"slices"

	"github.com/tuvara-chain/tuvara/api"
)

// maxViolations is how many conflicting signatures and false complaints are kept per member. After that the member is
// blocked: only those of its messages are kept that the protocol needs.
const maxViolations = 4

const (
	evidenceInvalidDealing        = "invalid_dealing"
	evidenceFalseComplaint        = "false_complaint"
	evidenceConflictingSignatures = "conflicting_signatures"
)

// complaintVerdict values are part of the storage format.
type complaintVerdict uint32

const (
	// verdictUnchecked is for an own complaint against a dealing that is already proven faulty.
	verdictUnchecked complaintVerdict = 0
	verdictValid     complaintVerdict = 1
	verdictFalse     complaintVerdict = 2
)

type evidence struct {
	kind     string
	offender int
	messages []*Message
}

// evidenceClass groups the proofs that share a limit. Their verdicts depend on the kind of message, so harmless conflicts
// cannot displace a proof of malice.
type evidenceClass struct {
	kind         string
	offender     int
	messageKinds [2]Kind
}

// collectEvidence records what a new message proves. A complaint's dealing is already in the transcript.
func (t *transcript) collectEvidence(message *Message) {
	conflicting := t.bySlot[message.getSlot()]
	switch message.Kind {
	case KindConfirmation:
		conflicting = slices.Concat(t.listByAuthor(KindAbort, message.Author), conflicting)
	case KindAbort:
		conflicting = t.listByAuthor(KindConfirmation, message.Author)
	}
	if len(conflicting) > 0 {
		t.addViolation(evidence{evidenceConflictingSignatures, message.Author, []*Message{conflicting[0], message}})
	}
	switch dealing := t.byKey[message.Subject]; message.verdict {
	case verdictValid:
		t.proofs[dealing.Hash] = message
		t.proofsByKey[computeProofKey(dealing.Hash)] = message
		t.provers[message.Author] = true
		t.addEvidence(evidence{evidenceInvalidDealing, dealing.Author, []*Message{dealing, message}})
	case verdictFalse:
		t.addViolation(evidence{evidenceFalseComplaint, message.Author, []*Message{dealing, message}})
	}
}

// addEvidence keeps maxViolations proofs of each class, because evidence is never pruned.
func (t *transcript) addEvidence(proof evidence) {
	class := evidenceClass{proof.kind, proof.offender, [2]Kind{proof.messages[0].Kind, proof.messages[1].Kind}}
	if t.evidenceCounts[class] < maxViolations {
		t.evidenceCounts[class]++
		t.evidence = append(t.evidence, proof)
	}
}

func (t *transcript) addViolation(violation evidence) {
	t.addEvidence(violation)
	t.violations[violation.offender] = append(t.violations[violation.offender], violation)
	if len(t.violations[violation.offender]) == maxViolations {
		t.blockedCount++
	}
}

func (t *transcript) hasViolation(member int) bool {
	return len(t.violations[member]) > 0
}

func (t *transcript) isBlocked(member int) bool {
	return len(t.violations[member]) >= maxViolations
}

// Evidence returns every proof of misbehaviour that this node holds.
func (c *Ceremony) Evidence() []api.Evidence {
	exported := make([]api.Evidence, len(c.transcript.evidence))
	for index, item := range c.transcript.evidence {
		exported[index] = api.Evidence{
			Kind: item.kind, Offender: c.parameters.getMemberID(item.offender), Messages: c.parameters.exportMessages(item.messages),
		}
	}
	return exported
}

// Transcript returns every signed message that this node holds.
func (c *Ceremony) Transcript() []api.SignedMessage {
	return c.parameters.exportMessages(c.transcript.listAll())
}

func (c *parameters) exportMessages(messages []*Message) []api.SignedMessage {
	exported := make([]api.SignedMessage, len(messages))
	for index, message := range messages {
		exported[index] = api.SignedMessage{
			Kind: message.Kind.String(), Author: c.getMemberID(message.Author), Stage: uint32(message.Stage),
			Round: message.View, Subject: message.Subject, Body: slices.Clone(c.exportBody(message)),
			Signature: message.Signature, Hash: message.Hash,
		}
	}
	return exported
}
