//go:build e2e

package process_test

import (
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
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// clockFaultDuration exceeds every interval at which a node reads its wall clock.
const clockFaultDuration = 12 * time.Second

func (d chainDriver) offsetClocksTemporarily(nodes []manifest.Node, offset time.Duration) {
	d.t.Helper()
	require.NoError(d.t, errors.Join(d.SetClockOffset(nodes, offset), observer.Sleep(d.ctx, clockFaultDuration), d.SetClockOffset(nodes, 0)))
}

func (d chainDriver) expectNoAbort(epoch uint64) {
	d.t.Helper()
	d.callEach(d.listRunning(), func(client *api.Client) error {
		view, err := client.GetEpoch(d.ctx, epoch)
		if abortCount := view.CountMembers().Aborted; abortCount > 0 || view.EvidenceCount > 0 {
			return fmt.Errorf("epoch %d has %d aborts and %d items of evidence, expected none", epoch, abortCount, view.EvidenceCount)
		}
		return err
	})
}

func TestClocksAheadBeforeCeremonyFailNothing(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 10, Binary: localnet.BuildBinaryWithClockOffset(t)}, func(d chainDriver) {
		d.announceEpoch(buildAnnouncement(1, d.Nodes, clockFaultDuration+3*time.Second))
		d.offsetClocksTemporarily(d.Nodes[:4], 2*time.Hour)
		d.waitForState(d.Nodes, 1, api.StateSucceeded)
		d.expectNoAbort(1)
	})
}

func TestScheduleIsFollowedAfterClockWasAhead(t *testing.T) {
	schedule := &chain.Schedule{GenesisTime: time.Now(), Seed: "clock", CommitteeSize: 4, EpochLength: driverCeremonyTimeout + driverLeadTime, CeremonyTimeout: driverCeremonyTimeout}
	options := localnet.Options{
		NodeCount: 4, Binary: localnet.BuildBinaryWithClockOffset(t), Network: chain.Network{Schedule: schedule},
	}
	runChainDriver(t, options, func(d chainDriver) {
		victims := d.Nodes[:1]
		d.offsetClocksTemporarily(victims, time.Hour)
		// Without another member, the next ceremony needs this one.
		d.Kill(d.Nodes[3:])
		next := uint64(time.Since(schedule.GenesisTime)/schedule.EpochLength) + 2
		d.waitForState(victims, next, api.StateSucceeded)
		d.waitForStatus(victims, func(status api.Status) bool {
			return status.Ready && status.ActiveEpoch != nil && *status.ActiveEpoch >= next && slices.Equal(status.AnnouncedEpochs, []uint64{*status.ActiveEpoch + 1})
		})
	})
}

// The member's clock at boot suggests that its process predates the ceremony, so that it cannot have confirmed. The only
// members that it reaches have lost their disks too, and all wait for longer than an abort takes.
func TestEmptyDiskWithClockBehindDoesNotAbort(t *testing.T) {
	const abortDelayLimit = 25 * time.Second
	runChainDriver(t, localnet.Options{NodeCount: 4, Binary: localnet.BuildBinaryWithClockOffset(t)}, func(d chainDriver) {
		victims, uninformed, informed := d.Nodes[:1], d.Nodes[1:3], d.Nodes[3:]
		announcement := d.activateEpoch(1, d.Nodes)
		d.waitForState(d.Nodes, 1, api.StateSucceeded)
		d.Kill(informed)
		require.NoError(t, errors.Join(d.EraseDisks(victims), d.EraseDisks(uninformed), d.SetClockOffset(victims, -10*time.Minute)))
		d.restartNodes(d.Nodes[:3])
		d.announceEpoch(announcement)
		require.NoError(t, errors.Join(observer.Sleep(d.ctx, time.Second), d.SetClockOffset(victims, 0), observer.Sleep(d.ctx, abortDelayLimit)))
		d.waitForState(victims, 1, api.StateTimedOut)
		d.restartNodes(informed)
		d.waitForState(d.Nodes, 1, api.StateSucceeded)
		d.expectNoAbort(1)
	})
}

func TestMemberWithClockAheadCompletesQuorum(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 7, Binary: localnet.BuildBinaryWithClockOffset(t)}, func(d chainDriver) {
		running, offline := d.Nodes[:5], d.Nodes[5:]
		d.Kill(offline)
		d.Kill(running[4:])
		require.NoError(t, d.SetClockOffset(running[4:], time.Hour))
		d.restartNodes(running[4:])
		d.announceEpoch(buildAnnouncement(1, d.Nodes, driverLeadTime))
		d.waitForState(running, 1, api.StateSucceeded)
		d.expectNoAbort(1)
	})
}
