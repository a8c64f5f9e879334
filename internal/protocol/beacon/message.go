package beacon

import (
	"cmp"
	"fmt"
	"math/big"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	maxBitmapSize = chain.MaxWeightedCommitteeSize/8 + 1
	// maxPartialSize is that of a member of weight f in the heaviest committee.
	maxPartialSize = (chain.MaxTotalWeight - 1) / 3 * int(bls.Uncompressed)
)

// Key identifies a round.
type Key struct{ Epoch, Round uint64 }

// Compare orders keys by Epoch, then by Round.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Epoch, other.Epoch), cmp.Compare(k.Round, other.Round))
}

// Kind is the type of a Message.
type Kind uint8

const (
	// KindUnknown is a payload of another release.
	KindUnknown Kind = iota
	// KindPartial carries the sender's partial signature, only over the mesh.
	KindPartial
	// KindRound carries the group signature.
	KindRound
	// KindRequest asks for the group signature, and a member also for its partial signature.
	KindRequest
	// KindHighestRound states the sender's highest round of the epoch, and asks for a higher one.
	KindHighestRound
	// KindProxiedPartial carries the partial signature of another member, which the sender has verified.
	KindProxiedPartial
)

// Message is one frame on the mesh or on gossip's beacon topic.
type Message struct {
	Key
	Kind Kind
	// Signature is the group signature.
	Signature Signature
	// Partial holds the signatures of all shares of one member. The Machine checks its length against the weight.
	Partial []byte
	// IsUrgent marks a request for a round that is current on the sender, or that a client waits for.
	IsUrgent bool
	// Unconnected may be nil. In a request it has a bit for each position whose partial signature is to be proxied.
	Unconnected *big.Int
	// PrecedingCount extends a request to the group signatures that the receiver holds of that many lower rounds.
	PrecedingCount uint64
	// Signer is the position of the member whose partial signature is proxied.
	Signer int
	// Below, unless it is 0, restricts a comparison of highest rounds to the rounds below it.
	Below uint64
}

// DecodeMessage fails if a field of the frame has a wrong length or is out of range.
func DecodeMessage(frame *wire.BeaconFrame) (Message, error) {
	message := Message{Key: Key{frame.GetEpoch(), frame.GetRound()}}
	switch payload := frame.GetPayload().(type) {
	case *wire.BeaconFrame_PartialSignature:
		message.Kind = KindPartial
		message.Partial = payload.PartialSignature
	case *wire.BeaconFrame_GroupSignature:
		message.Kind = KindRound
		if len(payload.GroupSignature) != len(message.Signature) {
			return Message{}, fmt.Errorf("beacon signature has %d bytes, expected %d", len(payload.GroupSignature), len(message.Signature))
		}
		message.Signature = Signature(payload.GroupSignature)
	case *wire.BeaconFrame_Request:
		bitmap := payload.Request.GetUnconnectedMembers()
		if len(bitmap) > maxBitmapSize {
			return Message{}, fmt.Errorf("unconnected_members has %d bytes, limit %d", len(bitmap), maxBitmapSize)
		}
		message.PrecedingCount = uint64(payload.Request.GetPrecedingCount())
		if limit := min(maxCopyBatchSize, max(message.Round, 1)) - 1; message.PrecedingCount > limit {
			return Message{}, fmt.Errorf("preceding_count is %d for round %d, limit %d", message.PrecedingCount, message.Round, limit)
		}
		message.Kind = KindRequest
		message.IsUrgent = payload.Request.GetIsUrgent()
		if len(bitmap) > 0 {
			message.Unconnected = new(big.Int).SetBytes(bitmap)
		}
	case *wire.BeaconFrame_HighestRound:
		message.Kind = KindHighestRound
		message.Below = payload.HighestRound.GetBelow()
	case *wire.BeaconFrame_ProxiedPartial:
		signer := payload.ProxiedPartial.GetShareIndex()
		if signer == 0 || signer > chain.MaxWeightedCommitteeSize {
			return Message{}, fmt.Errorf("share_index is %d, expected 1 to %d", signer, chain.MaxWeightedCommitteeSize)
		}
		message.Kind = KindProxiedPartial
		message.Signer = int(signer)
		message.Partial = payload.ProxiedPartial.GetSignature()
	}
	size, isPartial := len(message.Partial), message.Kind == KindPartial || message.Kind == KindProxiedPartial
	if isPartial && (size == 0 || size%int(bls.Compressed) != 0 || size > maxPartialSize) {
		return Message{}, fmt.Errorf("partial signature has %d bytes, expected %d or a multiple up to %d", size, bls.Compressed, maxPartialSize)
	}
	return message, nil
}

// EncodeFrame is the inverse of DecodeMessage.
func (m Message) EncodeFrame() *wire.BeaconFrame {
	frame := &wire.BeaconFrame{Epoch: m.Epoch, Round: m.Round}
	switch m.Kind {
	case KindPartial:
		frame.Payload = &wire.BeaconFrame_PartialSignature{PartialSignature: m.Partial}
	case KindRound:
		frame.Payload = &wire.BeaconFrame_GroupSignature{GroupSignature: m.Signature[:]}
	case KindRequest:
		request := &wire.BeaconRequest{IsUrgent: m.IsUrgent, PrecedingCount: uint32(m.PrecedingCount)}
		if m.Unconnected != nil {
			request.UnconnectedMembers = m.Unconnected.Bytes()
		}
		frame.Payload = &wire.BeaconFrame_Request{Request: request}
	case KindHighestRound:
		frame.Payload = &wire.BeaconFrame_HighestRound{HighestRound: &wire.BeaconHighestRound{Below: m.Below}}
	case KindProxiedPartial:
		proxied := &wire.BeaconProxiedPartial{ShareIndex: uint32(m.Signer), Signature: m.Partial}
		frame.Payload = &wire.BeaconFrame_ProxiedPartial{ProxiedPartial: proxied}
	}
	return frame
}
