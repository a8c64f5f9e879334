//go:build e2e

package process_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

func planFirstEpoch(network *localnet.Network) observer.Plan {
	return observer.Plan{Epoch: 1, Members: network.Nodes, LeadTime: time.Second, CeremonyTimeout: localnet.Timeout / 2, TranscriptCount: len(network.Nodes)}
}

func TestKilledMemberReturnsOnNewAddressWithSameDealing(t *testing.T) {
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: 4, Burn: 200 * time.Millisecond}, func(ctx context.Context, network *localnet.Network) error {
		victims, witness := network.Nodes[:1], network.Nodes[1]
		// While these two are down there is no quorum, so the kill is mid-ceremony on a machine of any speed.
		lateMembers := network.Nodes[2:]
		network.Kill(lateMembers)
		var beforeKill api.Epoch
		plan := planFirstEpoch(network)
		plan.InjectFaults = func(ctx context.Context, _ *observer.Watch) (err error) {
			if _, err = network.WaitForEpoch(ctx, witness, 1, func(epoch api.Epoch) bool { return epoch.Members[0].Dealt }); err != nil {
				return err
			}
			if beforeKill, err = network.WaitForEpoch(ctx, victims[0], 1, func(epoch api.Epoch) bool { return epoch.DealingHash != chain.Hash{} }); err != nil {
				return err
			}
			network.Kill(victims)
			network.MoveNode(victims[0])
			return network.Restart(ctx, network.Nodes)
		}
		result, err := network.RunEpoch(ctx, plan)
		if err != nil {
			return err
		}

		after := result.Members[0].Epoch
		if beforeKill.State != api.StateRunning || after.DealingHash != beforeKill.DealingHash {
			t.Errorf("dealing is %s after the restart, and was %s in state %s", after.DealingHash, beforeKill.DealingHash, beforeKill.State)
		}
		if result.Report.SucceededCount != 4 || !result.Report.SignatureVerified || after.GroupKey != result.Members[1].Epoch.GroupKey {
			t.Errorf("restarted member has key %s; report: %+v", after.GroupKey, result.Report)
		}
		if !slices.Contains(after.Qualified, victims[0].ID()) {
			t.Errorf("qualified is %v, expected it to include the restarted member", after.Qualified)
		}
		if err := network.WaitForNewestRecords(ctx, network.Nodes); err != nil {
			return err
		}
		record, err := network.Connect(witness).GetAddress(ctx, victims[0].ID())
		if expected := []string{victims[0].SpareAddress}; !slices.Equal(record.Addresses, expected) {
			t.Errorf("another member holds addresses %v, expected %v", record.Addresses, expected)
		}
		return err
	})
}

func TestMemberRestartedAloneKeepsKeyAndShare(t *testing.T) {
	t.Parallel()
	localnet.Run(t, localnet.Options{NodeCount: 4}, func(ctx context.Context, network *localnet.Network) error {
		result, err := network.RunEpoch(ctx, planFirstEpoch(network))
		if err != nil {
			return err
		}
		client, message := network.Connect(network.Nodes[0]), []byte("restart")
		before := result.Members[0].Epoch
		signatureBefore, err := client.Sign(ctx, 1, message)
		require.NoError(t, err)

		network.Kill(network.Nodes)
		require.NoError(t, network.Restart(ctx, network.Nodes[:1]))

		after, err := client.GetEpoch(ctx, 1)
		require.NoError(t, err)
		if after.State != api.StateSucceeded || after.GroupKey != before.GroupKey || after.PublicShare != before.PublicShare {
			t.Errorf("after the restart: %s, key %s, public share %s; before: key %s, public share %s",
				after.State, after.GroupKey, after.PublicShare, before.GroupKey, before.PublicShare)
		}
		signatureAfter, err := client.Sign(ctx, 1, message)
		require.NoError(t, err)
		if signatureAfter != signatureBefore {
			t.Errorf("partial signature is %v after the restart, and was %v", signatureAfter, signatureBefore)
		}
		certificate, err := client.GetCertificate(ctx, 1)
		require.NoError(t, err)
		_, err = chain.VerifyCertificate(network.Manifest.ChainID, result.Announcement, certificate)
		return err
	})
}
