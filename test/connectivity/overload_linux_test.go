//go:build e2e

package connectivity

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var cgroupPath = flag.String("connectivity.cgroup", "", "directory of a cgroup with a CPU quota, which TestOverloadedCommitteeGetsKey moves its nodes to")

func TestOverloadedCommitteeGetsKey(t *testing.T) {
	// The nodes pay for each poll from their quota.
	const pollInterval = 15 * time.Second
	localnet.Run(t, localnet.Options{NodeCount: 40, Binary: *binaryPath}, func(ctx context.Context, network *localnet.Network) error {
		for _, node := range network.Nodes {
			if *cgroupPath != "" {
				require.NoError(t, os.WriteFile(filepath.Join(*cgroupPath, "cgroup.procs"), fmt.Append(nil, network.Launcher.GetProcessID(node)), 0))
			}
		}
		start, startCPUTime := time.Now(), readCPUTime(t, network, network.Nodes...)
		require.NoError(t, announceEpoch(ctx, network, network.Nodes, 0))
		err := network.WaitForEach(ctx, network.Nodes, start.Add(chain.DefaultCeremonyTimeout/4), func(node manifest.Node) error {
			if err := observer.Sleep(ctx, pollInterval); err != nil {
				return err
			}
			epoch, err := network.Connect(node).GetEpoch(ctx, 1)
			if err == nil && epoch.State != api.StateSucceeded {
				return fmt.Errorf("state is %s in phase %s, expected succeeded", epoch.State, epoch.Phase)
			}
			return err
		})
		t.Logf("result: %.0f s, %.1f CPU-seconds and %.2f dials per pair", time.Since(start).Seconds(),
			(readCPUTime(t, network, network.Nodes...) - startCPUTime).Seconds(),
			countDials(t, network, network.Nodes)/float64(len(network.Nodes)*(len(network.Nodes)-1)/2))
		return err
	})
}
