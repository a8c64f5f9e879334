package history

import (
	"bytes"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const conflictEvidenceKind = "conflicting_signatures"

// messageSlot identifies the messages of which an author may sign only one.
type messageSlot struct {
	kind         string
	author       validatorID
	stage, round int
	subject      string
}

func getMessageSlot(message reference.SignedMessage) messageSlot {
	switch message.Kind {
	case "confirmation", "abort":
		return messageSlot{kind: "outcome", author: message.Author}
	case "complaint", "reveal":
		return messageSlot{message.Kind, message.Author, message.Stage, message.Round, string(message.Subject)}
	default:
		return messageSlot{kind: message.Kind, author: message.Author, stage: message.Stage, round: message.Round}
	}
}

// mayConflict reports whether a fault of its author excuses a conflict of message. The other kinds are deterministic.
func (e *epochChecker) mayConflict(message reference.SignedMessage) bool {
	if e.isMalicious(message.Author) {
		return true
	}
	switch message.Kind {
	case "proposal", "prevote", "precommit":
		return e.faults.hasFault(message.Author, e.announcement.CeremonyStart, e.announcement.Deadline, FaultDiskLost)
	case "abort":
		return e.faults.hasFault(message.Author, e.announcement.CeremonyStart, endOfTime, FaultDiskLost)
	}
	return false
}

// checkConsistentSigning checks G5 on the union of all transcripts and evidence, so it finds a conflict
// even if no single node holds both messages.
func (e *epochChecker) checkConsistentSigning() {
	signed := map[messageSlot]reference.SignedMessage{}
	compareMessages := func(messages []reference.SignedMessage) {
		for _, message := range messages {
			if e.mayConflict(message) {
				continue
			}
			slot := getMessageSlot(message)
			first, isKnown := signed[slot]
			if !isKnown {
				signed[slot], first = message, message
			}
			e.assert(ConsistentSigning, first.Kind == message.Kind && bytes.Equal(first.Subject, message.Subject) && bytes.Equal(first.Body, message.Body),
				"%s signed %s %x and the conflicting %s %x (stage %d, round %d)", message.Author, first.Kind, first.Hash, message.Kind, message.Hash, message.Stage, message.Round)
		}
	}
	for reply := range e.transcripts.visitReplies {
		compareMessages(reply.value.Messages)
	}
	for reply := range e.evidence.visitReplies {
		for _, evidence := range reply.value.Evidence {
			compareMessages(evidence.Messages)
		}
	}

	dealingHashes := map[validatorID]string{}
	for view := range e.views.visitReplies {
		hash := view.value.DealingHash
		if hash == "" {
			continue
		}
		if previous, isKnown := dealingHashes[view.node]; isKnown {
			e.assert(ConsistentSigning, hash == previous, "%s reports dealing %s, and also %s", view.instance, previous, hash)
		}
		dealingHashes[view.node] = hash
	}
}

// checkDurableMessages checks the premise of G5: a member keeps each of its messages that any node has shown. Only a
// later view change replaces one.
func (e *epochChecker) checkDurableMessages() {
	shown := map[validatorID][]observation[reference.SignedMessage]{}
	for reply := range e.transcripts.visitReplies {
		for _, message := range reply.value.Messages {
			shown[message.Author] = append(shown[message.Author], observation[reference.SignedMessage]{end: reply.end, value: &message})
		}
	}
	for own := range e.ownMessages.visitReplies {
		if e.faults.mayLackOwnVotes(own.node, e.announcement.CeremonyStart) {
			continue
		}
		for _, earlier := range shown[own.node] {
			if sent := earlier.value; earlier.end.Before(own.start) {
				e.assert(ConsistentSigning, slices.ContainsFunc(*own.value, func(held reference.SignedMessage) bool {
					return bytes.Equal(held.Hash, sent.Hash) || (sent.Kind == "round_change" && held.Kind == sent.Kind && held.Stage == sent.Stage && held.Round > sent.Round)
				}), "%s has lost its %s %x", own.instance, sent.Kind, sent.Hash)
			}
		}
	}
}
