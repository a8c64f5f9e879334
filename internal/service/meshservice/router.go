package meshservice

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// unusableFrameCost is charged, beyond the transport's charge, for a frame that is malformed or has no known payload.
const unusableFrameCost = time.Millisecond

// Receiver is a service that handles one payload type of wire.MeshFrame. Its methods are called like Handler's.
type Receiver[Frame wire.CeremonyFrame | wire.BeaconFrame | wire.AttestationFrame | wire.MemberReport] interface {
	PeerConnected(chain.ValidatorID)
	PeerDisconnected(chain.ValidatorID)
	HandleFrame(ctx context.Context, peer chain.ValidatorID, frame *Frame) error
}

// Router is the Handler that decodes each mesh frame and passes it to the service that it belongs to.
type Router struct {
	// Ceremonies is called through QueueEvent, which is EventQueue.AddEvent. So its error cannot close the connection.
	Ceremonies   Receiver[wire.CeremonyFrame]
	QueueEvent   func(peer chain.ValidatorID, size int, run func())
	Beacon       Receiver[wire.BeaconFrame]
	Attestations Receiver[wire.AttestationFrame]
	Members      Receiver[wire.MemberReport]
	Charge       func(peer chain.ValidatorID, cost time.Duration)
	// RecordFrame is called for every well-formed frame.
	RecordFrame func(peer chain.ValidatorID)
	// HandleEarliestRecord is called before the payload of the same frame is passed on. An error closes the connection.
	HandleEarliestRecord func(peer chain.ValidatorID, record *wire.GossipRecord) error
}

// PeerConnected implements Handler.
func (r Router) PeerConnected(peer chain.ValidatorID) {
	r.QueueEvent(peer, 0, func() { r.Ceremonies.PeerConnected(peer) })
	r.Beacon.PeerConnected(peer)
	r.Attestations.PeerConnected(peer)
	r.Members.PeerConnected(peer)
}

// PeerDisconnected implements Handler.
func (r Router) PeerDisconnected(peer chain.ValidatorID) {
	r.QueueEvent(peer, 0, func() { r.Ceremonies.PeerDisconnected(peer) })
	r.Beacon.PeerDisconnected(peer)
	r.Attestations.PeerDisconnected(peer)
	r.Members.PeerDisconnected(peer)
}

// HandleFrame implements Handler. It ignores an unknown payload, which a later version may have added.
func (r Router) HandleFrame(ctx context.Context, peer chain.ValidatorID, payload []byte) error {
	var frame wire.MeshFrame
	if err := wire.Unmarshal(payload, &frame); err != nil {
		r.Charge(peer, unusableFrameCost)
		return fmt.Errorf("decode mesh frame of %d bytes: %w", len(payload), err)
	}
	r.RecordFrame(peer)
	if record := frame.EarliestRecord; record != nil {
		if err := r.HandleEarliestRecord(peer, record); err != nil {
			r.Charge(peer, unusableFrameCost)
			return fmt.Errorf("mesh frame has an invalid earliest_record: %w", err)
		}
	}
	switch content := frame.Payload.(type) {
	case *wire.MeshFrame_Ceremony:
		r.QueueEvent(peer, len(payload), func() {
			if err := r.Ceremonies.HandleFrame(ctx, peer, content.Ceremony); err != nil {
				r.Charge(peer, unusableFrameCost)
			}
		})
		return nil
	case *wire.MeshFrame_Beacon:
		if attestation := content.Beacon.GetAttestation(); attestation != nil {
			return r.Attestations.HandleFrame(ctx, peer, attestation)
		}
		return r.Beacon.HandleFrame(ctx, peer, content.Beacon)
	case *wire.MeshFrame_Member:
		return r.Members.HandleFrame(ctx, peer, content.Member)
	}
	r.Charge(peer, unusableFrameCost)
	return nil
}
