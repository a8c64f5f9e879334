package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
)

type peersCommand struct {
	View viewFlags `embed:""`
}

func (c *peersCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.View.queryNode(ctx, func(ctx context.Context, client *api.Client) error {
		peers, err := client.GetPeers(ctx)
		if err != nil {
			return err
		}
		if c.View.JSON {
			return printReply(stdout, api.PeersReply{Peers: peers})
		}
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		missing, err := findDisconnectedMembers(ctx, client, status)
		if err != nil {
			return err
		}
		verdict := fmt.Sprintf("%d of %d mesh peers are connected, and %d gossip connections are open",
			status.MeshPeerCount, status.ExpectedMeshPeerCount, status.GossipPeerCount)
		if len(missing) > 0 {
			verdict += "; not connected to " + health.FormatMembers(missing)
		}
		ok := len(missing) == 0 && status.MeshPeerCount >= status.ExpectedMeshPeerCount && status.GossipPeerCount > 0
		return printView(stdout, selectLabel(ok), verdict, listPeerRows(peers, status.Time))
	})
}

// findDisconnectedMembers returns the members of the node's active and next committees that are disconnected or silent.
func findDisconnectedMembers(ctx context.Context, client *api.Client, status api.Status) ([]chain.ValidatorID, error) {
	var missing []chain.ValidatorID
	for _, number := range []*uint64{status.NextEpoch, status.ActiveEpoch} {
		if number == nil || status.Standby {
			continue
		}
		epoch, err := client.GetEpoch(ctx, *number)
		if err != nil {
			return nil, err
		}
		for _, member := range epoch.Members {
			if epoch.ShareIndex > 0 && !member.Connected && member.ID != status.ID && !slices.Contains(missing, member.ID) {
				missing = append(missing, member.ID)
			}
		}
	}
	return missing, nil
}

func listPeerRows(peers []api.Peer, now time.Time) [][]string {
	rows := [][]string{{"ID", "KIND", "DIRECTION", "ADDRESS", "AGE", "RTT"}}
	for _, peer := range peers {
		rows = append(rows, []string{
			peer.ID.Short(), string(peer.Kind), string(peer.Direction), peer.Address,
			now.Sub(peer.ConnectedAt).Round(time.Second).String(), fmt.Sprintf("%.1f ms", peer.RTTMilliseconds),
		})
	}
	return rows
}
