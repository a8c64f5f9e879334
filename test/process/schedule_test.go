//go:build e2e

package process_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

// The test only reads: no call tells the nodes about an epoch.
func TestScheduleHandsOverThreeEpochs(t *testing.T) {
	t.Parallel()
	schedule := &chain.Schedule{GenesisTime: time.Now(), Seed: "process-test", CommitteeSize: 4, EpochLength: 6 * time.Second, CeremonyTimeout: 5 * time.Second}
	localnet.Run(t, localnet.Options{NodeCount: 6, Network: chain.Network{Schedule: schedule}}, func(ctx context.Context, network *localnet.Network) error {
		// This is the first epoch whose ceremony starts after discovery, however long that took.
		firstEpoch := uint64(time.Since(schedule.GenesisTime)/schedule.EpochLength) + 2
		groupKeys := map[chain.Point]bool{}
		var previousMembers []string
		for number := firstEpoch; number < firstEpoch+3; number++ {
			var members []string
			for _, node := range network.Nodes {
				epoch, err := network.WaitForEpoch(ctx, node, number, func(epoch api.Epoch) bool {
					return epoch.State == api.StateSucceeded || epoch.State == api.StateCertified && epoch.ShareIndex == 0
				})
				if err != nil {
					return err
				}
				groupKeys[epoch.GroupKey] = true
				if epoch.State == api.StateSucceeded {
					members = append(members, node.Name)
				}
			}
			if len(members) != schedule.CommitteeSize || slices.Equal(members, previousMembers) {
				t.Errorf("epoch %d has members %v, and the previous one %v; expected 4 with one replaced", number, members, previousMembers)
			}
			previousMembers = members
		}
		if len(groupKeys) != 3 {
			t.Errorf("nodes report %d group keys for 3 epochs", len(groupKeys))
		}
		return network.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() error {
			status, err := network.Connect(network.Nodes[0]).GetStatus(ctx)
			if err == nil && (status.ActiveEpoch == nil || *status.ActiveEpoch < firstEpoch+2) {
				return fmt.Errorf("epoch %d has not become active", firstEpoch+2)
			}
			return err
		})
	})
}
