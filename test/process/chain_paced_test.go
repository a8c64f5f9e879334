//go:build e2e

package process_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// certifyChainPacedEpoch runs a ceremony whose epoch_start is an hour away, and returns when every running node has its result.
func (d chainDriver) certifyChainPacedEpoch(epoch uint64, members []manifest.Node) *chain.Announcement {
	d.t.Helper()
	announcement := convertToVersion2(buildAnnouncement(epoch, members, driverLeadTime), chain.ChainPaced)
	announcement.CeremonyDeadline = time.Now().Add(time.Hour)
	announcement.EpochStart = announcement.CeremonyDeadline
	d.announceEpoch(announcement)
	d.waitForState(members, epoch, api.StateSucceeded)
	d.waitForState(manifest.Subtract(d.listRunning(), members), epoch, api.StateCertified)
	return announcement
}

// produceRound releases a round on nodes, and reads the rounds up to it from them.
func (d chainDriver) produceRound(nodes []manifest.Node, epoch, round uint64) {
	d.t.Helper()
	d.callEach(nodes, func(client *api.Client) error {
		_, err := client.ReleaseRound(d.ctx, epoch, round)
		return err
	})
	require.NoError(d.t, d.ReadReleasedRounds(d.ctx, epoch, 1, round, nodes, func(api.BeaconRound) {}))
}

func TestVersion1NetworkBecomesChainPacedWithoutRestartOrLostRound(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 7}, func(d chainDriver) {
		first := d.activateEpoch(1, d.Nodes[:4])
		second := d.announceEpoch(convertToVersion2(buildAnnouncement(2, d.Nodes[2:6], driverLeadTime), chain.ChainPaced))
		d.waitForRound(1, second.EpochStart.Add(time.Second))
		d.waitForStatus(d.Nodes[2:3], func(status api.Status) bool { return status.MeshPeerCount == 5 })

		switchedAt := time.Now()
		d.produceRound(d.Nodes, 2, 3)
		d.waitForActiveEpoch(d.Nodes, 2)
		d.waitForStatus(d.Nodes[:2], func(status api.Status) bool { return status.MeshPeerCount == 0 })
		d.certifyChainPacedEpoch(3, d.Nodes[3:])
		d.produceRound(d.Nodes, 3, 1)
		d.waitForActiveEpoch(d.Nodes, 3)
		// The ended epoch still signs what its chain nodes release late.
		d.produceRound(d.Nodes, 2, 5)

		roundCount, err := d.ReadRounds(d.ctx, first, switchedAt, d.Nodes, func(api.BeaconRound) {})
		require.NoError(t, err)
		if minCount := uint64(driverCeremonyTimeout / time.Second); roundCount <= minCount {
			t.Errorf("epoch 1 has %d rounds, expected more than %d", roundCount, minCount)
		}
	})
}

func TestWrongClocksNeitherSignNorStartNorPrune(t *testing.T) {
	options := localnet.Options{NodeCount: 5, Binary: localnet.BuildBinaryWithClockOffset(t), ExtraArguments: []string{"--retain-epochs", "1"}}
	runChainDriver(t, options, func(d chainDriver) {
		for epoch := range uint64(3) {
			d.certifyChainPacedEpoch(1+epoch, d.Nodes[:4])
		}
		for index, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
			released := uint64(1 + index)
			require.NoError(t, d.SetClockOffset(d.Nodes, offset))
			d.produceRound(d.Nodes, 1, released)
			require.NoError(t, observer.Sleep(d.ctx, clockFaultDuration))
			d.callEach(d.Nodes, func(client *api.Client) error {
				view, viewErr := client.GetEpoch(d.ctx, 1)
				round, err := client.GetLatestRound(d.ctx)
				if round.Epoch != 1 || round.Round != released || view.Pruned {
					err = errors.Join(err, fmt.Errorf("offset %s: round %d of epoch %d is the latest, and pruned is %t", offset, round.Round, round.Epoch, view.Pruned))
				}
				return errors.Join(viewErr, err)
			})
		}
		require.NoError(t, d.SetClockOffset(d.Nodes[:2], 48*time.Hour))
		d.produceRound(d.Nodes, 3, 1)
		d.waitForActiveEpoch(d.Nodes, 3)
		_, err := d.WaitForEpoch(d.ctx, d.Nodes[3], 1, func(view api.Epoch) bool { return view.Pruned })
		require.NoError(t, err)
	})
}

// An erased member replays three epochs.
func TestReplayBurnsForEndedEpochOnlyWhenItsRoundNeedsTheShare(t *testing.T) {
	const epochCount = 3
	runChainDriver(t, localnet.Options{NodeCount: 5}, func(d chainDriver) {
		var announcements []*chain.Announcement
		for epoch := uint64(1); epoch <= epochCount; epoch++ {
			announcements = append(announcements, d.certifyChainPacedEpoch(epoch, d.Nodes[:4]))
			d.produceRound(d.listRunning(), epoch, 2)
		}
		d.waitForActiveEpoch(d.listRunning(), epochCount)
		replaying := d.Nodes[:1]
		require.NoError(t, d.EraseDisks(replaying))
		d.restartNodes(replaying)
		client := d.Connect(replaying[0])
		d.waitForStatus(replaying, func(status api.Status) bool { return status.GossipPeerCount >= 4 })
		// Without a burn, the member could verify every dealing while an epoch is its active one. The non-member supplies the rest.
		d.Pause(d.Nodes[1:4])
		for _, announcement := range announcements {
			_, err := client.AnnounceEpoch(d.ctx, announcement)
			require.NoError(t, errors.Join(err, client.PutCertificate(d.ctx, d.readCertificate(d.Nodes[4], announcement.Epoch))))
			d.produceRound(replaying, announcement.Epoch, 2)
		}
		d.waitForActiveEpoch(replaying, epochCount)
		d.Resume(d.Nodes[1:4])
		// This is longer than the burns of all epochs.
		require.NoError(t, observer.Sleep(d.ctx, 3*time.Second))
		d.waitForState(replaying, epochCount, api.StateSucceeded)
		for epoch := uint64(1); epoch < epochCount; epoch++ {
			if view, err := client.GetEpoch(d.ctx, epoch); err != nil || view.VerifiedCount > 1 {
				t.Errorf("the ended epoch %d has %d verified dealings (error %v), expected at most the own one from before the certificate", epoch, view.VerifiedCount, err)
			}
		}

		d.Kill(d.Nodes[2:4])
		d.produceRound(d.listRunning(), 1, 3)
		d.waitForState(replaying, 1, api.StateSucceeded)
	})
}
