package ceremonysim

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	hashSize = len(chain.Hash{})
	// messageKeyPrefix starts the key of a stored message in the storage format.
	messageKeyPrefix = ceremony.TranscriptPrefix + "m"
)

// ledger is the global record of what members signed and sent. No state machine reads it.
type ledger struct {
	// byzantine holds the members that are malicious, may lose their disk, or may run twice.
	byzantine map[int]bool
	// followsRunbook holds the Byzantine members whose operators follow the runbook, which must cause no conflict.
	followsRunbook map[int]bool
	// faultyDealers holds the members that signed an invalid dealing.
	faultyDealers map[int]bool

	bySignature map[chain.Signature]*ceremony.Message
	byHash      map[chain.Hash]*ceremony.Message
	// dealings holds every dealing that a member has signed.
	dealings map[int][]*ceremony.Message
	// values holds the body of each proposed value by its hash.
	values map[chain.Hash][]byte
	isSent map[*ceremony.Message]bool
	// sentBySlot holds the first message that an honest member sent in each slot.
	sentBySlot map[slot]*ceremony.Message

	// The remaining fields cover the messages that correct members sent.
	sentWeights map[statement]int
	inclusions  map[ceremony.Stage]inclusionLedger
	locks       map[slot]*ceremony.Message
	// decisions holds the value that the Byzantine members could complete a precommit quorum for.
	decisions       map[ceremony.Stage]chain.Hash
	confirmedDigest chain.Hash
	// highestView is the highest view in a message that an honest member signed.
	highestView uint32
	// prevoteViews holds the last view of each stage in which an honest member prevoted.
	prevoteViews map[ceremony.Stage]uint32
}

// statement is the content of a message apart from its author and body.
type statement struct {
	kind    ceremony.Kind
	stage   ceremony.Stage
	view    uint32
	subject chain.Hash
}

// slot identifies a message that a correct member signs at most once.
type slot struct {
	statement
	author int
}

func newLedger() ledger {
	return ledger{
		dealings: map[int][]*ceremony.Message{}, inclusions: newInclusionLedgers(), prevoteViews: map[ceremony.Stage]uint32{},
		byzantine: map[int]bool{}, followsRunbook: map[int]bool{}, faultyDealers: map[int]bool{},
		bySignature: map[chain.Signature]*ceremony.Message{}, byHash: map[chain.Hash]*ceremony.Message{},
		values: map[chain.Hash][]byte{}, isSent: map[*ceremony.Message]bool{}, sentBySlot: map[slot]*ceremony.Message{},
		sentWeights: map[statement]int{}, locks: map[slot]*ceremony.Message{}, decisions: map[ceremony.Stage]chain.Hash{},
	}
}

func (l *ledger) recordView(message *ceremony.Message) {
	l.highestView = max(l.highestView, message.View)
	if message.Kind == ceremony.KindPrevote {
		l.prevoteViews[message.Stage] = max(l.prevoteViews[message.Stage], message.View)
	}
}

func (l *ledger) mayConflict(member int) bool {
	return l.byzantine[member] && !l.followsRunbook[member]
}

func (l *ledger) isAgreed(dealing *ceremony.Message) bool {
	return bytes.Contains(l.values[l.decisions[ceremony.StageDealings]], dealing.Hash[:])
}

func getStatement(message *ceremony.Message) statement {
	return statement{message.Kind, message.Stage, message.View, message.Subject}
}

// getSlot gives a confirmation and an abort of one author the same slot.
func getSlot(message *ceremony.Message) slot {
	key := slot{statement{kind: message.Kind, stage: message.Stage, view: message.View}, message.Author}
	switch message.Kind {
	case ceremony.KindComplaint, ceremony.KindReveal:
		key.subject = message.Subject
	case ceremony.KindAbort:
		key.kind = ceremony.KindConfirmation
	}
	return key
}

func (c *committee) computeHash(message *ceremony.Message) chain.Hash {
	return sha256.Sum256(message.SigningBytes(c.ceremonyID, c.getMemberID(message.Author)))
}

func (e *epoch) recordMessage(message *ceremony.Message) {
	message.Hash = e.computeHash(message)
	e.ledger.bySignature[message.Signature], e.ledger.byHash[message.Hash] = message, message
	if message.Kind == ceremony.KindProposal {
		e.ledger.values[message.Subject] = e.getValue(message)
	}
	if message.Kind == ceremony.KindDealing {
		e.ledger.dealings[message.Author] = append(e.ledger.dealings[message.Author], message)
	}
	e.RecordBytes(message.Hash[:])
}

// sumPossibleSigners assumes that every Byzantine member signs the statement.
func (e *epoch) sumPossibleSigners(signed statement) int {
	return e.ledger.sentWeights[signed] + e.sumWeights(slices.Collect(maps.Keys(e.ledger.byzantine)))
}

// decodeRecord returns the message in a record, or nil for another epoch or type of record.
func (c *committee) decodeRecord(record store.Record) *ceremony.Message {
	if !bytes.HasPrefix(record.Key, ceremonyrunner.BuildKey(c.announcement.Epoch, messageKeyPrefix)) {
		return nil
	}
	signed := decodeStoredMessage(record).GetMessage()
	message := &ceremony.Message{
		Kind: ceremony.Kind(signed.GetKind()), Author: int(signed.GetAuthor()), Stage: ceremony.Stage(signed.GetStage()),
		View: signed.GetView(), Form: ceremony.BodyForm(signed.GetBodyForm()), Body: signed.GetBody(), Signature: chain.Signature(signed.GetSignature()),
	}
	copy(message.Subject[:], signed.GetSubject())
	return message
}

func decodeStoredMessage(record store.Record) *wire.StoredMessage {
	var stored wire.StoredMessage
	dealingKey, hasSeparateBody := bytes.CutPrefix(record.Key[ceremonyrunner.EpochKeySize:], []byte(ceremony.DealingPrefix))
	if !hasSeparateBody {
		return mustSucceed(&stored, proto.Unmarshal(record.Value, &stored))
	}
	mustSucceed(&stored, proto.Unmarshal(dealingKey[hashSize:], &stored)).Message.Body = record.Value
	return &stored
}

// encodeRecord returns the stored form of a dealing.
func encodeRecord(dealing *ceremony.Message) ceremony.Record {
	return ceremony.Record{Key: messageKeyPrefix, Value: mustSucceed(proto.Marshal(&wire.StoredMessage{Message: &wire.SignedMessage{
		Kind: uint32(dealing.Kind), Author: uint32(dealing.Author), Subject: dealing.Subject[:], Body: dealing.Body, Signature: dealing.Signature[:],
	}}))}
}

func containsMessage(records []store.Record, message *ceremony.Message) bool {
	for _, record := range slices.Backward(records) {
		if bytes.Contains(record.Key, message.Signature[:]) || bytes.Contains(record.Value, message.Signature[:]) {
			return true
		}
	}
	return false
}
