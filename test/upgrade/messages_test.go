//go:build e2e

package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// The upgraded half of a committee has the threshold. The other half gets its frames, which it does not know.
func TestMessagesDoNotDisturbThePreviousRelease(t *testing.T) {
	const messageCount = 100
	options := localnet.Options{NodeCount: 4, Binary: buildRelease(t), StartsStopped: true}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		upgraded, previous := network.Nodes[:2], network.Nodes[2:]
		for _, node := range upgraded {
			network.Launcher.SetOverrides(node, launcher.Overrides{Binary: buildCurrentBinary(t)})
		}
		if _, err := network.StartNodes(ctx, network.Nodes); err != nil {
			return err
		}
		plan := observer.Plan{Epoch: 1, Members: network.Nodes, CeremonyTimeout: localnet.Timeout, BeaconPeriod: chain.ChainPaced}
		if _, err := network.RunEpoch(ctx, plan); err != nil {
			return err
		}
		peers, err := network.Connect(previous[0]).GetPeers(ctx)
		if err != nil {
			return err
		}
		for index := range uint64(messageCount) {
			if err := signMessageAndRound(ctx, network, upgraded, index); err != nil {
				return err
			}
		}
		return errors.Join(
			network.ReadReleasedRounds(ctx, 1, 1, messageCount, previous, func(api.BeaconRound) {}),
			expectUndisturbed(ctx, network, previous[0], peers))
	})
}

func signMessageAndRound(ctx context.Context, network *localnet.Network, upgraded []manifest.Node, index uint64) error {
	return network.WaitForEach(ctx, network.Nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
		client := network.Connect(node)
		if _, err := client.ReleaseRound(ctx, 1, index+1); err != nil || !slices.Contains(upgraded, node) {
			return err
		}
		if err := client.ReleaseMessage(ctx, 1, index, []byte("root")); err != nil {
			return err
		}
		_, err := client.GetMessage(ctx, 1, index)
		return err
	})
}

// expectUndisturbed requires that node has kept its mesh connections, and has never throttled a peer.
func expectUndisturbed(ctx context.Context, network *localnet.Network, node manifest.Node, earlierPeers []api.Peer) error {
	peers, err := network.Connect(node).GetPeers(ctx)
	for _, earlier := range earlierPeers {
		isKept := slices.ContainsFunc(peers, func(peer api.Peer) bool { return peer.ID == earlier.ID && peer.ConnectedAt.Equal(earlier.ConnectedAt) })
		if earlier.Kind == api.PeerKindMesh && !isKept {
			return errors.Join(err, fmt.Errorf("%s has lost the connection %+v", node.Name, earlier))
		}
	}
	response, err := http.Get("http://" + node.APIAddress + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if !strings.Contains(string(metrics), "\ntuvara_transport_throttles_total 0\n") {
		return errors.Join(err, fmt.Errorf("%s has throttled a peer:\n%s", node.Name, metrics))
	}
	return nil
}
