//go:build e2e

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// failoverNodeCount tolerates one faulty member.
const failoverNodeCount = 5

// reserveSpare returns a second machine of old's validator, with addresses of its own.
func reserveSpare(t *testing.T, old manifest.Node) manifest.Node {
	spare := localnet.ReserveNodes(t, 1)[0]
	spare.Name, spare.Validator = old.Name+"-spare", old.Validator
	return spare
}

// startSpare starts a second instance of old with an empty disk.
func (n *localNetwork) startSpare(t *testing.T, old manifest.Node, overrides launcher.Overrides) manifest.Node {
	t.Helper()
	return n.startReservedSpare(t, old, reserveSpare(t, old), overrides)
}

func (n *localNetwork) startReservedSpare(t *testing.T, old, spare manifest.Node, overrides launcher.Overrides) manifest.Node {
	t.Helper()
	n.Recorder.BeginFault(history.FaultDuplicate, []chain.ValidatorID{old.ID()})
	n.Launcher.SetOverrides(spare, overrides)
	require.NoError(t, n.Launcher.StartInstance(launcher.Instance{Node: spare, KeyPath: n.Manifest.KeyPath(old)}))
	n.readFirstStatus(t, spare)
	return spare
}

// readFirstStatus returns the first reply of a node that is starting.
func (n *localNetwork) readFirstStatus(t *testing.T, node manifest.Node) (status api.Status) {
	t.Helper()
	require.NoError(t, n.WaitUntil(t.Context(), time.Now().Add(localnet.Timeout), func() (err error) {
		status, err = n.Connect(node).GetStatus(t.Context())
		return err
	}))
	return status
}

func (n *localNetwork) waitForOnlyActive(t *testing.T, active, other manifest.Node) {
	t.Helper()
	require.NoError(t, n.WaitUntil(t.Context(), time.Now().Add(localnet.Timeout), func() error {
		if n.readFirstStatus(t, active).Standby || !n.readFirstStatus(t, other).Standby {
			return fmt.Errorf("expected that %s is active and %s is in standby", active.Name, other.Name)
		}
		return nil
	}))
}

func TestReplacedMachineStaysInStandbyAndSignsNothing(t *testing.T) {
	t.Parallel()
	runLocalNetwork(t, localnet.Options{NodeCount: failoverNodeCount}, func(ctx context.Context, n *localNetwork) error {
		old := n.listNonSeeds()[0]
		n.Launcher.Kill(old)
		spare := n.startSpare(t, old, launcher.Overrides{})
		n.waitForTakeover(t, spare, n.Nodes[0])
		require.NoError(t, n.restartOnNewAddress(ctx, old))
		n.waitForOnlyActive(t, spare, old)

		// Only the old machine gets this epoch, so any message in its transcript is its own.
		now := time.Now().Truncate(time.Second)
		announcement := &chain.Announcement{Epoch: 1, CeremonyStart: now.Add(3 * time.Second), CeremonyDeadline: now.Add(time.Hour), EpochStart: now.Add(time.Hour)}
		for _, node := range n.Nodes {
			announcement.Members = append(announcement.Members, node.Validator)
		}
		_, err := n.Connect(old).AnnounceEpoch(ctx, announcement)
		require.NoError(t, err)
		// While the others are paused no probe ends, so only the disk can cause standby.
		others := append(manifest.Subtract(n.Nodes, []manifest.Node{old}), spare)
		n.Pause(others)
		defer n.Resume(others)
		require.NoError(t, n.restartOnNewAddress(ctx, old))
		if !n.readFirstStatus(t, old).Standby {
			t.Error("the old machine started outside standby, although its disk holds the spare's record")
		}
		require.NoError(t, observer.Sleep(ctx, time.Until(announcement.CeremonyStart)+time.Second))
		messages, err := n.Connect(old).GetTranscript(ctx, announcement.Epoch)
		if len(messages) > 0 {
			t.Errorf("the old machine signed a %s in standby", messages[0].Kind)
		}
		return err
	})
}

func TestFailoverOfCutOffMemberLeavesNoEvidence(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		runLocalNetwork(t, localnet.Options{NodeCount: failoverNodeCount}, func(ctx context.Context, n *localNetwork) error {
			old := n.listNonSeeds()[:1]
			spare := reserveSpare(t, old[0])
			require.NoError(t, n.Partition(ctx, old, append(manifest.Subtract(n.Nodes, old), spare)))
			n.startReservedSpare(t, old[0], spare, launcher.Overrides{})
			n.waitForTakeover(t, spare, n.Nodes[0])
			announcement, err := runEpoch(ctx, n.Observer, observer.Plan{
				Epoch: 1, Members: n.Nodes, Down: old, LeadTime: 2 * time.Second, CeremonyTimeout: 25 * time.Second,
				InjectFaults: func(ctx context.Context, watch *observer.Watch) error {
					_, err := n.Connect(spare).AnnounceEpoch(ctx, watch.Announcement)
					return err
				},
			})
			require.NoError(t, err)
			_, err = n.WaitForEpoch(ctx, old[0], 1, func(epoch api.Epoch) bool { return epoch.State == api.StateTimedOut })
			require.NoError(t, errors.Join(err, observer.Sleep(ctx, time.Until(announcement.CeremonyDeadline)+time.Second), n.Heal(ctx)))
			n.waitForOnlyActive(t, spare, old[0])
			return observer.ForEach(append(slices.Clone(n.Nodes), spare), func(_ int, node manifest.Node) error {
				messages, err := n.Connect(node).GetTranscript(ctx, 1)
				for _, message := range messages {
					if message.Kind == "abort" {
						return errors.New("the transcript holds an abort, which conflicts with the spare's confirmation")
					}
				}
				return err
			})
		})
	})
}

// startMovableName returns an address with a DNS name, whose connections go to the current value of target.
func startMovableName(t *testing.T, target *atomic.Pointer[manifest.Node]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // either end may close
		destination.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", target.Load().PeerAddress); err != nil {
				client.Close()
			} else {
				go copyStream(client, server)
				go copyStream(server, client)
			}
		}
	}()
	return strings.Replace(listener.Addr().String(), "127.0.0.1", "localhost", 1)
}

// The namespace keeps the dials of the name's IPv6 address from reaching a socket of another program.
func TestInstanceThatAnswersAtSharedNameIsActive(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		runLocalNetwork(t, localnet.Options{NodeCount: failoverNodeCount, StartsStopped: true}, func(ctx context.Context, n *localNetwork) error {
			old := n.listNonSeeds()[0]
			var target atomic.Pointer[manifest.Node]
			target.Store(&old)
			overrides := launcher.Overrides{AdvertiseAddress: startMovableName(t, &target)}
			n.Launcher.SetOverrides(old, overrides)
			_, err := n.StartNodes(ctx, n.Nodes)
			require.NoError(t, err)
			spare := n.startSpare(t, old, overrides)
			n.waitForOnlyActive(t, old, spare)
			target.Store(&spare)
			n.waitForOnlyActive(t, spare, old)
			return nil
		})
	})
}
