package tuvara

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/attestationservice"
	"github.com/tuvara-chain/tuvara/internal/service/routing"
)

// GetHandover is [api.Client.GetHandover]. The node has verified the result.
func (n *Node) GetHandover(ctx context.Context, epoch uint64) (api.Handover, error) {
	return callService(ctx, n, func(ctx context.Context) (api.Handover, error) { return n.attestations.GetHandover(ctx, epoch) })
}

// ListHandovers is [api.Client.ListHandovers]. The node has verified the result.
func (n *Node) ListHandovers(afterEpoch uint64) ([]api.Handover, error) {
	return readEpoch(n, afterEpoch, n.attestations.ListHandovers)
}

// ReleaseMessage is [api.Client.ReleaseMessage].
func (n *Node) ReleaseMessage(ctx context.Context, epoch, index uint64, message []byte) error {
	_, err := callService(ctx, n, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, n.attestations.ReleaseMessage(ctx, epoch, index, message)
	})
	return err
}

// GetMessage is [api.Client.GetMessage]. The node has verified the result.
func (n *Node) GetMessage(ctx context.Context, epoch, index uint64) (api.MessageSignature, error) {
	return callService(ctx, n, func(ctx context.Context) (api.MessageSignature, error) {
		return n.attestations.GetMessage(ctx, epoch, index)
	})
}

func (n *Node) openAttestations() (err error) {
	n.attestations, err = attestationservice.Open(attestationservice.Config{
		Self: n.ID(), HasSchedule: n.config.Network.Schedule != nil, Clock: n.clock, Epochs: n.epochs, Store: n.store,
		Network: routing.Network{Connections: &n.connections, Topic: gossip.TopicAttestation}, Publish: n.events.Publish, Logger: n.config.Logger,
	})
	if err == nil {
		n.services = append(n.services, n.attestations.Run)
	}
	return err
}
