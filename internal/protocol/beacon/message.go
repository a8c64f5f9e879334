package beacon

import (
	"fmt"

	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Key identifies a round.
type Key struct{ Epoch, Round uint64 }

// Kind is the type of a Message.
type Kind uint8

const (
	// KindUnknown is a payload of a later version.
	KindUnknown Kind = iota
	// KindPartial carries the sender's partial signature, only over the mesh.
	KindPartial
	// KindRound carries the group signature.
	KindRound
	// KindRequest asks for the group signature, and a member also for its partial signature.
	KindRequest
)

// Message is one frame on the mesh or on gossip's beacon topic.
type Message struct {
	Key
	Kind      Kind
	Signature Signature
}

// DecodeMessage fails if the frame's signature has a wrong length.
func DecodeMessage(frame *wire.BeaconFrame) (Message, error) {
	message := Message{Key: Key{frame.GetEpoch(), frame.GetRound()}}
	signature := message.Signature[:]
	switch payload := frame.GetPayload().(type) {
	case *wire.BeaconFrame_PartialSignature:
		message.Kind, signature = KindPartial, payload.PartialSignature
	case *wire.BeaconFrame_GroupSignature:
		message.Kind, signature = KindRound, payload.GroupSignature
	case *wire.BeaconFrame_Request:
		message.Kind = KindRequest
	}
	if len(signature) != len(message.Signature) {
		return Message{}, fmt.Errorf("beacon signature has %d bytes, expected %d", len(signature), len(message.Signature))
	}
	message.Signature = Signature(signature)
	return message, nil
}

// EncodeFrame is the inverse of DecodeMessage.
func (m Message) EncodeFrame() *wire.BeaconFrame {
	frame := &wire.BeaconFrame{Epoch: m.Epoch, Round: m.Round}
	switch m.Kind {
	case KindPartial:
		frame.Payload = &wire.BeaconFrame_PartialSignature{PartialSignature: m.Signature[:]}
	case KindRound:
		frame.Payload = &wire.BeaconFrame_GroupSignature{GroupSignature: m.Signature[:]}
	case KindRequest:
		frame.Payload = &wire.BeaconFrame_Request{Request: &wire.BeaconRequest{}}
	}
	return frame
}
