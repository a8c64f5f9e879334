//go:build e2e

package process_test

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
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	driverLeadTime        = time.Second
	driverCeremonyTimeout = 6 * time.Second
)

// chainDriver makes the calls of the validators' chain nodes one by one, and fails the test on an error.
type chainDriver struct {
	*localnet.Network
	t   *testing.T
	ctx context.Context
}

// runChainDriver runs test on a network with one beacon round per second.
func runChainDriver(t *testing.T, options localnet.Options, test func(chainDriver)) {
	t.Parallel()
	options.Network.BeaconPeriod, options.Network.DealingWindow, options.Network.ComplaintWindow = time.Second, time.Second, time.Second
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		test(chainDriver{network, t, ctx})
		return nil
	})
}

func buildAnnouncement(epoch uint64, members []manifest.Node, leadTime time.Duration) *chain.Announcement {
	deadline := time.Now().Add(leadTime + driverCeremonyTimeout).Round(time.Second)
	announcement := &chain.Announcement{Epoch: epoch, CeremonyStart: deadline.Add(-driverCeremonyTimeout), CeremonyDeadline: deadline, EpochStart: deadline}
	for _, member := range members {
		announcement.Members = append(announcement.Members, member.Validator)
	}
	return announcement
}

func convertToVersion2(announcement *chain.Announcement, period chain.BeaconPeriod) *chain.Announcement {
	announcement.ProtocolVersion = chain.ProtocolVersion2
	announcement.BeaconPeriod = period
	return announcement
}

func (d chainDriver) listRunning() []manifest.Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node manifest.Node) bool { return !d.Launcher.IsRunning(node) })
}

// callEach calls each of nodes once.
func (d chainDriver) callEach(nodes []manifest.Node, call func(*api.Client) error) {
	d.t.Helper()
	require.NoError(d.t, observer.ForEach(nodes, func(_ int, node manifest.Node) error { return call(d.Connect(node)) }))
}

// pollEach repeats check on each of nodes until it returns nil.
func (d chainDriver) pollEach(nodes []manifest.Node, check func(*api.Client) error) {
	d.t.Helper()
	require.NoError(d.t, d.WaitForEach(d.ctx, nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error { return check(d.Connect(node)) }))
}

// announceEpoch sends announcement to every running node, and returns it.
func (d chainDriver) announceEpoch(announcement *chain.Announcement) *chain.Announcement {
	d.t.Helper()
	d.callEach(d.listRunning(), func(client *api.Client) error {
		_, err := client.AnnounceEpoch(d.ctx, announcement)
		return err
	})
	return announcement
}

// activateEpoch runs a ceremony, and returns when its epoch is active on every running node.
func (d chainDriver) activateEpoch(epoch uint64, members []manifest.Node) *chain.Announcement {
	d.t.Helper()
	announcement := d.announceEpoch(buildAnnouncement(epoch, members, driverLeadTime))
	d.waitForActiveEpoch(d.listRunning(), epoch)
	return announcement
}

func (d chainDriver) waitForStatus(nodes []manifest.Node, condition func(api.Status) bool) {
	d.t.Helper()
	d.pollEach(nodes, func(client *api.Client) error {
		status, err := client.GetStatus(d.ctx)
		if err == nil && !condition(status) {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

func (d chainDriver) waitForActiveEpoch(nodes []manifest.Node, epoch uint64) {
	d.t.Helper()
	d.waitForStatus(nodes, func(status api.Status) bool { return status.ActiveEpoch != nil && *status.ActiveEpoch == epoch })
}

func (d chainDriver) waitForState(nodes []manifest.Node, epoch uint64, state api.State) {
	d.t.Helper()
	for _, node := range nodes {
		_, err := d.WaitForEpoch(d.ctx, node, epoch, func(view api.Epoch) bool { return view.State == state })
		require.NoError(d.t, err)
	}
}

// waitForRound waits until the latest round of each running node is a valid one of epoch that is due after dueAfter.
func (d chainDriver) waitForRound(epoch uint64, dueAfter time.Time) {
	d.t.Helper()
	d.pollEach(d.listRunning(), func(client *api.Client) error {
		round, err := client.GetLatestRound(d.ctx)
		if err != nil || round.Epoch != epoch || !round.Time.After(dueAfter) {
			return errors.Join(err, fmt.Errorf("the latest round is %d of epoch %d, expected one of epoch %d after %s", round.Round, round.Epoch, epoch, dueAfter))
		}
		info, err := client.GetBeaconInfo(d.ctx, epoch)
		return errors.Join(err, round.Verify(info.PublicKey))
	})
}

func (d chainDriver) readRound(node manifest.Node, epoch, number uint64) api.BeaconRound {
	d.t.Helper()
	round, err := d.Connect(node).GetBeaconRound(d.ctx, epoch, number)
	require.NoError(d.t, err)
	return round
}

func (d chainDriver) readCertificate(node manifest.Node, epoch uint64) *chain.Certificate {
	d.t.Helper()
	certificate, err := d.Connect(node).GetCertificate(d.ctx, epoch)
	require.NoError(d.t, err)
	return certificate
}

func (d chainDriver) restartNodes(nodes []manifest.Node) {
	d.t.Helper()
	d.Kill(nodes)
	require.NoError(d.t, d.Restart(d.ctx, nodes))
}
