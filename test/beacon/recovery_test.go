//go:build e2e

package beacon_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

var releaseBinary = flag.String("beacon.release", "", "absolute path of the previous release's binary")

// waitForRounds waits until each of nodes serves the verified rounds of epoch 1 up to lastRound.
func waitForRounds(ctx context.Context, network *localnet.Network, nodes []manifest.Node, lastRound uint64) error {
	return network.WaitForEach(ctx, nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
		client := network.Connect(node)
		epoch, err := client.GetEpoch(ctx, 1)
		for number := lastRound; err == nil && number > 0; number-- {
			round, roundErr := client.GetBeaconRound(ctx, 1, number)
			err = errors.Join(roundErr, round.Verify(epoch.GroupKey))
		}
		return err
	})
}

func countRoundsBefore(announcement *chain.Announcement, end time.Time) uint64 {
	return uint64((end.Sub(announcement.EpochStart) + *period - 1) / *period)
}

func TestHaltedEpochIsCompletedAfterItsMembersDeparted(t *testing.T) {
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: 11, Network: chain.Network{BeaconPeriod: *period}}, func(ctx context.Context, network *localnet.Network) error {
		// The threshold is 3, so the two remaining members need one that returns.
		members, down, successors := network.Nodes[4:], network.Nodes[6:], network.Nodes[:4]
		first, err := version1.runEpoch(ctx, network, 1, members, nil)
		if err != nil {
			return err
		}
		if err := waitForLatestRound(ctx, network, network.Nodes, 1, first.EpochStart); err != nil {
			return err
		}
		network.Kill(down)
		second, err := version1.runEpoch(ctx, network, 2, successors, down)
		if err != nil {
			return err
		}
		if err := waitForLatestRound(ctx, network, network.Nodes[:6], 2, second.EpochStart); err != nil {
			return err
		}
		lastRound := countRoundsBefore(first, second.EpochStart)
		if newest, err := network.Connect(members[0]).GetLatestBeaconRound(ctx, 1); err != nil || newest.Round >= lastRound {
			return errors.Join(err, fmt.Errorf("the newest round is %d of %d during the halt", newest.Round, lastRound))
		}
		if err := network.Restart(ctx, down[:1]); err != nil {
			return err
		}
		if _, err := network.Connect(down[0]).AnnounceEpoch(ctx, second); err != nil {
			return err
		}
		return waitForRounds(ctx, network, network.Nodes[:7], lastRound)
	})
}

func TestMembersOfBothVersionsProduceRoundsTogether(t *testing.T) {
	if *releaseBinary == "" {
		t.Skip("needs -beacon.release")
	}
	t.Parallel()
	options := localnet.Options{NodeCount: 8, Network: chain.Network{BeaconPeriod: *period}, StartsStopped: true}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		upgraded, released := network.Nodes[1:3], network.Nodes[3:]
		for _, node := range released {
			network.Launcher.SetOverrides(node, launcher.Overrides{Binary: *releaseBinary})
		}
		if _, err := network.StartNodes(ctx, network.Nodes); err != nil {
			return err
		}
		announcement, err := version1.runEpoch(ctx, network, 1, network.Nodes[1:], nil)
		if err != nil {
			return err
		}
		lastRound := uint64(2)
		// With a threshold of 3, each remaining set needs the partial signatures of both versions.
		for _, down := range [][]manifest.Node{nil, released[1:], slices.Concat(upgraded[1:], released[2:])} {
			if network.Kill(down); down != nil {
				lastRound = countRoundsBefore(announcement, time.Now()) + 3
			}
			if err := errors.Join(waitForRounds(ctx, network, manifest.Subtract(network.Nodes, down), lastRound), network.Restart(ctx, down)); err != nil {
				return err
			}
		}

		// Alone, an upgraded member can serve only what the old version stored. The last round may not have been synced.
		network.Kill(network.Nodes)
		network.Launcher.SetOverrides(released[0], launcher.Overrides{})
		if err := network.Restart(ctx, released[:1]); err != nil {
			return err
		}
		return waitForRounds(ctx, network, released[:1], lastRound-1)
	})
}
