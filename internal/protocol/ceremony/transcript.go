package ceremony

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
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
	view    uint32
	subject chain.Hash
}

func (m *Message) getTopic() topic {
	return topic{kind: m.Kind, stage: m.Stage, view: m.View, subject: m.Subject}
}

func (m *Message) getSlot() slot {
	key := slot{topic: m.getTopic(), author: m.Author}
	if m.Kind == KindViewChange {
		key.view = 0
	}
	if m.Kind != KindComplaint && m.Kind != KindReveal {
		key.subject = chain.Hash{}
	}
	return key
}

// transcript indexes the authenticated messages that this member holds. Only a view change ever leaves it, when its
// author asks for a higher view.
type transcript struct {
	*parameters
	// byKey holds each message under the key by which members fetch it; see getKey.
	byKey   map[chain.Hash]*Message
	bySlot  map[slot][]*Message
	byTopic map[topic][]*Message
	// byGroup is sorted by compareMessages.
	byGroup map[messageGroup][]*Message
	// partAuthors holds the dealers of which this member has admitted a part. Until it is whole, only byKey has it.
	partAuthors           map[int]bool
	isRemainderObtainable func(dealer int) bool
	// voteWeights holds the weight of byTopic for the kinds without a body, of which an author has one message per topic.
	voteWeights map[topic]committee.Weight
	// proofs maps the hash of a faulty dealing to one valid complaint against it.
	proofs map[chain.Hash]*Message
	// proofsByKey holds the same complaints under computeProofKey, and conflicting dealings under computeConflictKey.
	proofsByKey map[chain.Hash]*Message
	// provers holds the authors of those complaints.
	provers  map[int]bool
	evidence []evidence
	// evidenceCounts holds the number of entries in evidence by class.
	evidenceCounts map[evidenceClass]int
	// violations holds each member's conflicting signatures and false complaints.
	violations   map[int][]evidence
	blockedCount int
}

func newTranscript(parameters *parameters) *transcript {
	return &transcript{
		parameters:  parameters,
		proofsByKey: map[chain.Hash]*Message{},
		provers:     map[int]bool{},
		partAuthors: map[int]bool{},
		byKey:       map[chain.Hash]*Message{},
		bySlot:      map[slot][]*Message{},
		byTopic:     map[topic][]*Message{},
		voteWeights: map[topic]committee.Weight{},
		byGroup:     map[messageGroup][]*Message{},
		proofs:      map[chain.Hash]*Message{},
		violations:  map[int][]evidence{},

		evidenceCounts: map[evidenceClass]int{},
	}
}

func (t *transcript) add(message *Message) {
	key := message.getSlot()
	t.byKey[t.getKey(message)] = message
	group := message.getGroup()
	index, _ := slices.BinarySearchFunc(t.byGroup[group], message, compareMessages)
	t.byGroup[group] = slices.Insert(t.byGroup[group], index, message)
	if message.Kind == KindViewChange {
		for _, replaced := range t.bySlot[key] {
			delete(t.byKey, replaced.Hash)
			index, _ := slices.BinarySearchFunc(t.byGroup[group], replaced, compareMessages)
			t.byGroup[group] = slices.Delete(t.byGroup[group], index, index+1)
		}
		t.bySlot[key] = []*Message{message}
		return
	}
	t.collectEvidence(message)
	if held := t.bySlot[key]; message.Kind == KindDealing && len(held) > 0 {
		t.proofsByKey[computeConflictKey(held[0].Hash)] = message
		t.proofsByKey[computeConflictKey(message.Hash)] = held[0]
	}
	t.bySlot[key] = append(t.bySlot[key], message)
	t.byTopic[message.getTopic()] = append(t.byTopic[message.getTopic()], message)
	if len(message.Body) == 0 {
		t.voteWeights[message.getTopic()] += t.committee.GetWeight(message.Author)
	}
}

// selectSigners returns the first messages of a topic whose authors reach weight, or nil if all of them do not.
func (t *transcript) selectSigners(signed topic, weight committee.Weight) []*Message {
	if t.voteWeights[signed] < weight {
		return nil
	}
	messages, count := t.byTopic[signed], 0
	for ; weight > 0; count++ {
		weight -= t.committee.GetWeight(messages[count].Author)
	}
	return messages[:count]
}

// getKey returns a message's hash, except for a proposal of a leaderless view. That only stores a value, so one
// proposal per value is enough, whoever signed it.
func (t *transcript) getKey(message *Message) chain.Hash {
	if t.isStoredValue(message) {
		return computeValueKey(message.Stage, message.Subject)
	}
	return message.Hash
}

func computeValueKey(stage Stage, value chain.Hash) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte("tuvara/value-key/v1\x00"), []byte{byte(stage)}, value[:]))
}

// computeProofKey returns the key that fetches any valid complaint against a dealing.
func computeProofKey(dealing chain.Hash) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte("tuvara/proof-key/v1\x00"), dealing[:]))
}

// computeConflictKey returns the key that fetches any other dealing of a dealing's author.
func computeConflictKey(dealing chain.Hash) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte("tuvara/conflict-key/v1\x00"), dealing[:]))
}

// findByKey returns the message that answers a fetch, or nil.
func (t *transcript) findByKey(key chain.Hash) *Message {
	if message := t.byKey[key]; message != nil && t.isWhole(message) {
		return message
	}
	return t.proofsByKey[key]
}

func (t *transcript) hasStatement(kind Kind, stage Stage, view uint32, author int) bool {
	return len(t.bySlot[slot{topic{kind: kind, stage: stage, view: view}, author}]) > 0
}

// listVariants returns the held messages that equal message apart from the body. A ticket has many valid proofs, so
// the author of a lottery proposal can sign any number of variants.
func (t *transcript) listVariants(message *Message) []*Message {
	return slices.DeleteFunc(slices.Clone(t.bySlot[message.getSlot()]), func(held *Message) bool { return held.Subject != message.Subject })
}

// isVariant reports whether another variant of a message precedes it in the transcript.
func (t *transcript) isVariant(message *Message) bool {
	variants := t.listVariants(message)
	return len(variants) > 0 && variants[0] != message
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
	if message := t.byKey[hash]; message != nil && message.Kind == kind {
		return message
	}
	return nil
}

func (t *transcript) listAll() []*Message {
	return slices.SortedFunc(maps.Values(t.byKey), compareMessages)
}

// compareMessages is a total order in which a message follows the messages that it depends on.
func compareMessages(a, b *Message) int {
	if order := cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.View, b.View), a.Author-b.Author); order != 0 {
		return order
	}
	return transcriptsync.CompareHashes(a.Hash, b.Hash)
}

func compareAuthor(message *Message, author int) int {
	return message.Author - author
}
