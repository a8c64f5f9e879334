package tuvara

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/attestationservice"
	"github.com/tuvara-chain/tuvara/internal/service/routing"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
)

// GetHandover is [api.Client.GetHandover]. The node has verified the result.
func (n *Node) GetHandover(ctx context.Context, epoch uint64) (api.Handover, error) {
	return supervisor.Call(ctx, n.supervisor, func(ctx context.Context) (api.Handover, error) { return n.attestations.GetHandover(ctx, epoch) })
}

// ListHandovers is [api.Client.ListHandovers]. The node has verified the result.
func (n *Node) ListHandovers(afterEpoch uint64) ([]api.Handover, error) {
	return supervisor.Read(n.supervisor, n.attestations.ListHandovers, afterEpoch)
}

// ReleaseMessage is [api.Client.ReleaseMessage].
func (n *Node) ReleaseMessage(ctx context.Context, epoch, index uint64, message []byte) error {
	return n.supervisor.Execute(ctx, func(ctx context.Context) error { return n.attestations.ReleaseMessage(ctx, epoch, index, message) })
}

// GetMessage is [api.Client.GetMessage]. The node has verified the result.
func (n *Node) GetMessage(ctx context.Context, epoch, index uint64) (api.MessageSignature, error) {
	return supervisor.Call(ctx, n.supervisor, func(ctx context.Context) (api.MessageSignature, error) {
		return n.attestations.GetMessage(ctx, epoch, index)
	})
}

func (n *Node) openAttestations() (err error) {
	n.attestations, err = attestationservice.Open(attestationservice.Config{
		Self: n.ID(), HasSchedule: n.config.Network.Schedule != nil, Clock: n.clock, Epochs: n.epochs, Store: n.store,
		Network: routing.Network{Connections: &n.connections, Topic: gossip.TopicAttestation}, Publish: n.events.Publish, Logger: n.config.Logger,
	})
	if err == nil {
		n.supervisor.AddServices(n.attestations.Run)
	}
	return err
}
