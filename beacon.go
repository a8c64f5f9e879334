package tuvara

import (
	"context"
	"math/rand/v2"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/routing"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// GetLatestRound returns the active epoch's newest verified round.
// It is [api.ErrUnavailable] if there is none, or if it is clock-paced and more than two periods old.
func (n *Node) GetLatestRound(ctx context.Context) (api.Round, error) {
	return supervisor.Call(ctx, n.supervisor, n.beaconReader.GetLatestRound)
}

// GetBeaconInfo returns the parameters of an epoch's beacon. It is [api.ErrNotFound] without a success certificate.
func (n *Node) GetBeaconInfo(epoch uint64) (api.BeaconInfo, error) {
	return supervisor.Read(n.supervisor, n.beaconReader.GetInfo, epoch)
}

// GetLatestBeaconRound returns the newest verified round of an epoch.
func (n *Node) GetLatestBeaconRound(ctx context.Context, epoch uint64) (api.BeaconRound, error) {
	return n.GetBeaconRound(ctx, epoch, 0)
}

// GetBeaconRound returns one verified round, and waits for it if it is due. A later round is [api.ErrNotFound].
// Round 0 is the newest.
func (n *Node) GetBeaconRound(ctx context.Context, epoch, round uint64) (api.BeaconRound, error) {
	return supervisor.Call(ctx, n.supervisor, func(ctx context.Context) (api.BeaconRound, error) {
		return n.beaconReader.GetRound(ctx, epoch, round)
	})
}

// ReleaseRound lets the node sign the rounds of a chain-paced epoch up to round, and returns its release mark. A lower
// round changes nothing. A release stays in memory only, so the caller repeats it after [Open]. Round 0 is
// [api.ErrInvalid], an unknown epoch is [api.ErrNotFound], and a cancelled or clock-paced one is [api.ErrConflict].
func (n *Node) ReleaseRound(ctx context.Context, epoch, round uint64) (uint64, error) {
	return supervisor.Call(ctx, n.supervisor, func(context.Context) (uint64, error) { return n.beacon.ReleaseRound(epoch, round) })
}

// ReleaseCeremonyRound is [Node.ReleaseRound], but [api.ErrConflict] unless the stored announcement has ceremonyID.
// A release would start a mistaken epoch of that number, which has other random values.
func (n *Node) ReleaseCeremonyRound(ctx context.Context, epoch, round uint64, ceremonyID chain.Hash) (uint64, error) {
	if err := n.supervisor.Execute(ctx, func(context.Context) error { return n.epochs.CheckCeremonyID(epoch, ceremonyID) }); err != nil {
		return 0, err
	}
	return n.ReleaseRound(ctx, epoch, round)
}

// GetBeaconHealth returns an epoch's newest and due rounds, and also [api.ErrUnavailable] if they differ by more than one.
func (n *Node) GetBeaconHealth(epoch uint64) (api.BeaconHealth, error) {
	return supervisor.Read(n.supervisor, n.beaconReader.GetHealth, epoch)
}

func (n *Node) openBeacon() error {
	n.connections.Transport, n.connections.Registry = n.transport, n.registry
	n.beacon = beaconservice.New(beaconservice.Config{
		Self:           n.ID(),
		Clock:          n.clock,
		Rand:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Epochs:         n.epochs,
		Store:          n.store.GetRounds(),
		ReplyGuard:     &store.StallGuard{},
		Network:        routing.Network{Connections: &n.connections, Topic: gossip.TopicBeacon},
		NewKeys:        beacon.NewBLSKeys,
		OnEpochStarted: n.epochs.MarkStarted,
		OnRound:        n.publisher.PublishRound,
		RunBackground:  n.pacer.RunBackground,
		Logger:         n.config.Logger,
	})
	n.beaconReader = views.BeaconReader{ChainID: n.config.Network.ChainID, Epochs: n.epochs, Beacon: n.beacon}
	n.supervisor.AddServices(n.beacon.Run)
	return nil
}
