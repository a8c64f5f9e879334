//go:build e2e

package beacon_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const haltedRoundCount = 20_000

var backfillMemberCount = flag.Int("beacon.backfill-members", 10, "committee size in TestBackfillYieldsToTheBurn")

// announceToAll announces an epoch, and does not wait for its ceremony.
func announceToAll(ctx context.Context, t *testing.T, network *localnet.Network, number uint64, members []manifest.Node, p pacing) *chain.Announcement {
	t.Helper()
	start := time.Now().Add(*leadTime)
	deadline := start.Add(*ceremonyTimeout).Truncate(time.Second)
	draft := chain.Announcement{Epoch: number, CeremonyStart: start}
	if p == chainPaced {
		deadline = deadline.Add(time.Hour)
		draft.ProtocolVersion = chain.ProtocolVersion2
		draft.BeaconPeriod = chain.ChainPaced
	}
	draft.CeremonyDeadline = deadline
	draft.EpochStart = deadline
	for _, member := range members {
		draft.Members = append(draft.Members, member.Validator)
	}
	announcement, err := draft.Normalize()
	require.NoError(t, err)
	require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) error {
		_, err := network.Connect(node).AnnounceEpoch(ctx, announcement)
		return err
	}))
	return announcement
}

func openProcess(t *testing.T, network *localnet.Network, node manifest.Node) procfs.Proc {
	t.Helper()
	process, err := procfs.NewProc(network.Launcher.GetProcessID(node))
	require.NoError(t, err)
	return process
}

// The subject has one core. Its burn runs in a child process, so whatever the node itself computes delays its key.
func TestBackfillYieldsToTheBurn(t *testing.T) {
	const maxAddedCPUShare = 0.1
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: *backfillMemberCount, StartsStopped: true}, func(ctx context.Context, network *localnet.Network) error {
		subject := network.Nodes[0]
		reserveLastCore(t, network, subject, "--burn", "500ms")
		_, err := network.StartNodes(ctx, network.Nodes)
		require.NoError(t, err)
		process := openProcess(t, network, subject)
		measureCeremony := func(number uint64) (timeToKey time.Duration, cpuShare float64) {
			announcement := announceToAll(ctx, t, network, number, network.Nodes, chainPaced)
			require.NoError(t, observer.Sleep(ctx, time.Until(announcement.CeremonyStart)))
			before, beforeErr := process.Stat()
			_, waitErr := network.WaitForEpoch(ctx, subject, number, func(epoch api.Epoch) bool { return epoch.State == api.StateSucceeded })
			after, afterErr := process.Stat()
			require.NoError(t, errors.Join(beforeErr, waitErr, afterErr))
			timeToKey = time.Since(announcement.CeremonyStart)
			return timeToKey, (after.CPUTime() - before.CPUTime()) / timeToKey.Seconds()
		}
		idleTime, idleShare := measureCeremony(1)
		require.NoError(t, releaseRound(ctx, network, network.Nodes, 1, haltedRoundCount))
		events, err := startReader(ctx, api.NewClient(network.Nodes[1].APIAddress, network.Manifest.Token))
		require.NoError(t, errors.Join(err, observer.Sleep(ctx, 3*time.Second)))
		backfillTime, backfillShare := measureCeremony(2)
		events.stop()
		t.Logf("time to key: %s alone, %s during the backfill of %d rounds; the node's share of the core: %.3f, %.3f",
			idleTime, backfillTime, len(events.rounds), idleShare, backfillShare)
		if backfillShare-idleShare > maxAddedCPUShare || len(events.rounds) <= 64 {
			return fmt.Errorf("expected a share that rises by at most %g, and more than the 64 current rounds", maxAddedCPUShare)
		}
		return nil
	})
}

// reserveLastCore confines subject to the last usable core, and the other nodes to the remaining ones if there are any.
func reserveLastCore(t *testing.T, network *localnet.Network, subject manifest.Node, subjectArguments ...string) {
	t.Helper()
	self, err := procfs.Self()
	require.NoError(t, err)
	status, err := self.NewStatus()
	require.NoError(t, err)
	cores := status.CpusAllowedList
	otherCores := strconv.FormatUint(cores[0], 10)
	for _, core := range cores[:len(cores)-1] {
		otherCores += "," + strconv.FormatUint(core, 10)
	}
	for _, node := range network.Nodes {
		network.Launcher.SetOverrides(node, launcher.Overrides{CommandPrefix: []string{"taskset", "-c", otherCores}})
	}
	network.Launcher.SetOverrides(subject, launcher.Overrides{
		CommandPrefix: []string{"taskset", "-c", strconv.FormatUint(cores[len(cores)-1], 10)}, Arguments: subjectArguments,
	})
}

