package attestation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/verifier"
)

// Kind says what an attestation is about. Its values are stored and sent.
type Kind uint8

// The kinds. Handovers come first in every order.
const (
	KindHandover Kind = 1
	KindMessage  Kind = 2
)

// Key identifies an attestation.
type Key struct {
	Kind  Kind
	Epoch uint64
	// Index is a message's index, or a handover's previous epoch.
	Index uint64
}

const keySize = 17

// Compare orders keys as their encodings are ordered.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Kind, other.Kind), cmp.Compare(k.Epoch, other.Epoch), cmp.Compare(k.Index, other.Index))
}

// GetSigningEpoch returns the epoch whose key signs the attestation.
func (k Key) GetSigningEpoch() uint64 {
	if k.Kind == KindHandover {
		return k.Index
	}
	return k.Epoch
}

func (k Key) getSuccessor() Key {
	switch {
	case k.Index < math.MaxUint64:
		return Key{k.Kind, k.Epoch, k.Index + 1}
	case k.Epoch < math.MaxUint64:
		return Key{k.Kind, k.Epoch + 1, 0}
	default:
		return Key{k.Kind + 1, 0, 0}
	}
}

// Encode returns the kind and the two numbers, big-endian.
func (k Key) Encode() []byte {
	return binary.BigEndian.AppendUint64(EncodePrefix(k.Kind, k.Epoch), k.Index)
}

// EncodePrefix returns what the encoded keys of one kind and epoch begin with.
func EncodePrefix(kind Kind, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, keySize), byte(kind)), epoch)
}

func decodeKey(data []byte) (Key, error) {
	if len(data) != keySize || contentSizes[Kind(data[0])] == 0 {
		return Key{}, fmt.Errorf("attestation key is %.20x, expected %d bytes that begin with a known kind", data, keySize)
	}
	return Key{Kind(data[0]), binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:])}, nil
}

// Claim is what a committee attests.
type Claim struct {
	Key
	// Content is an encoded handoverContent, or a message's hash.
	Content string
}

type handoverContent struct {
	CeremonyID   chain.Hash
	GroupKey     chain.Point
	EpochStart   int64
	BeaconPeriod chain.BeaconPeriod
}

var contentSizes = map[Kind]int{KindHandover: binary.Size(handoverContent{}), KindMessage: len(chain.Hash{})}

// NewMessageClaim returns the claim that the message with hash is number index of an epoch.
func NewMessageClaim(epoch, index uint64, hash chain.Hash) Claim {
	return Claim{Key{KindMessage, epoch, index}, string(hash[:])}
}

func newHandoverClaim(previous uint64, identity Identity, next handover.Epoch) Claim {
	// Encoding fails only for a type without a fixed size.
	content, _ := binary.Append(nil, binary.BigEndian,
		handoverContent{identity.CeremonyID, identity.GroupKey, next.Start.UnixNano(), chain.BeaconPeriod(next.BeaconPeriod)})
	return Claim{Key{KindHandover, next.Number, previous}, string(content)}
}

func decodeClaim(encodedKey, content []byte) (Claim, error) {
	key, err := decodeKey(encodedKey)
	if err == nil && len(content) != contentSizes[key.Kind] {
		err = fmt.Errorf("content of attestation %x has %d bytes, expected %d", encodedKey, len(content), contentSizes[key.Kind])
	}
	return Claim{key, string(content)}, err
}

// buildSigningBytes takes the ceremony ID of the signing epoch.
func (c Claim) buildSigningBytes(ceremonyID chain.Hash) []byte {
	if c.Kind == KindHandover {
		return Attestation{Claim: c}.ToHandover().SigningBytes()
	}
	return Attestation{Claim: c}.ToMessage(ceremonyID).SigningBytes()
}

// Attestation is a claim and its group signature. The record of a released message has the zero Signature.
type Attestation struct {
	Claim
	Signature bls.Signature
}

// IsSigned is false for a release.
func (a Attestation) IsSigned() bool { return a.Signature != bls.Signature{} }

// ToHandover converts an attestation of KindHandover.
func (a Attestation) ToHandover() verifier.Handover {
	var content handoverContent
	_, _ = binary.Decode([]byte(a.Content), binary.BigEndian, &content) // Every constructor has checked the size.
	return verifier.Handover{
		PreviousEpoch: a.Index, Epoch: a.Epoch, CeremonyID: content.CeremonyID, GroupKey: content.GroupKey,
		EpochStart: time.Unix(0, content.EpochStart).UTC(), BeaconPeriod: content.BeaconPeriod, Signature: a.Signature,
	}
}

// ToMessage converts an attestation of KindMessage, whose epoch has ceremonyID.
func (a Attestation) ToMessage(ceremonyID chain.Hash) verifier.SignedMessage {
	return verifier.SignedMessage{
		Epoch: a.Epoch, CeremonyID: ceremonyID, Index: a.Index, MessageHash: chain.Hash([]byte(a.Content)), Signature: a.Signature,
	}
}

// EncodeValue returns what is stored under the encoded key: the signature and the content.
func (a Attestation) EncodeValue() []byte { return append(a.Signature[:], a.Content...) }

// DecodeRecord reverses [Key.Encode] and [Attestation.EncodeValue].
func DecodeRecord(key, value []byte) (record Attestation, err error) {
	signatureSize := copy(record.Signature[:], value)
	record.Claim, err = decodeClaim(key, value[signatureSize:])
	return record, err
}
