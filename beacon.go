package tuvara

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
)

// GetBeaconInfo returns the parameters of an epoch's beacon. It is [api.ErrNotFound] without a success certificate.
func (n *Node) GetBeaconInfo(epoch uint64) (api.BeaconInfo, error) {
	return n.beacon.Info(epoch)
}

// GetLatestBeaconRound returns the newest verified round of an epoch of which the node is a member.
func (n *Node) GetLatestBeaconRound(ctx context.Context, epoch uint64) (api.BeaconRound, error) {
	return callService(ctx, n, func(ctx context.Context) (api.BeaconRound, error) { return n.beacon.Latest(ctx, epoch) })
}

// GetBeaconRound returns one verified round, and waits for it if it is due. A later round is [api.ErrNotFound].
func (n *Node) GetBeaconRound(ctx context.Context, epoch, round uint64) (api.BeaconRound, error) {
	return callService(ctx, n, func(ctx context.Context) (api.BeaconRound, error) { return n.beacon.Round(ctx, epoch, round) })
}

func (n *Node) openBeacon() error {
	n.beacon = beaconservice.New(beaconservice.Config{
		Self:         n.ID(),
		Network:      n.config.Network,
		Epochs:       n.epochs,
		Store:        n.store,
		RetainEpochs: n.config.RetainEpochs,
		Send:         n.sendMeshFrame,
		Logger:       n.config.Logger,
	})
	n.services = append(n.services, n.beacon.Run)
	return nil
}
