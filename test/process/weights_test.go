//go:build e2e

package process_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// The scenario expects a key while members of weight f are down, and then their shares.
func TestDevnetHandsOverWithUnevenWeightsAndFFaulty(t *testing.T) {
	t.Parallel()
	const validatorCount = 10
	for _, dealers := range []chain.Dealers{chain.DealersAll, chain.DealersThreshold} {
		for _, scenario := range []string{"kill-heaviest", "kill-lightest"} {
			t.Run(fmt.Sprint(dealers, "/", scenario), func(t *testing.T) {
				t.Parallel()
				report := runForReport(t, t.TempDir(), fmt.Sprintf("devnet --validators %d --total-weight 40 --dealers %s --faults %s --burn 10ms "+
					"--dealing-window 2s --complaint-window 1s --beacon-period chain --block-interval 200ms", validatorCount, dealers, scenario), 0, 2)
				for _, epoch := range report.Epochs {
					if epoch.SucceededCount != validatorCount || !epoch.SignatureVerified || epoch.RoundCount == 0 {
						t.Errorf("result is %+v, expected %d members with shares, and rounds", epoch, validatorCount)
					}
				}
				if !report.Epochs[1].HandoverVerified {
					t.Errorf("result is %+v, expected a handover", report.Epochs[1])
				}
				if count := report.Epochs[1].QualifiedCount; (count == validatorCount) != (dealers == chain.DealersAll) {
					t.Errorf("the epoch without a fault has %d dealers of %d members", count, validatorCount)
				}
			})
		}
	}
}

// No node restarts, and every node must serve the round of every block.
func TestOneAnnouncementSwitchesToVersion3WithoutLosingARound(t *testing.T) {
	t.Parallel()
	const blocksPerEpoch = 5
	report := localnet.Run(t, localnet.Options{NodeCount: 9}, func(ctx context.Context, network *localnet.Network) error {
		blocks, background := observer.NewChain(network.Nodes, 100*time.Millisecond), observer.NewBackground(ctx)
		defer background.Stop()
		background.Go(func(ctx context.Context) { blocks.Run(ctx, network.Connect) })
		protocols := []manifest.Protocol{
			{ProtocolVersion: chain.ProtocolVersion2},
			{ProtocolVersion: chain.ProtocolVersion3, TotalWeight: 25},
			{ProtocolVersion: chain.ProtocolVersion3, TotalWeight: 25, Dealers: chain.DealersThreshold},
		}
		for index, protocol := range protocols {
			epoch := uint64(index + 1)
			members, weights, err := protocol.DrawCommittee(network.Nodes[index:index+7], 1, epoch)
			if err != nil {
				return err
			}
			result, err := network.RunEpoch(ctx, observer.Plan{
				Epoch: epoch, Members: members, Weights: weights, Protocol: protocol, BeaconPeriod: chain.ChainPaced,
				LeadTime: time.Second, CeremonyTimeout: localnet.Timeout / 2, TranscriptCount: len(members),
			})
			if err != nil {
				return err
			}
			if result.Report.SucceededCount != len(members) {
				return fmt.Errorf("result is %+v, expected %d members with shares", result.Report, len(members))
			}
			blocks.AdoptResult(result)
			if err := blocks.WaitForBlocks(ctx, blocksPerEpoch); err != nil {
				return err
			}
		}
		blocks.SetHalted(true)
		for index := range protocols {
			epoch := uint64(index + 1)
			if err := network.ReadReleasedRounds(ctx, epoch, 1, max(blocksPerEpoch, blocks.CountRounds(epoch)), network.Nodes, func(api.BeaconRound) {}); err != nil {
				return err
			}
		}
		return nil
	})
	if report.History.AssertionCounts[history.ReleasedRounds] == 0 {
		t.Errorf("assertions are %v, expected some for G11", report.History.AssertionCounts)
	}
}
