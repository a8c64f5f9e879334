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
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func TestWeightDecidesWhoCanProduceARound(t *testing.T) {
	t.Parallel()
	for _, dealers := range []chain.Dealers{chain.DealersAll, chain.DealersThreshold} {
		t.Run(string(dealers), func(t *testing.T) {
			t.Parallel()
			localnet.Run(t, localnet.Options{NodeCount: 8}, func(ctx context.Context, network *localnet.Network) error {
				return runWeightedEpoch(ctx, network, dealers)
			})
		})
	}
}

// runWeightedEpoch has a total weight of 22 and a threshold of 8. Node 0 is no member.
func runWeightedEpoch(ctx context.Context, network *localnet.Network, dealers chain.Dealers) error {
	members := network.Nodes[1:]
	weights := manifest.Weights{}
	for index, weight := range []int{1, 7, 1, 7, 1, 4, 1} {
		weights[members[index].ID()] = weight
	}
	result, err := network.RunEpoch(ctx, observer.Plan{
		Epoch: 1, Members: members, Weights: weights, Protocol: manifest.Protocol{ProtocolVersion: chain.ProtocolVersion3, Dealers: dealers},
		LeadTime: *leadTime, CeremonyTimeout: *ceremonyTimeout, BeaconPeriod: chain.ChainPaced,
	})
	if err != nil {
		return err
	}
	view, err := network.Connect(network.Nodes[0]).GetEpoch(ctx, 1)
	if err != nil || result.Report.Outcome != api.StateSucceeded || view.TotalWeight != 22 || len(view.Absent) > 0 || len(view.Qualified) != view.CountDealers() {
		return errors.Join(err, fmt.Errorf("the non-member's view is %+v, expected a success of weight 22 with each asked dealer", view))
	}

	// Five of the seven members weigh 8 only with the last one.
	light := []manifest.Node{members[0], members[2], members[4], members[5], members[6]}
	if err := releaseRound(ctx, network, light[:4], 1, 1); err != nil {
		return err
	}
	shortContext, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	if _, err := network.Connect(light[0]).GetBeaconRound(shortContext, 1, 1); err == nil {
		return errors.New("four members of weight 7 produced round 1, but the threshold is 8")
	}
	if err := errors.Join(releaseRound(ctx, network, light[4:], 1, 1), waitForRounds(ctx, network, network.Nodes, 1)); err != nil {
		return err
	}

	// Two members suffice, also for missed rounds, and with the shares from their disks.
	pair := members[2:4]
	network.Kill(members)
	if err := network.Restart(ctx, pair); err != nil {
		return err
	}
	const lastRound = 80
	return errors.Join(releaseRound(ctx, network, pair, 1, lastRound), waitForRounds(ctx, network, slices.Concat(pair, network.Nodes[:1]), lastRound))
}
