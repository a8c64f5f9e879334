//go:build e2e

package main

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
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// maxTakeoverTime is the runbook's limit.
const maxTakeoverTime = 30 * time.Second

// runSmallestCommittee runs drive on four validators, whose quorum is three. Nobody creates a file in a data directory.
func runSmallestCommittee(t *testing.T, burn time.Duration, drive func(context.Context, *localNetwork)) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		runLocalNetwork(t, localnet.Options{NodeCount: 4, Burn: burn}, func(ctx context.Context, n *localNetwork) error {
			drive(ctx, n)
			return nil
		})
	})
}

// announceEpoch sends a ceremony of all validators, which starts in a second, to receivers.
func (n *localNetwork) announceEpoch(t *testing.T, timeout time.Duration, receivers ...manifest.Node) *chain.Announcement {
	t.Helper()
	start := time.Now().Add(2 * time.Second).Truncate(time.Second)
	announcement := &chain.Announcement{Epoch: 1, CeremonyStart: start, CeremonyDeadline: start.Add(timeout), EpochStart: start.Add(timeout)}
	for _, node := range n.Nodes {
		announcement.Members = append(announcement.Members, node.Validator)
	}
	n.sendAnnouncement(t, announcement, receivers...)
	return announcement
}

func (n *localNetwork) sendAnnouncement(t *testing.T, announcement *chain.Announcement, receivers ...manifest.Node) {
	t.Helper()
	for _, node := range receivers {
		_, err := n.Connect(node).AnnounceEpoch(t.Context(), announcement)
		require.NoError(t, err)
	}
}

// waitForState requires that all of nodes reach one of states, and that those with a key have the same one.
func (n *localNetwork) waitForState(t *testing.T, nodes []manifest.Node, states ...api.State) {
	t.Helper()
	var groupKeys []string
	for _, node := range nodes {
		view, err := n.WaitForEpoch(t.Context(), node, 1, func(view api.Epoch) bool { return slices.Contains(states, view.State) })
		require.NoError(t, err)
		if view.State == api.StateSucceeded {
			groupKeys = append(groupKeys, fmt.Sprint(view.GroupKey))
		}
	}
	if groupKeys = slices.Compact(groupKeys); len(groupKeys) > 1 {
		t.Fatalf("the epoch has the keys %q, expected one", groupKeys)
	}
}

// waitForTakeover requires that witness shows the address of node within maxTakeoverTime.
func (n *localNetwork) waitForTakeover(t *testing.T, node, witness manifest.Node) {
	t.Helper()
	startedAt := time.Now()
	require.NoError(t, n.WaitUntil(t.Context(), startedAt.Add(maxTakeoverTime), func() error {
		record, err := n.Connect(witness).GetAddress(t.Context(), node.ID())
		if err == nil && (!slices.Contains(record.Addresses, node.PeerAddress) || n.readFirstStatus(t, node).Standby) {
			return fmt.Errorf("%s has not taken over", node.Name)
		}
		return err
	}))
	t.Logf("%s took over after %.1f s", node.Name, time.Since(startedAt).Seconds())
}

// requireWaiting requires that second enters standby, and that first is active for duration after that.
func (n *localNetwork) requireWaiting(t *testing.T, first, second manifest.Node, duration time.Duration) {
	t.Helper()
	n.waitForOnlyActive(t, first, second)
	for end := time.Now().Add(duration); time.Now().Before(end); {
		if n.readFirstStatus(t, first).Standby || !n.readFirstStatus(t, second).Standby {
			t.Fatalf("%s has disturbed %s", second.Name, first.Name)
		}
		require.NoError(t, observer.Sleep(t.Context(), 200*time.Millisecond))
	}
}

func TestHalfOfCommitteeMovesToEmptyVolumes(t *testing.T) {
	runSmallestCommittee(t, 0, func(_ context.Context, n *localNetwork) {
		members := slices.Clone(n.Nodes)
		for index := 2; index < 4; index++ {
			n.Launcher.Kill(members[index])
			members[index] = n.startSpare(t, members[index], launcher.Overrides{})
			n.waitForTakeover(t, members[index], members[0])
		}
		n.announceEpoch(t, ceremonyTimeout, members...)
		n.waitForState(t, members, api.StateSucceeded)
	})
}

