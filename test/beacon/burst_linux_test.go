//go:build e2e

package beacon_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

var burstMemberCount = flag.Int("beacon.burst-members", 16, "committee size in TestBurstOfReleasesMultipliesNoWork")

var requestsPattern = regexp.MustCompile(`(?m)^tuvara_beacon_requests_total (.+)$`)

// readWork returns the CPU time of nodes, and the number of their requests for rounds.
func readWork(t *testing.T, network *localnet.Network, nodes []manifest.Node) (cpuSeconds, requestCount float64) {
	t.Helper()
	for _, node := range nodes {
		response, err := http.Get("http://" + node.APIAddress + "/metrics")
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		count, parseErr := strconv.ParseFloat(string(requestsPattern.FindSubmatch(metrics)[1]), 64)
		stat, statErr := openProcess(t, network, node).Stat()
		require.NoError(t, errors.Join(parseErr, statErr))
		cpuSeconds += stat.CPUTime()
		requestCount += count
	}
	return cpuSeconds, requestCount
}

// A third of the members are paused, and each chain node reads the rounds in order.
// CPU time is compared, because other tests share the cores.
func TestBurstOfReleasesMultipliesNoWork(t *testing.T) {
	const nonMemberCount, singleCount, burstCount, maxCostRatio = 4, 20, 120, 2
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: *burstMemberCount + nonMemberCount}, func(ctx context.Context, network *localnet.Network) error {
		announcement, err := chainPaced.runEpoch(ctx, network, 1, network.Nodes[:*burstMemberCount], nil)
		require.NoError(t, err)
		paused, running := network.Nodes[:announcement.FaultLimit()], network.Nodes[announcement.FaultLimit():]
		network.Pause(paused)
		defer network.Resume(paused)
		var mark uint64
		measureCPUPerRound := func(releaseCount, roundsPerRelease uint64) float64 {
			initialSeconds, initialCount := readWork(t, network, running)
			startedAt := time.Now()
			for range releaseCount {
				mark += roundsPerRelease
				require.NoError(t, releaseRound(ctx, network, running, 1, mark))
				require.NoError(t, network.WaitForEach(ctx, running, time.Now().Add(localnet.Timeout), func(node manifest.Node) (err error) {
					for round := mark - roundsPerRelease + 1; round <= mark && err == nil; round++ {
						_, err = network.Connect(node).GetBeaconRound(ctx, 1, round)
					}
					return err
				}))
			}
			elapsed := time.Since(startedAt)
			seconds, count := readWork(t, network, running)
			t.Logf("%d releases of %d rounds took %s, %.2f CPU-seconds and %.0f requests", releaseCount, roundsPerRelease, elapsed, seconds-initialSeconds, count-initialCount)
			return (seconds - initialSeconds) / float64(releaseCount*roundsPerRelease)
		}
		singleCost := measureCPUPerRound(singleCount, 1)
		burstCost := measureCPUPerRound(1, burstCount)
		if burstCost > maxCostRatio*singleCost {
			return fmt.Errorf("a round of the burst took %.3f CPU-seconds, expected at most %d times %.3f", burstCost, maxCostRatio, singleCost)
		}
		return waitForRounds(ctx, network, running[len(running)-1:], mark)
	})
}
