package tuvara

import (
	"context"

	"github.com/tuvara-chain/tuvara/api"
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