func TestStandbyCompletesQuorumAfterPowerLoss(t *testing.T) {
	runSmallestCommittee(t, 0, func(ctx context.Context, n *localNetwork) {
		spare := n.startSpare(t, n.Nodes[2], launcher.Overrides{})
		n.requireWaiting(t, n.Nodes[2], spare, 5*time.Second)
		require.NoError(t, n.CutOff(ctx, n.Nodes[2:3]))
		n.Launcher.Kill(n.Nodes[2])
		n.waitForTakeover(t, spare, n.Nodes[0])
		n.Kill(n.Nodes[3:])
		running := []manifest.Node{n.Nodes[0], n.Nodes[1], spare}
		n.announceEpoch(t, ceremonyTimeout, running...)
		n.waitForState(t, running, api.StateSucceeded)
	})
}

func TestStrayProcessCostsNoVote(t *testing.T) {
	runSmallestCommittee(t, 0, func(_ context.Context, n *localNetwork) {
		stray := n.startSpare(t, n.Nodes[0], launcher.Overrides{})
		n.requireWaiting(t, n.Nodes[0], stray, 10*time.Second)
		n.Launcher.Kill(stray)
		n.Kill(n.Nodes[3:])
		n.announceEpoch(t, ceremonyTimeout, n.Nodes[:3]...)
		n.waitForState(t, n.Nodes[:3], api.StateSucceeded)
	})
}

func TestSpareThatStartsDuringCeremonyCostsNoVote(t *testing.T) {
	runSmallestCommittee(t, time.Second, func(ctx context.Context, n *localNetwork) {
		n.Kill(n.Nodes[3:])
		announcement := n.announceEpoch(t, ceremonyTimeout, n.Nodes[:3]...)
		_, err := n.WaitForEpoch(ctx, n.Nodes[2], 1, func(view api.Epoch) bool { return view.Phase != api.PhaseWaiting })
		require.NoError(t, err)
		spare := n.startSpare(t, n.Nodes[2], launcher.Overrides{})
		n.sendAnnouncement(t, announcement, spare)
		n.requireWaiting(t, n.Nodes[2], spare, 5*time.Second)
		n.waitForState(t, n.Nodes[:3], api.StateSucceeded)
	})
}

// Validator 2 runs beside validator 3 on one side, and its spare beside 0 and 1. Whether the spare votes depends on whether it took
// over before ceremony_start. If it does, its side has a quorum, and the other side must not certify a failure.
func TestFailoverInPartitionGivesOneOutcome(t *testing.T) {
	for name, isSpareEarlier := range map[string]bool{"before the announcement": true, "after the announcement": false} {
		t.Run(name, func(t *testing.T) {
			runSmallestCommittee(t, 0, func(ctx context.Context, n *localNetwork) {
				const timeout = 25 * time.Second
				spare := reserveSpare(t, n.Nodes[2])
				require.NoError(t, n.Partition(ctx, n.Nodes[2:], []manifest.Node{n.Nodes[0], n.Nodes[1], spare}))
				var announcement *chain.Announcement
				if !isSpareEarlier {
					announcement = n.announceEpoch(t, timeout, n.Nodes...)
					require.NoError(t, observer.Sleep(ctx, time.Until(announcement.CeremonyStart)))
				}
				n.startReservedSpare(t, n.Nodes[2], spare, launcher.Overrides{})
				n.waitForTakeover(t, spare, n.Nodes[0])
				expected := api.StateFailed
				if isSpareEarlier {
					announcement, expected = n.announceEpoch(t, timeout, n.Nodes...), api.StateSucceeded
				}
				n.sendAnnouncement(t, announcement, spare)
				// A member aborts only after 20 s with the same connections.
				require.NoError(t, observer.Sleep(ctx, time.Until(announcement.CeremonyDeadline)+25*time.Second))
				n.waitForState(t, n.Nodes[2:], api.StateTimedOut)
				require.NoError(t, n.Heal(ctx))
				n.waitForState(t, []manifest.Node{n.Nodes[0], n.Nodes[1], n.Nodes[3]}, expected)
				require.NoError(t, n.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() error {
					if n.readFirstStatus(t, spare).Standby == n.readFirstStatus(t, n.Nodes[2]).Standby {
						return errors.New("not exactly one process of the validator is active")
					}
					return nil
				}))
				n.waitForState(t, []manifest.Node{n.Nodes[2], spare}, expected, api.StateCertified)
			})
		})
	}
}
