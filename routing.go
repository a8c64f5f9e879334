package tuvara

import (
	"context"
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/addrbook"
	"github.com/tuvara-chain/tuvara/internal/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/epochs"
	"github.com/tuvara-chain/tuvara/internal/transport"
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

func (n *Node) sendMeshFrame(peer chain.ValidatorID, priority transport.Priority, payload []byte) bool {
	return n.mesh.Send(peer, priority, payload)
}

func (n *Node) handleMemberChange(meshPeers, allMembers []chain.ValidatorID) {
	n.registry.SetMembers(allMembers)
	n.mesh.SetPeers(meshPeers)
	n.expectedMeshPeerCount.Store(int64(len(meshPeers)))
}

func (n *Node) handleEpochChange(epoch api.Epoch) {
	summary := epoch.Summary()
	n.summaries.recordChange(summary)
	n.gossip.NotifyEpochChange()
	n.beacon.NotifyEpochChange()
	n.events.Publish(api.Event{Kind: api.EventEpoch, Epoch: &summary})
	logEpochChange(n.config.Logger, epoch)
}

func logEpochChange(logger *slog.Logger, epoch api.Epoch) {
	logger = logger.With("epoch", epoch.Epoch, "state", epoch.State, "phase", epoch.Phase)
	switch epoch.State {
	case api.StateRunning:
		logger.Info("ceremony phase changed", "ceremony_id", epoch.CeremonyID, "reason", epoch.Reason)
	case api.StateSucceeded, api.StateCertified:
		logger.Info("epoch has a key", "group_key", epoch.GroupKey, "share_index", epoch.ShareIndex)
	default:
		logger.Warn("epoch has no key", "reason", epoch.Reason)
	}
}

func (n *Node) handleStandbyChange(standby bool) {
	n.epochs.SetStandby(standby)
	n.beacon.NotifyEpochChange()
	n.events.Publish(api.Event{Kind: api.EventStandby, Standby: &standby})
}

func (n *Node) handleRegistryChange(height uint64) {
	n.config.Logger.Info("registry replaced", "height", height)
	n.events.Publish(api.Event{Kind: api.EventRegistry, RegistryHeight: &height})
}

func (n *Node) handleAddressRecord(record addrbook.Record) {
	n.events.Publish(api.Event{Kind: api.EventAddress, Record: new(convertRecord(record))})
}