func TestClientGetsAnyRoundAfterALongHalt(t *testing.T) {
	const requestCount = 5
	runWithEachPacing(t, func(t *testing.T, p pacing) {
		options := localnet.Options{NodeCount: 9, Network: chain.Network{BeaconPeriod: *period}, Binary: localnet.BuildBinaryWithClockOffset(t)}
		localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
			_, err := p.runEpoch(ctx, network, 1, network.Nodes[2:], nil)
			require.NoError(t, err)
			if p == chainPaced {
				require.NoError(t, releaseRound(ctx, network, network.Nodes, 1, haltedRoundCount))
			} else {
				network.Kill(network.Nodes)
				require.NoError(t, errors.Join(network.SetClockOffset(network.Nodes, haltedRoundCount**period), network.Restart(ctx, network.Nodes)))
			}
			require.NoError(t, network.WaitForEach(ctx, network.Nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
				_, err := network.Connect(node).GetLatestRound(ctx)
				return err
			}))
			// Two non-members and two members each get rounds that no other client asks for, without a retry.
			return observer.ForEach(network.Nodes[:4], func(nodeIndex int, node manifest.Node) error {
				client := api.NewClient(node.APIAddress, network.Manifest.Token)
				epoch, err := client.GetEpoch(ctx, 1)
				for index := 0; err == nil && index < requestCount; index++ {
					requestedAt := time.Now()
					round, roundErr := client.GetBeaconRound(ctx, 1, uint64(100+900*(nodeIndex*requestCount+index)))
					err = errors.Join(roundErr, round.Verify(epoch.GroupKey))
					t.Logf("%s served round %d after %s", node.Name, round.Round, time.Since(requestedAt))
				}
				return err
			})
		})
	})
}

func TestStoredRoundsTakeNoMemoryAtStart(t *testing.T) {
	const storedCount, maxGrowth, chainID = 200_000, 12 << 20, "stored-rounds"
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: 4, Network: chain.Network{ChainID: chainID}}, func(ctx context.Context, network *localnet.Network) error {
		_, err := chainPaced.runEpoch(ctx, network, 1, network.Nodes, nil)
		require.NoError(t, err)
		subject := network.Nodes[0]
		measurePeakMemory := func(expectedMark uint64) uint64 {
			require.NoError(t, network.Restart(ctx, network.Nodes[:1]))
			defer network.Kill(network.Nodes[:1])
			epoch, err := api.NewClient(subject.APIAddress, network.Manifest.Token).GetEpoch(ctx, 1)
			status, statusErr := openProcess(t, network, subject).NewStatus()
			require.NoError(t, errors.Join(err, statusErr))
			if epoch.ReleasedRound != expectedMark {
				t.Fatalf("released_round is %d, expected %d", epoch.ReleasedRound, expectedMark)
			}
			return status.VmHWM
		}
		network.Kill(network.Nodes)
		emptyBytes := measurePeakMemory(0)

		// The node runs alone, so nobody reads these signatures.
		database, err := store.Open(t.Context(), slog.Default(), network.Launcher.DataPath(subject), subject.ID(), chainID)
		require.NoError(t, err)
		records := make([]roundfile.Record, storedCount)
		for index := range records {
			records[index] = roundfile.Record{Round: uint64(index + 1), Value: make([]byte, len(beacon.Signature{}))}
		}
		require.NoError(t, errors.Join(database.GetRounds().Write(1, records...), database.Close()))
		fullBytes := measurePeakMemory(storedCount)
		t.Logf("peak resident memory: %d MiB without rounds, %d MiB with %d", emptyBytes>>20, fullBytes>>20, storedCount)
		if fullBytes > emptyBytes+maxGrowth {
			return fmt.Errorf("the rounds take %d bytes, expected at most %d", fullBytes-emptyBytes, maxGrowth)
		}
		return nil
	})
}
