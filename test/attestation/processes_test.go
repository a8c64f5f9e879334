//go:build e2e

package attestation

import (
	"context"
	"crypto/sha256"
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

func TestMain(m *testing.M) { localnet.Main(m) }

// processChain makes the calls of the chain nodes on a network of processes, and fails the test on an error.
type processChain struct {
	*localnet.Network
	t      testing.TB
	ctx    context.Context
	report *observer.Report
	keys   map[uint64]chain.Point
}

func runProcessChain(t testing.TB, options localnet.Options, test func(processChain)) {
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		test(processChain{network, t, ctx, &observer.Report{}, map[uint64]chain.Point{}})
		return nil
	})
}

func (c processChain) listRunning() []manifest.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node manifest.Node) bool { return !c.Launcher.IsRunning(node) })
}

// runCeremony returns the announcement of a chain-paced epoch that has a key. weights may be nil.
func (c processChain) runCeremony(epoch uint64, members []manifest.Node, weights manifest.Weights) *chain.Announcement {
	c.t.Helper()
	result, err := c.RunEpoch(c.ctx, observer.Plan{
		Epoch: epoch, Members: members, Weights: weights, Protocol: manifest.Protocol{ProtocolVersion: chain.ProtocolVersion3},
		BeaconPeriod: chain.ChainPaced, CeremonyTimeout: localnet.Timeout, Down: manifest.Subtract(c.Nodes, c.listRunning()),
	})
	require.NoError(c.t, err)
	var key chain.Point
	require.NoError(c.t, key.UnmarshalText([]byte(result.Report.GroupKey)))
	c.keys[epoch] = key
	c.report.Epochs = append(c.report.Epochs, result.Report)
	return result.Announcement
}

// pollEach repeats call on each of nodes until it returns nil.
func (c processChain) pollEach(nodes []manifest.Node, call func(*api.Client) error) {
	c.t.Helper()
	require.NoError(c.t, c.WaitForEach(c.ctx, nodes, time.Now().Add(localnet.Timeout), func(node manifest.Node) error { return call(c.Connect(node)) }))
}

// startEpoch returns when each of nodes serves round 1.
func (c processChain) startEpoch(epoch uint64, nodes []manifest.Node) {
	c.t.Helper()
	c.pollEach(nodes, func(client *api.Client) error {
		_, err := client.ReleaseRound(c.ctx, epoch, 1)
		return err
	})
	require.NoError(c.t, c.ReadReleasedRounds(c.ctx, epoch, 1, 1, nodes, func(api.BeaconRound) {}))
}

func formatMessage(index uint64) []byte { return fmt.Append(nil, "message ", index) }

func (c processChain) releaseMessages(epoch, count uint64, nodes []manifest.Node) {
	c.t.Helper()
	c.pollEach(nodes, func(client *api.Client) (err error) {
		for index := uint64(0); index < count && err == nil; index++ {
			err = client.ReleaseMessage(c.ctx, epoch, index, formatMessage(index))
		}
		return err
	})
}

func (c processChain) verifyMessages(epoch, count uint64, nodes []manifest.Node) {
	c.t.Helper()
	for index := range count {
		c.pollEach(nodes, func(client *api.Client) error {
			signed, err := client.GetMessage(c.ctx, epoch, index)
			if err == nil && (signed.Index != index || signed.MessageHash != sha256.Sum256(formatMessage(index))) {
				err = fmt.Errorf("reply is %+v, expected message %d", signed, index)
			}
			return errors.Join(err, signed.Verify(c.keys[epoch]))
		})
	}
}

// assignWeights gives the first member the weight f = 4 of 13, so that the threshold is 5.
func assignWeights(members []manifest.Node) manifest.Weights {
	weights := manifest.Weights{}
	for index, weight := range []int{4, 3, 2, 2, 1, 1} {
		weights[members[index].ID()] = weight
	}
	return weights
}

func TestAttestationsOutlastCrashesAndLostDisks(t *testing.T) {
	t.Parallel()
	const messageCount = 20
	runProcessChain(t, localnet.Options{NodeCount: 12}, func(c processChain) {
		first, second := c.Nodes[:6], c.Nodes[6:]
		announcements := []*chain.Announcement{c.runCeremony(1, first, assignWeights(first))}
		c.startEpoch(1, c.Nodes)

		// The heaviest member is down, and another one is connected but silent.
		announcements = append(announcements, c.runCeremony(2, second, assignWeights(second)))
		c.Kill(first[:1])
		c.Pause(first[1:2])
		c.startEpoch(2, c.Nodes[2:])
		c.releaseMessages(1, messageCount, c.Nodes[2:])
		require.NoError(t, c.VerifyHandovers(c.ctx, c.report, c.Nodes[2:]))
		c.verifyMessages(1, messageCount, c.Nodes[2:])
		c.Resume(first[1:2])
		require.NoError(t, c.Restart(c.ctx, first[:1]))

		// The whole old committee misses the start. Fewer than t members have stored releases, which no call repeats.
		announcements = append(announcements, c.runCeremony(3, first, assignWeights(first)))
		c.releaseMessages(2, messageCount, second[:1])
		c.Kill(second)
		c.startEpoch(3, first)
		_, err := c.Connect(first[0]).GetHandover(c.ctx, 3)
		expectKind(t, err, api.ErrUnavailable)
		require.NoError(t, c.Restart(c.ctx, second))
		c.releaseMessages(2, messageCount, second[5:])
		require.NoError(t, c.VerifyHandovers(c.ctx, c.report, c.Nodes))
		c.verifyMessages(2, messageCount, c.Nodes)

		// All validators crash. Two lose their disks, and their chain nodes repeat only the announcements.
		c.Kill(c.Nodes)
		require.NoError(t, c.EraseDisks(c.Nodes[1:3]))
		require.NoError(t, c.Restart(c.ctx, c.Nodes))
		for _, announcement := range announcements {
			c.pollEach(c.Nodes[1:3], func(client *api.Client) error {
				_, err := client.AnnounceEpoch(c.ctx, announcement)
				return err
			})
		}
		require.NoError(t, c.VerifyHandovers(c.ctx, c.report, c.Nodes))
		c.verifyMessages(1, messageCount, c.Nodes)
		c.verifyMessages(2, messageCount, c.Nodes)
	})
}
