package tuvara

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// meshRouter passes each mesh frame to the service that it belongs to.
type meshRouter struct {
	epochs *epochs.Manager
	beacon *beaconservice.Service
}

func (r meshRouter) PeerConnected(peer chain.ValidatorID) {
	r.epochs.PeerConnected(peer)
	r.beacon.PeerConnected(peer)
}

func (r meshRouter) PeerDisconnected(peer chain.ValidatorID) {
	r.epochs.PeerDisconnected(peer)
}

func (r meshRouter) HandleFrame(ctx context.Context, peer chain.ValidatorID, payload []byte) error {
	if err := r.epochs.AdmitFrame(ctx, peer, len(payload)); err != nil {
		return err
	}
	var frame wire.MeshFrame
	if err := proto.Unmarshal(payload, &frame); err != nil {
		return fmt.Errorf("decode mesh frame of %d bytes: %w", len(payload), err)
	}
	switch content := frame.Payload.(type) {
	case *wire.MeshFrame_Ceremony:
		return r.epochs.HandleFrame(ctx, peer, content.Ceremony)
	case *wire.MeshFrame_Beacon:
		return r.beacon.HandleFrame(ctx, peer, content.Beacon)
	default:
		return fmt.Errorf("mesh frame of %d bytes has no known payload", len(payload))
	}
}
