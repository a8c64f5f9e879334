//go:build e2e

package connectivity

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	binaryPath    = flag.String("connectivity.binary", "", "absolute path of the tuvara executable; by default it is built")
	memberCount   = flag.Int("connectivity.members", 12, "committee size of the recovery tests")
	faultDuration = flag.Duration("connectivity.duration", 45*time.Second, "duration of each outage or flood")
)

func TestMain(m *testing.M) { localnet.Main(m) }

// announceEpoch announces epoch 1, with all nodes as members and a ceremony that starts after leadTime, to receivers.
func announceEpoch(ctx context.Context, network *localnet.Network, receivers []manifest.Node, leadTime time.Duration) error {
	start := time.Now().Add(leadTime)
	announcement := &chain.Announcement{Epoch: 1, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(time.Hour)}
	for _, node := range network.Nodes {
		announcement.Members = append(announcement.Members, node.Validator)
	}
	return observer.ForEach(receivers, func(_ int, node manifest.Node) error {
		_, err := network.Connect(node).AnnounceEpoch(ctx, announcement)
		return err
	})
}

// waitForMesh returns the time until each of nodes has peerCount mesh connections.
func waitForMesh(ctx context.Context, network *localnet.Network, nodes []manifest.Node, peerCount int) (time.Duration, error) {
	start := time.Now()
	err := network.WaitForEach(ctx, nodes, start.Add(localnet.Timeout), func(node manifest.Node) error {
		status, err := network.Connect(node).GetStatus(ctx)
		if err == nil && status.MeshPeerCount != peerCount {
			return fmt.Errorf("%d mesh peers, expected %d", status.MeshPeerCount, peerCount)
		}
		return err
	})
	return time.Since(start).Round(time.Millisecond), err
}

func countDials(t *testing.T, network *localnet.Network, nodes []manifest.Node) (count float64) {
	t.Helper()
	for _, node := range nodes {
		status, err := network.Connect(node).GetStatus(t.Context())
		require.NoError(t, err)
		count += float64(status.DialCount)
	}
	return count
}

func runCeremony(ctx context.Context, network *localnet.Network) error {
	result, err := network.RunEpoch(ctx, observer.Plan{Epoch: 1, Members: network.Nodes, CeremonyTimeout: localnet.Timeout})
	if err == nil && result.Report.SucceededCount != len(network.Nodes) {
		return fmt.Errorf("%s, expected success on all %d members", result.Report, len(network.Nodes))
	}
	return err
}

func readCPUTime(t *testing.T, network *localnet.Network, nodes ...manifest.Node) (total time.Duration) {
	t.Helper()
	for _, node := range nodes {
		process, err := procfs.NewProc(network.Launcher.GetProcessID(node))
		require.NoError(t, err)
		stat, err := process.Stat()
		require.NoError(t, err)
		total += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return total
}
