//go:build e2e

package beacon_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	copiedRoundCount = flag.Uint64("beacon.copied-rounds", 300, "number of missed rounds in TestReturningNodeCopiesEveryMissedRound")
	copyBinary       = flag.String("beacon.copy-binary", "", "absolute path of the binary of all nodes in that test, instead of a new build")
)

// produceRounds releases rounds up to lastRound in bursts that stay current, and waits until each of nodes serves each burst.
func produceRounds(ctx context.Context, network *localnet.Network, nodes []manifest.Node, lastRound uint64) error {
	const burstSize = 50
	for round := uint64(0); round < lastRound; {
		round = min(round+burstSize, lastRound)
		err := releaseRound(ctx, network, nodes, 1, round)
		err = errors.Join(err, observer.ForEach(nodes, func(_ int, node manifest.Node) error {
			_, err := network.Connect(node).GetBeaconRound(ctx, 1, round)
			return err
		}))
		if err != nil {
			return err
		}
	}
	return nil
}

// The rate counts round events, because a client's request would fetch its round ahead of backfill.
func TestReturningNodeCopiesEveryMissedRound(t *testing.T) {
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: 6, Binary: *copyBinary}, func(ctx context.Context, network *localnet.Network) error {
		returning, holders := network.Nodes[5:], network.Nodes[:5]
		if _, err := chainPaced.runEpoch(ctx, network, 1, holders[:4], nil); err != nil {
			return err
		}
		network.Kill(returning)
		if err := errors.Join(produceRounds(ctx, network, holders, *copiedRoundCount), network.Restart(ctx, returning)); err != nil {
			return err
		}
		rate, err := measureRoundRate(ctx, api.NewClient(returning[0].APIAddress, network.Manifest.Token))
		if err := errors.Join(err, waitForBackfill(ctx, network, returning, *copiedRoundCount)); err != nil {
			return err
		}
		t.Logf("backfill copied %.0f rounds per second", rate)
		// Alone, the node serves only what it has stored.
		network.Kill(holders)
		return waitForRounds(ctx, network, returning, *copiedRoundCount)
	})
}

// With a threshold of 2, the two running members need each other. Each returning node reaches only the other version.
func TestBothVersionsSignAndBackfillReleasedRounds(t *testing.T) {
	const lastRound = 150
	if *releaseBinary == "" {
		t.Skip("needs -beacon.release")
	}
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: 4, StartsStopped: true}, func(ctx context.Context, network *localnet.Network) error {
		running, returning := network.Nodes[:2], network.Nodes[2:]
		for _, node := range []manifest.Node{running[0], returning[1]} {
			network.Launcher.SetOverrides(node, launcher.Overrides{Binary: *releaseBinary})
		}
		_, err := network.StartNodes(ctx, network.Nodes)
		require.NoError(t, err)
		_, err = chainPaced.runEpoch(ctx, network, 1, network.Nodes, nil)
		require.NoError(t, err)
		network.Kill(returning)
		require.NoError(t, errors.Join(produceRounds(ctx, network, running, lastRound), waitForRounds(ctx, network, running, lastRound)))
		network.Kill(running)
		for index := range returning {
			pair := []manifest.Node{running[index], returning[index]}
			require.NoError(t, network.Restart(ctx, pair))
			err = waitForBackfill(ctx, network, pair[1:], lastRound)
			network.Kill(pair[:1])
			require.NoError(t, errors.Join(err, waitForRounds(ctx, network, pair[1:], lastRound)))
			network.Kill(pair[1:])
		}
		return nil
	})
}

// waitForBackfill waits until the metrics of nodes show no missing round up to lastRound, and until that round is synced.
func waitForBackfill(ctx context.Context, network *localnet.Network, nodes []manifest.Node, lastRound uint64) error {
	return network.WaitForEach(ctx, nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.APIAddress+"/metrics", nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		for _, line := range []string{"tuvara_beacon_missing_rounds 0", fmt.Sprintf("tuvara_beacon_round %d", lastRound)} {
			if !strings.Contains(string(body), line+"\n") {
				err = errors.Join(err, fmt.Errorf("the metrics lack the line %q", line))
			}
		}
		return err
	})
}

// measureRoundRate returns the round events per second from the first one until 5 s pass without another, or 0.
func measureRoundRate(ctx context.Context, client *api.Client) (float64, error) {
	stream, err := client.StreamEvents(ctx, api.EventRound)
	if err != nil {
		return 0, err
	}
	timer := time.AfterFunc(5*time.Second, func() { _ = stream.Close() })
	var times []time.Time
	for _, err := stream.Next(); err == nil; _, err = stream.Next() {
		times = append(times, time.Now())
		timer.Reset(5 * time.Second)
	}
	if len(times) < 2 {
		return 0, nil // Backfill has ended before the subscription.
	}
	return float64(len(times)) / times[len(times)-1].Sub(times[0]).Seconds(), nil
}
