package ceremony

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
)

// slot identifies a statement that an honest member signs at most once. Two messages in one slot conflict.
type slot struct {
	topic
	author int
}

// topic identifies a statement regardless of its author and body.
type topic struct {
	kind    Kind
	stage   Stage
	round   uint32
	subject chain.Hash
}

func (m *Message) getTopic() topic {
	return topic{kind: m.Kind, stage: m.Stage, round: m.Round, subject: m.Subject}
}

func (m *Message) getSlot() slot {
	key := slot{topic: m.getTopic(), author: m.Author}
	if m.Kind == KindRoundChange {
		key.round = 0
	}
	if m.Kind != KindComplaint && m.Kind != KindReveal {
		key.subject = chain.Hash{}
	}
	return key
}

// transcript indexes the authenticated messages that this member holds. Only a round change ever leaves it, when its
// author asks for a higher round.
type transcript struct {
	byHash  map[chain.Hash]*Message
	bySlot  map[slot][]*Message
	byTopic map[topic][]*Message
	byGroup map[messageGroup][]*Message
	// proofs maps the hash of a faulty dealing to one valid complaint against it.
	proofs   map[chain.Hash]*Message
	evidence []evidence
	// violations holds each member's conflicting signatures and false complaints.
	violations map[int][]evidence
	mutedCount int
}

func newTranscript() *transcript {
	return &transcript{
		byHash:     map[chain.Hash]*Message{},
		bySlot:     map[slot][]*Message{},
		byTopic:    map[topic][]*Message{},
		byGroup:    map[messageGroup][]*Message{},
		proofs:     map[chain.Hash]*Message{},
		violations: map[int][]evidence{},
	}
}

func (t *transcript) add(message *Message) {
	key := message.getSlot()
	t.byHash[message.Hash] = message
	t.byGroup[message.getGroup()] = append(t.byGroup[message.getGroup()], message)
	if message.Kind == KindRoundChange {
		for _, replaced := range t.bySlot[key] {
			delete(t.byHash, replaced.Hash)
			t.byGroup[message.getGroup()] = slices.DeleteFunc(t.byGroup[message.getGroup()], func(other *Message) bool { return other == replaced })
		}
		t.bySlot[key] = []*Message{message}
		return
	}
	t.collectEvidence(message)
	t.bySlot[key] = append(t.bySlot[key], message)
	t.byTopic[message.getTopic()] = append(t.byTopic[message.getTopic()], message)
}

// listByAuthor returns a member's dealings, reports, confirmations or aborts.
func (t *transcript) listByAuthor(kind Kind, author int) []*Message {
	return t.bySlot[slot{topic: topic{kind: kind}, author: author}]
}

func (t *transcript) hasMessage(kind Kind, author int) bool {
	return len(t.listByAuthor(kind, author)) > 0
}

// find returns the message with a hash if it has the expected kind, else nil.
func (t *transcript) find(kind Kind, hash chain.Hash) *Message {
	if message := t.byHash[hash]; message != nil && message.Kind == kind {
		return message
	}
	return nil
}

func (t *transcript) listAll() []*Message {
	return slices.SortedFunc(maps.Values(t.byHash), compareMessages)
}

// compareMessages is a total order in which a message follows the messages that it depends on.
func compareMessages(a, b *Message) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.Round, b.Round),
		cmp.Compare(a.Author, b.Author), transcriptsync.CompareHashes(a.Hash, b.Hash))
}
