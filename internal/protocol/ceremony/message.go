package ceremony

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Kind is the type of a signed message. A kind depends only on lower kinds, except that a proposal can make a dealing
// or report necessary, and that a reveal needs the first decision.
type Kind = chain.MessageKind

// The message kinds. Package chain documents their use of Subject and Body.
const (
	KindDealing      = chain.KindDealing
	KindComplaint    = chain.KindComplaint
	KindReveal       = chain.KindReveal
	KindReport       = chain.KindReport
	KindViewChange   = chain.KindRoundChange
	KindPrevote      = chain.KindPrevote
	KindPrecommit    = chain.KindPrecommit
	KindProposal     = chain.KindProposal
	KindConfirmation = chain.KindConfirmation
	KindAbort        = chain.KindAbort
)

// Stage identifies one of the two stages. It is 0 in messages that belong to neither agreement.
type Stage uint32

// The two stages.
const (
	StageDealings Stage = 1
	StageReports  Stage = 2
)

func (s Stage) getItemKind() Kind {
	if s == StageDealings {
		return KindDealing
	}
	return KindReport
}

// MaxBatchLength is the largest number of messages in one frame.
const MaxBatchLength = transcriptsync.MaxFetchLength

const (
	hashSize  = len(chain.Hash{})
	shareSize = len(dkg.Share{})
)

// accusationSize is the size of one dealer's position in a report.
const accusationSize = 2

var kindsByStep = [...]Kind{
	agreement.StepProposal: KindProposal, agreement.StepPrevote: KindPrevote,
	agreement.StepPrecommit: KindPrecommit, agreement.StepViewChange: KindViewChange,
}

// Message is one signed statement of a member. It is immutable once it is signed or admitted, except that a dealing can become whole.
type Message struct {
	Kind      Kind
	Author    int
	Stage     Stage
	View      uint32
	Subject   chain.Hash
	Body      []byte
	Form      BodyForm
	Signature chain.Signature
	// Hash is the SHA-256 of the signed bytes. It excludes Signature, so a statement signed twice is one message.
	// Sign sets it; DecodeBatch does not.
	Hash chain.Hash

	verdict complaintVerdict
	// bodyKey is that of the record whose value is the Body of a stored dealing.
	bodyKey string
}

// SigningBytes returns the bytes that the author's identity key signs. They differ between the protocol versions only
// for a dealing, which has a subject if and only if it belongs to version 3.
func (m *Message) SigningBytes(ceremonyID chain.Hash, author chain.ValidatorID) []byte {
	protocolVersion := uint32(chain.ProtocolVersion)
	if m.Subject != (chain.Hash{}) {
		protocolVersion = chain.ProtocolVersion3
	}
	return chain.SignedMessage{
		Kind: m.Kind, Author: author, Stage: uint32(m.Stage), Round: m.View, Subject: m.Subject, Body: m.Body,
	}.EncodeForSigning(protocolVersion, ceremonyID)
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
			ballot := agreement.Ballot{View: m.View, Value: m.Subject}
			return agreement.Statement{Step: agreement.Step(step), Author: m.Author, Ballot: ballot}, true
		}
	}
	return agreement.Statement{}, false
}

func (m *Message) toWire() *wire.SignedMessage {
	encoded := &wire.SignedMessage{
		Kind: uint32(m.Kind), Author: uint32(m.Author), Stage: uint32(m.Stage), View: m.View,
		Body: m.Body, BodyForm: uint32(m.Form), Signature: m.Signature[:],
	}
	if m.Subject != (chain.Hash{}) {
		encoded.Subject = m.Subject[:]
	}
	return encoded
}

func decodeMessage(encoded *wire.SignedMessage) (*Message, error) {
	message := &Message{
		Kind: Kind(encoded.GetKind()), Author: int(encoded.GetAuthor()), Stage: Stage(encoded.GetStage()),
		View: encoded.GetView(), Body: encoded.GetBody(), Form: BodyForm(encoded.GetBodyForm()),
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
		batch.Messages = protowire.AppendBytes(batch.Messages, wire.Marshal(message.toWire()))
	}
	return batch
}

// DecodeBatch returns the messages of a batch. It checks neither their content nor their signatures. A dealing's body shares the
// batch's memory.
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
		if err := wire.Unmarshal(data, &encoded); err != nil {
			return nil, fmt.Errorf("batch message %d: %w", len(messages), err)
		}
		message, err := decodeMessage(&encoded)
		if err != nil {
			return nil, err
		}
		if message.Kind != KindDealing && size < len(batch.GetMessages()) {
			// A body that shared the frame's memory would keep the other messages from being collected.
			message.Body = bytes.Clone(message.Body)
		}
		messages, remaining = append(messages, message), remaining[size:]
	}
	return messages, nil
}

func decodeAccusations(body []byte) []int {
	dealers := make([]int, len(body)/accusationSize)
	for index := range dealers {
		dealers[index] = int(binary.BigEndian.Uint16(body[index*accusationSize:]))
	}
	return dealers
}

// joinShares returns the form of one member's shares in a reveal and in records.
func joinShares(shares []dkg.Share) []byte {
	data := make([]byte, 0, len(shares)*shareSize)
	for _, share := range shares {
		data = append(data, share[:]...)
	}
	return data
}

// splitShares is the inverse of joinShares. The caller has checked the length of data.
func splitShares(data []byte) []dkg.Share {
	shares := make([]dkg.Share, len(data)/shareSize)
	for index := range shares {
		shares[index] = dkg.Share(data[index*shareSize:])
	}
	return shares
}
