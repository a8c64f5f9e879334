//go:build e2e

package process_test

import (
	"context"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

func TestClockOffsetReachesTheNode(t *testing.T) {
	t.Parallel()
	options := localnet.Options{NodeCount: 1, Binary: localnet.BuildBinaryWithClockOffset(t)}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		for _, expected := range []time.Duration{2 * time.Hour, -time.Hour, 0} {
			require.NoError(t, network.SetClockOffset(network.Nodes, expected))
			status, err := network.Connect(network.Nodes[0]).GetStatus(ctx)
			if actual := time.Until(status.Time).Round(time.Hour); err != nil || actual != expected {
				t.Errorf("the node's clock has offset %s (error %v), expected %s", actual, err, expected)
			}
		}
		return nil
	})
}
