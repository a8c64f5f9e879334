//go:build e2e

package connectivity

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// The tests of this file require the mesh to recover, and log the time and the dials that it takes. Their ceremony
// never starts, so only heartbeats reveal a broken connection.
const leadTime = time.Hour

func runWithMesh(t *testing.T, offlineCount int, test func(context.Context, *localnet.Network) error) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		localnet.Run(t, localnet.Options{NodeCount: *memberCount, Binary: *binaryPath}, func(ctx context.Context, network *localnet.Network) error {
			running := network.Nodes[:*memberCount-offlineCount]
			network.Kill(network.Nodes[len(running):])
			require.NoError(t, announceEpoch(ctx, network, running, leadTime))
			elapsed, err := waitForMesh(ctx, network, running, len(running)-1)
			require.NoError(t, err)
			t.Logf("result: full mesh %s after the announcement, with %.0f dials", elapsed, countDials(t, network, running))
			return test(ctx, network)
		})
	})
}

func TestMeshWithOfflineMembers(t *testing.T) {
	offlineCount := max(1, *memberCount/25)
	runWithMesh(t, offlineCount, func(ctx context.Context, network *localnet.Network) error {
		require.NoError(t, observer.Sleep(ctx, *faultDuration))
		running := network.Nodes[:*memberCount-offlineCount]
		t.Logf("result: %.2f dials per connection", countDials(t, network, running)/float64(len(running)*(len(running)-1)/2))
		_, err := waitForMesh(ctx, network, running, len(running)-1)
		return err
	})
}

func TestMeshAfterPartition(t *testing.T) { runPartition(t, *memberCount*4/15) }

func TestMeshAfterCutOff(t *testing.T) { runPartition(t, 1) }

func runPartition(t *testing.T, minorityCount int) {
	runWithMesh(t, 0, func(ctx context.Context, network *localnet.Network) error {
		majority, minority := network.Nodes[:*memberCount-minorityCount], network.Nodes[*memberCount-minorityCount:]
		dialCount := countDials(t, network, minority)
		require.NoError(t, network.Partition(ctx, majority, minority))
		require.NoError(t, observer.Sleep(ctx, *faultDuration))
		dialRate := (countDials(t, network, minority) - dialCount) / float64(minorityCount) / faultDuration.Seconds()
		require.NoError(t, network.Heal(ctx))
		elapsed, err := waitForMesh(ctx, network, network.Nodes, *memberCount-1)
		t.Logf("result: %.2f dials per second and member of the minority; full mesh %s after the heal", dialRate, elapsed)
		return err
	})
}

func TestMeshAfterPartitionWithRestart(t *testing.T) { runPartitionWithRestart(t, *memberCount/3) }

// The larger side has lost too few peers to probe, and backs off. So only the smaller side can notice the heal, although it
// meets no process that it has known.
func TestMeshAfterPartitionWithRestartOfMajority(t *testing.T) {
	runPartitionWithRestart(t, *memberCount-min(*memberCount/4, 16))
}

func runPartitionWithRestart(t *testing.T, restartedCount int) {
	runWithMesh(t, 0, func(ctx context.Context, network *localnet.Network) error {
		others, restarted := network.Nodes[:*memberCount-restartedCount], network.Nodes[*memberCount-restartedCount:]
		require.NoError(t, network.Partition(ctx, others, restarted))
		network.Kill(restarted)
		require.NoError(t, errors.Join(network.Restart(ctx, restarted), observer.Sleep(ctx, *faultDuration), network.Heal(ctx)))
		return requireMeshWithin(ctx, t, network, 10*time.Second)
	})
}

func requireMeshWithin(ctx context.Context, t *testing.T, network *localnet.Network, limit time.Duration) error {
	elapsed, err := waitForMesh(ctx, network, network.Nodes, len(network.Nodes)-1)
	t.Logf("result: full mesh after %s", elapsed)
	if err == nil && elapsed > limit {
		return fmt.Errorf("the mesh took %s, expected at most %s", elapsed, limit)
	}
	return err
}

func TestMeshAfterRestart(t *testing.T) {
	runWithMesh(t, 0, func(ctx context.Context, network *localnet.Network) error {
		for _, count := range []int{1, *memberCount} {
			restarted := network.Nodes[*memberCount-count:]
			network.Kill(restarted)
			require.NoError(t, observer.Sleep(ctx, 5*time.Second))
			require.NoError(t, network.Restart(ctx, restarted))
			elapsed, err := waitForMesh(ctx, network, restarted, *memberCount-1)
			require.NoError(t, err)
			t.Logf("result: full mesh %s after the restart of %d, which dialed %.0f times", elapsed, count, countDials(t, network, restarted))
		}
		return nil
	})
}
