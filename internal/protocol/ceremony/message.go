package ceremony

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Kind is the type of a signed message. The values are part of the wire and storage formats. A kind depends only on
// lower kinds, except that a proposal can make a dealing or report necessary.
type Kind uint32

// The message kinds, with their use of Subject and Body.
const (
	KindDealing      Kind = 1  // Body: the dealing.
	KindComplaint    Kind = 2  // Subject: the dealing's hash. Body: the proof.
	KindReveal       Kind = 3  // Subject: the dealing's hash. Body: the author's share of it.
	KindReport       Kind = 4  // Subject: the first decision. Body: ascending 16-bit indexes of the accused dealers.
	KindRoundChange  Kind = 5  // Stage and Round only.
	KindPrevote      Kind = 6  // Subject: the value's hash.
	KindPrecommit    Kind = 7  // Subject: the value's hash.
	KindProposal     Kind = 8  // Subject: SHA-256 of Body. Body: item hashes, by ascending author.
	KindConfirmation Kind = 9  // Subject: the result digest.
	KindAbort        Kind = 10 // No content.
)

// Stage identifies one of the two broadcast rounds. It is 0 in messages that belong to neither agreement.
type Stage uint32

// The two broadcast rounds.
const (
	StageDealings Stage = 1
	StageReports  Stage = 2
)

// MaxBatchLength is the largest number of messages in one frame. It fits a prevote quorum of the largest committee.
const MaxBatchLength = 1024

const hashSize = len(chain.Hash{})

var kindNames = map[Kind]string{
	KindDealing: "dealing", KindComplaint: "complaint", KindReveal: "reveal", KindReport: "report",
	KindRoundChange: "round_change", KindPrevote: "prevote", KindPrecommit: "precommit", KindProposal: "proposal",
	KindConfirmation: "confirmation", KindAbort: "abort",
}

var kindsByStep = [...]Kind{
	agreement.StepProposal: KindProposal, agreement.StepPrevote: KindPrevote,
	agreement.StepPrecommit: KindPrecommit, agreement.StepRoundChange: KindRoundChange,
}

// String returns the kind's name in the API and in its signature domain.
func (k Kind) String() string {
	return kindNames[k]
}

// Message is one signed statement of a member. It is immutable once it is signed or decoded.
type Message struct {
	Kind      Kind
	Author    int
	Stage     Stage
	Round     uint32
	Subject   chain.Hash
	Body      []byte
	Signature chain.Signature
	// Hash is the SHA-256 of the signed bytes. It excludes Signature, so a statement signed twice is one message.
	// Sign sets it; DecodeBatch does not.
	Hash chain.Hash

	verdict complaintVerdict
}

// SigningBytes returns the bytes that the author's identity key signs.
func (m *Message) SigningBytes(ceremonyID chain.Hash, author chain.ValidatorID) []byte {
	switch m.Kind {
	case KindConfirmation:
		return chain.SigningBytes(chain.ConfirmationDomain, ceremonyID, author, m.Subject[:])
	case KindAbort:
		return chain.SigningBytes(chain.AbortDomain, ceremonyID, author, nil)
	}
	bodyHash := sha256.Sum256(m.Body)
	payload := make([]byte, 0, 8+2*hashSize)
	payload = binary.BigEndian.AppendUint32(payload, uint32(m.Stage))
	payload = binary.BigEndian.AppendUint32(payload, m.Round)
	payload = append(append(payload, m.Subject[:]...), bodyHash[:]...)
	return chain.SigningBytes("tuvara/"+m.Kind.String()+"/v1", ceremonyID, author, payload)
}

// Sign sets Signature and Hash.
func (m *Message) Sign(ceremonyID chain.Hash, key Key) {
	signingBytes := m.SigningBytes(ceremonyID, key.Validator().ID)
	m.Hash = sha256.Sum256(signingBytes)
	m.Signature = chain.Signature(ed25519.Sign(key.Identity(), signingBytes))
}

// toStatement converts a message that belongs to an agreement.
func (m *Message) toStatement() (agreement.Statement, bool) {
	for step, kind := range kindsByStep {
		if kind == m.Kind {
			ballot := agreement.Ballot{Round: m.Round, Value: m.Subject}
			return agreement.Statement{Step: agreement.Step(step), Author: m.Author, Ballot: ballot}, true
		}
	}
	return agreement.Statement{}, false
}

func (m *Message) toWire() *wire.SignedMessage {
	encoded := &wire.SignedMessage{
		Kind: uint32(m.Kind), Author: uint32(m.Author), Stage: uint32(m.Stage), Round: m.Round,
		Body: m.Body, Signature: m.Signature[:],
	}
	if m.Subject != (chain.Hash{}) {
		encoded.Subject = m.Subject[:]
	}
	return encoded
}

func decodeMessage(encoded *wire.SignedMessage) (*Message, error) {
	message := &Message{
		Kind: Kind(encoded.GetKind()), Author: int(encoded.GetAuthor()), Stage: Stage(encoded.GetStage()),
		Round: encoded.GetRound(), Body: encoded.GetBody(),
	}
	if size := len(encoded.GetSubject()); size != 0 && size != hashSize {
		return nil, fmt.Errorf("message subject has %d bytes, expected 0 or %d", size, hashSize)
	}
	if size := len(encoded.GetSignature()); size != ed25519.SignatureSize {
		return nil, fmt.Errorf("message signature has %d bytes, expected %d", size, ed25519.SignatureSize)
	}
	copy(message.Subject[:], encoded.GetSubject())
	copy(message.Signature[:], encoded.GetSignature())
	return message, nil
}

// EncodeBatch returns the wire form of at most MaxBatchLength messages.
func EncodeBatch(messages []*Message) *wire.MessageBatch {
	batch := &wire.MessageBatch{}
	for _, message := range messages {
		batch.Messages = protowire.AppendBytes(batch.Messages, mustMarshal(message.toWire()))
	}
	return batch
}

// DecodeBatch returns the messages of a batch. It checks neither their content nor their signatures.
func DecodeBatch(batch *wire.MessageBatch) ([]*Message, error) {
	var messages []*Message
	for remaining := batch.GetMessages(); len(remaining) > 0; {
		if len(messages) == MaxBatchLength {
			return nil, fmt.Errorf("batch has more than %d messages", MaxBatchLength)
		}
		data, size := protowire.ConsumeBytes(remaining)
		if size < 0 {
			return nil, fmt.Errorf("length of batch message %d: %w", len(messages), protowire.ParseError(size))
		}
		var encoded wire.SignedMessage
		if err := proto.Unmarshal(data, &encoded); err != nil {
			return nil, fmt.Errorf("batch message %d: %w", len(messages), err)
		}
		message, err := decodeMessage(&encoded)
		if err != nil {
			return nil, err
		}
		messages, remaining = append(messages, message), remaining[size:]
	}
	return messages, nil
}

// mustMarshal encodes a message without string fields, which cannot fail.
func mustMarshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

func joinHashes(hashes []chain.Hash) []byte {
	data := make([]byte, 0, len(hashes)*hashSize)
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	return data
}

// splitHashes ignores a trailing partial hash; validation refuses it earlier.
func splitHashes(data []byte) []chain.Hash {
	hashes := make([]chain.Hash, len(data)/hashSize)
	for index := range hashes {
		hashes[index] = chain.Hash(data[index*hashSize:])
	}
	return hashes
}
