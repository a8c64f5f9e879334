//go:build e2e

package beacon_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// runWithFirewall runs test on nodeCount processes in a private network namespace.
func runWithFirewall(t *testing.T, nodeCount int, test func(context.Context, *localnet.Network) error) {
	localnet.RunInNamespaces(t, func() {
		localnet.Run(t, localnet.Options{NodeCount: nodeCount, Network: chain.Network{BeaconPeriod: *period}}, test)
	})
}

func TestThresholdMembersWithMissingLinksProduceRounds(t *testing.T) {
	runWithEachPacing(t, func(t *testing.T, p pacing) {
		runWithFirewall(t, 12, func(ctx context.Context, network *localnet.Network) error {
			// The threshold is 4, and each of the four signers reaches only two of the others.
			members, signers, running, down := network.Nodes[2:], network.Nodes[2:6], network.Nodes[:6], network.Nodes[6:]
			var rules []string
			for index, signer := range signers {
				rules = append(rules, fmt.Sprintf("ip saddr %s ip daddr %s drop", signer.Host, signers[index^1].Host))
			}
			require.NoError(t, namespace.Root.SetInputRules(ctx, rules...))
			announcement := announceToAll(ctx, t, network, 1, members, p)
			for _, member := range members {
				_, err := network.WaitForEpoch(ctx, member, 1, func(epoch api.Epoch) bool { return epoch.State == api.StateSucceeded })
				require.NoError(t, err)
			}
			network.Kill(down)

			lastRound := uint64(10)
			if p == chainPaced {
				require.NoError(t, releaseRound(ctx, network, signers, 1, lastRound))
			} else if time.Now().After(announcement.EpochStart) {
				lastRound += countRoundsBefore(announcement, time.Now())
			}
			return waitForRounds(ctx, network, running, lastRound)
		})
	})
}

// None of these members is a seed, whose links would deliver the rounds even if no former member were admitted.
func TestRoundsOfMembersThatLeftTheRegistryReachEveryValidator(t *testing.T) {
	checkRoundsOfDepartedMembers(t, func(network *localnet.Network) []manifest.Node {
		return manifest.Subtract(network.Nodes, network.Manifest.SelectSeeds())[:4]
	})
}

func TestSeedsThatLeftTheRegistryDeliverRoundsAndAreDisconnected(t *testing.T) {
	checkRoundsOfDepartedMembers(t, func(network *localnet.Network) []manifest.Node { return network.Nodes[6:] }) // Two are seeds.
}

func checkRoundsOfDepartedMembers(t *testing.T, selectDeparting func(*localnet.Network) []manifest.Node) {
	const withheldCount = 5
	runWithEachPacing(t, func(t *testing.T, p pacing) {
		runWithFirewall(t, 10, func(ctx context.Context, network *localnet.Network) error {
			departing := selectDeparting(network)
			validators := manifest.Subtract(network.Nodes, departing)
			first, err := p.runEpoch(ctx, network, 1, departing, nil)
			require.NoError(t, err)
			if p == version1 {
				require.NoError(t, waitForLatestRound(ctx, network, network.Nodes, 1, first.EpochStart))
			}
			second, err := p.runEpoch(ctx, network, 2, validators[:4], nil)
			require.NoError(t, err)
			registry := chain.Registry{Height: 1}
			for _, node := range validators {
				registry.Validators = append(registry.Validators, node.Validator)
			}
			require.NoError(t, observer.ForEach(network.Nodes, func(_ int, node manifest.Node) error {
				return network.Connect(node).PutValidators(ctx, registry)
			}))

			require.NoError(t, network.Partition(ctx, validators, departing))
			lastRound := uint64(withheldCount)
			if p == chainPaced {
				require.NoError(t, errors.Join(releaseRound(ctx, network, network.Nodes, 1, lastRound), releaseRound(ctx, network, validators, 2, 1)))
			} else {
				lastRound = countRoundsBefore(first, second.EpochStart)
			}
			require.NoError(t, errors.Join(waitForRounds(ctx, network, departing, lastRound), waitForDisconnection(ctx, network, validators, departing, false)))
			require.NoError(t, network.Heal(ctx))

			// This call fetches nothing, so only backfill can end the wait.
			require.NoError(t, network.WaitForEach(ctx, validators, time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
				health, err := api.NewClient(node.APIAddress, network.Manifest.Token).GetBeaconHealth(ctx, 1)
				if err == nil && health.Current != lastRound {
					return fmt.Errorf("the newest round is %d, expected %d", health.Current, lastRound)
				}
				return err
			}))
			require.NoError(t, waitForDisconnection(ctx, network, validators, departing, true))
			return waitForRounds(ctx, network, validators, lastRound)
		})
	})
}

// waitForDisconnection waits until none of nodes has a connection to one of others. allowsInboundLinks excepts the gossip
// links that a member of a retained epoch may open.
func waitForDisconnection(ctx context.Context, network *localnet.Network, nodes, others []manifest.Node, allowsInboundLinks bool) error {
	return network.WaitForEach(ctx, nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error {
		peers, err := network.Connect(node).GetPeers(ctx)
		peers = slices.DeleteFunc(peers, func(peer api.Peer) bool {
			return allowsInboundLinks && peer.Kind == api.PeerKindGossip && peer.Direction == api.DirectionInbound
		})
		for _, other := range others {
			if slices.ContainsFunc(peers, func(peer api.Peer) bool { return peer.ID == other.ID() }) {
				return fmt.Errorf("%s is still connected", other.Name)
			}
		}
		return err
	})
}
