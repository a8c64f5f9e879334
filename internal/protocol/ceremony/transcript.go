package ceremony

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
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

func (m *Message) topic() topic {
	return topic{kind: m.Kind, stage: m.Stage, round: m.Round, subject: m.Subject}
}

func (m *Message) slot() slot {
	key := slot{topic: m.topic(), author: m.Author}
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
	// proofs maps the hash of a faulty dealing to one valid complaint against it.
	proofs   map[chain.Hash]*Message
	evidence []evidence
	// offences holds each member's conflicting signatures and false complaints.
	offences map[int][]evidence
}

func newTranscript() transcript {
	return transcript{
		byHash:   map[chain.Hash]*Message{},
		bySlot:   map[slot][]*Message{},
		byTopic:  map[topic][]*Message{},
		proofs:   map[chain.Hash]*Message{},
		offences: map[int][]evidence{},
	}
}

func (t *transcript) add(message *Message) {
	key := message.slot()
	t.byHash[message.Hash] = message
	if message.Kind == KindRoundChange {
		for _, replaced := range t.bySlot[key] {
			delete(t.byHash, replaced.Hash)
		}
		t.bySlot[key] = []*Message{message}
		return
	}
	t.collectEvidence(message)
	t.bySlot[key] = append(t.bySlot[key], message)
	t.byTopic[message.topic()] = append(t.byTopic[message.topic()], message)
}

// listByAuthor returns a member's dealings, reports, confirmations or aborts.
func (t *transcript) listByAuthor(kind Kind, author int) []*Message {
	return t.bySlot[slot{topic: topic{kind: kind}, author: author}]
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
		cmp.Compare(a.Author, b.Author), compareHashes(a.Hash, b.Hash))
}

func compareHashes(a, b chain.Hash) int {
	return bytes.Compare(a[:], b[:])
}

// insert adds an authenticated message that the transcript lacks, and passes it to its agreement.
func (c *Ceremony) insert(message *Message) {
	c.transcript.add(message)
	c.delivery.inventory = nil
	if addParticipant(c.summary, message) && !c.now.IsZero() {
		c.isSummaryDirty = true
	}
	switch message.Kind {
	case KindDealing:
		c.dealings.areItemsStale = true
	case KindReport, KindComplaint:
		c.reports.areItemsStale = true
	}
	if statement, ok := message.toStatement(); ok {
		round := c.selectBroadcastRound(message.Stage)
		round.agreement.Observe(statement)
		if message.Kind == KindProposal {
			round.addValue(message.Subject, message.Body)
		}
	}
}

// adopt inserts a message that this process did not sign. One under this member's own signature shows that an earlier
// process took part, whatever the clock says.
func (c *Ceremony) adopt(message *Message) {
	if message.Author == c.self {
		c.needsCatchUp = true
	}
	c.insert(message)
}
