package beacon

import (
	"fmt"
	"math/big"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const maxBitmapSize = chain.MaxCommitteeSize/8 + 1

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
	// KindHighestRound states the sender's highest round of the epoch, and asks for a higher one.
	KindHighestRound
	// KindLastRoundRequest asks for KindLastRound.
	KindLastRoundRequest
	// KindLastRound states the last round that members sign in the epoch.
	KindLastRound
	// KindRelayedPartial carries the partial signature of another member, which the sender has verified.
	KindRelayedPartial
	// KindSyncQuery asks which of the listed rounds are on the receiver's disk.
	KindSyncQuery
	// KindSyncedRounds states that the listed rounds are on the sender's disk. An empty list answers KindHighestRound for an
	// epoch that the sender lacks.
	KindSyncedRounds
)

// Message is one frame on the mesh or on gossip's beacon topic.
type Message struct {
	Key
	Kind      Kind
	Signature Signature
	// IsUrgent marks a request for a round that is current on the sender, or that a client waits for.
	IsUrgent bool
	// Unconnected may be nil. In a request it has a bit for each share index whose partial signature is to be relayed.
	Unconnected *big.Int
	// ShareIndex identifies the signer of a relayed partial signature.
	ShareIndex int
	// Below, unless it is 0, restricts a comparison of highest rounds to the rounds below it.
	Below uint64
	// Successor is the number of the epoch that causes the end in KindLastRound, or Epoch if the sender holds none.
	Successor uint64
	// IsLowerBound means that the epoch of KindLastRound ends at the highest round on any node, and Round is the sender's.
	IsLowerBound bool
	// Cause is the number of the chain-paced epoch that causes IsLowerBound, or of a successor that the sender lacks, or 0.
	Cause uint64
	// Rounds is the list of KindSyncQuery and KindSyncedRounds.
	Rounds []uint64
}

// DecodeMessage fails if a field of the frame has a wrong length or is out of range.
func DecodeMessage(frame *wire.BeaconFrame) (Message, error) {
	message := Message{Key: Key{frame.GetEpoch(), frame.GetRound()}}
	signature := message.Signature[:]
	switch payload := frame.GetPayload().(type) {
	case *wire.BeaconFrame_PartialSignature:
		message.Kind = KindPartial
		signature = payload.PartialSignature
	case *wire.BeaconFrame_GroupSignature:
		message.Kind = KindRound
		signature = payload.GroupSignature
	case *wire.BeaconFrame_Request:
		bitmap := payload.Request.GetUnconnectedMembers()
		if len(bitmap) > maxBitmapSize {
			return Message{}, fmt.Errorf("unconnected_members has %d bytes, limit %d", len(bitmap), maxBitmapSize)
		}
		message.Kind = KindRequest
		message.IsUrgent = payload.Request.GetIsUrgent()
		if len(bitmap) > 0 {
			message.Unconnected = new(big.Int).SetBytes(bitmap)
		}
	case *wire.BeaconFrame_HighestRound:
		message.Kind = KindHighestRound
		message.Below = payload.HighestRound.GetBelow()
	case *wire.BeaconFrame_LastRoundRequest:
		message.Kind = KindLastRoundRequest
	case *wire.BeaconFrame_LastRound:
		message.Kind = KindLastRound
		message.Successor = payload.LastRound.GetSuccessor()
		message.IsLowerBound = payload.LastRound.GetIsLowerBound()
		message.Cause = payload.LastRound.GetCause()
	case *wire.BeaconFrame_RelayedPartial:
		shareIndex := payload.RelayedPartial.GetShareIndex()
		if shareIndex == 0 || shareIndex > chain.MaxCommitteeSize {
			return Message{}, fmt.Errorf("share_index is %d, expected 1 to %d", shareIndex, chain.MaxCommitteeSize)
		}
		message.Kind = KindRelayedPartial
		message.ShareIndex = int(shareIndex)
		signature = payload.RelayedPartial.GetSignature()
	case *wire.BeaconFrame_SyncQuery:
		message.Kind = KindSyncQuery
		message.Rounds = payload.SyncQuery.GetRounds()
	case *wire.BeaconFrame_SyncedRounds:
		message.Kind = KindSyncedRounds
		message.Rounds = payload.SyncedRounds.GetRounds()
	}
	if len(message.Rounds) > maxQueriedRoundCount {
		return Message{}, fmt.Errorf("rounds has %d entries, limit %d", len(message.Rounds), maxQueriedRoundCount)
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
		request := &wire.BeaconRequest{IsUrgent: m.IsUrgent}
		if m.Unconnected != nil {
			request.UnconnectedMembers = m.Unconnected.Bytes()
		}
		frame.Payload = &wire.BeaconFrame_Request{Request: request}
	case KindHighestRound:
		frame.Payload = &wire.BeaconFrame_HighestRound{HighestRound: &wire.BeaconHighestRound{Below: m.Below}}
	case KindLastRoundRequest:
		frame.Payload = &wire.BeaconFrame_LastRoundRequest{LastRoundRequest: true}
	case KindLastRound:
		lastRound := &wire.BeaconLastRound{Successor: m.Successor, IsLowerBound: m.IsLowerBound, Cause: m.Cause}
		frame.Payload = &wire.BeaconFrame_LastRound{LastRound: lastRound}
	case KindRelayedPartial:
		relayed := &wire.BeaconRelayedPartial{ShareIndex: uint32(m.ShareIndex), Signature: m.Signature[:]}
		frame.Payload = &wire.BeaconFrame_RelayedPartial{RelayedPartial: relayed}
	case KindSyncQuery:
		frame.Payload = &wire.BeaconFrame_SyncQuery{SyncQuery: &wire.BeaconRoundList{Rounds: m.Rounds}}
	case KindSyncedRounds:
		frame.Payload = &wire.BeaconFrame_SyncedRounds{SyncedRounds: &wire.BeaconRoundList{Rounds: m.Rounds}}
	}
	return frame
}
