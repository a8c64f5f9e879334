package history

import (
	"bytes"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	conflictEvidenceKind = "conflicting_signatures"
	dealingKind          = "dealing"
)

// messageSlot identifies the messages of which an author may sign only one.
type messageSlot struct {
	kind         string
	author       chain.ValidatorID
	stage, round uint32
	subject      chain.Hash
}

func getMessageSlot(message api.SignedMessage) messageSlot {
	switch message.Kind {
	case "confirmation", "abort":
		return messageSlot{kind: "outcome", author: message.Author}
	case "complaint", "reveal":
		return messageSlot{message.Kind, message.Author, message.Stage, message.Round, message.Subject}
	default:
		return messageSlot{kind: message.Kind, author: message.Author, stage: message.Stage, round: message.Round}
	}
}

// checkConsistentSigning checks G5 on the union of all transcripts and evidence, so it finds a conflict
// even if no single node holds both messages. A member that lost its disk must still repeat its dealing.
func (e *epochChecker) checkConsistentSigning() {
	signed := map[messageSlot]api.SignedMessage{}
	compareMessages := func(messages []api.SignedMessage) {
		for _, message := range messages {
			if message.Kind != dealingKind && e.faults.mayLackOwnVotes(message.Author, e.announcement.CeremonyStart) {
				continue
			}
			slot := getMessageSlot(message)
			first, isKnown := signed[slot]
			if !isKnown {
				signed[slot], first = message, message
			}
			e.assert(ConsistentSigning, first.Kind == message.Kind && first.Subject == message.Subject && bytes.Equal(first.Body, message.Body),
				"%s signed %s %s and the conflicting %s %s (stage %d, round %d)", message.Author, first.Kind, first.Hash, message.Kind, message.Hash, message.Stage, message.Round)
		}
	}
	for transcript := range e.transcripts.visitReplies {
		compareMessages(transcript.value.Messages)
	}
	for reply := range e.evidence.visitReplies {
		for _, evidence := range reply.value.Evidence {
			compareMessages(evidence.Messages)
		}
	}

	dealingHashes := map[chain.ValidatorID]chain.Hash{}
	for view := range e.views.visitReplies {
		hash := view.value.dealingHash
		if hash == (chain.Hash{}) {
			continue
		}
		if previous, isKnown := dealingHashes[view.node]; isKnown {
			e.assert(ConsistentSigning, hash == previous, "%s reports dealing %s, and also %s", view.instance, previous, hash)
		}
		dealingHashes[view.node] = hash
	}
}

// checkDurableMessages checks the premise of G5: a member keeps each of its messages that any node has shown. Only a
// later round change replaces one.
func (e *epochChecker) checkDurableMessages() {
	shown := map[chain.ValidatorID][]observation[api.SignedMessage]{}
	for transcript := range e.transcripts.visitReplies {
		for _, message := range transcript.value.Messages {
			shown[message.Author] = append(shown[message.Author], observation[api.SignedMessage]{end: transcript.end, value: &message})
		}
	}
	for own := range e.ownMessages.visitReplies {
		if e.faults.mayLackOwnVotes(own.node, e.announcement.CeremonyStart) {
			continue
		}
		for _, earlier := range shown[own.node] {
			if sent := earlier.value; earlier.end.Before(own.start) {
				e.assert(ConsistentSigning, slices.ContainsFunc(*own.value, func(held api.SignedMessage) bool {
					return held.Hash == sent.Hash || (sent.Kind == "round_change" && held.Kind == sent.Kind && held.Stage == sent.Stage && held.Round > sent.Round)
				}), "%s has lost its %s %s", own.instance, sent.Kind, sent.Hash)
			}
		}
	}
}
