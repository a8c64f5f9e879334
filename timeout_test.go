//go:build e2e

package tuvara_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// waitUntilActive waits until each new directory has looked up its own record. One that does so after ceremony_start never aborts.
func waitUntilActive(t *testing.T, nodes ...*nodetest.Node) {
	t.Helper()
	for _, node := range nodes {
		nodetest.WaitUntil(t, "the node has replaced the placeholder of its record", func() bool {
			record, err := node.GetAddress(node.ID())
			return err == nil && record.Version > 1
		})
	}
}

func TestFailedEpochNeedsAttentionButLeavesTheNodeReady(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 5)
	node, second, third := network.StartNode(t, 0), network.StartNode(t, 1), network.StartNode(t, 2)
	waitUntilActive(t, node, second, third)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 5, time.Second), node, second, third)
	node.WaitForState(t, 2, api.StateFailed)
	require.NoError(t, node.Client.CheckReady(t.Context()))
	if status := node.GetStatus(); status.OnTime || !strings.Contains(status.Summary, "epoch 2 failed") {
		t.Errorf("on_time %t, summary %q", status.OnTime, status.Summary)
	}
}

// A member fetches no transcript of a retired epoch, so it may name nobody there.
func TestReturningMemberNamesTheMissingMembersOfAFailure(t *testing.T) {
	t.Parallel()
	for name, isRetired := range map[string]bool{"current": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := nodetest.NewNetwork(t, 11)
			var nodes []*nodetest.Node
			for index := range 7 {
				nodes = append(nodes, network.StartNode(t, index))
			}
			waitUntilActive(t, nodes...)
			nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 11, 5*time.Second), nodes...)
			if isRetired {
				nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 11, 6*time.Second), nodes...)
			}
			for _, node := range nodes {
				nodetest.WaitUntil(t, "the member holds the dealings", func() bool {
					epoch, err := node.GetEpoch(1)
					return err == nil && epoch.CountMembers().Dealt == len(nodes)
				})
			}
			require.NoError(t, nodes[3].Stop())
			nodes[0].WaitForState(t, 1, api.StateFailed)
			if isRetired {
				nodes[0].WaitForState(t, 2, api.StateFailed)
			}
			returned := network.StartNode(t, 3)
			nodetest.WaitUntil(t, "the list names the missing members", func() bool {
				summaries, err := returned.ListEpochs(2)
				require.NoError(t, err)
				first := summaries[len(summaries)-1]
				return first.State == api.StateFailed && (isRetired || strings.Contains(first.Reason, "missing: "))
			})
			missing, expected := returned.WaitForState(t, 1, api.StateFailed).Missing, nodes[0].WaitForState(t, 1, api.StateFailed).Missing
			if len(expected) != 4 || (missing != nil && !slices.Equal(missing, expected)) {
				t.Errorf("missing is %s, and %s on a member that ran throughout; expected the four that never started", missing, expected)
			}
		})
	}
}

func TestListEpochsFollowsALateCertificate(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 6)
	first, second, third := network.StartNode(t, 0), network.StartNode(t, 1), network.StartNode(t, 2)
	waitUntilActive(t, first, second, third)
	announcement := network.NewAnnouncement(1, 5, time.Second)
	nodetest.AnnounceEpoch(t, announcement, first, second, third)
	first.WaitForState(t, 1, api.StateFailed)
	require.NoError(t, errors.Join(first.Stop(), second.Stop(), third.Stop()))

	observer := network.StartNode(t, 5)
	waitForListedState := func(expected api.State) {
		nodetest.WaitUntil(t, "epoch 1 is listed as "+string(expected), func() bool {
			summaries, err := observer.Client.ListEpochs(t.Context(), 5)
			require.NoError(t, err)
			return len(summaries) == 1 && summaries[0].State == expected
		})
	}
	nodetest.AnnounceEpoch(t, announcement, observer)
	waitForListedState(api.StateTimedOut)
	network.StartNode(t, 0)
	waitForListedState(api.StateFailed)
}

func TestOlderInstanceStandsByAndTakesOver(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 2)
	older := network.Nodes[1]
	// A record's version is the time at which its process became active, so a lookup that ends later would outrank the takeover.
	waitUntilActive(t, older)
	changes, err := older.Subscribe(t.Context(), api.EventStandby)
	require.NoError(t, err)
	network.Configs[1].DataDirectory = t.TempDir()
	createTakeoverFile(t, network.Configs[1].DataDirectory)
	newer := network.StartNode(t, 1)

	nodetest.WaitUntil(t, "the older instance reports standby", func() bool { return len(changes) == 1 })
	expectKind(t, older.CheckReady(), api.ErrUnavailable)
	_, err = older.Client.PutAddresses(t.Context(), []string{older.ListenAddress()})
	expectKind(t, err, api.ErrConflict)
	require.NoError(t, errors.Join(newer.CheckReady(), newer.Stop()))

	nodetest.WaitUntil(t, "the older instance leaves standby", func() bool { return len(changes) == 2 })
	if entered, left := <-changes, <-changes; !*entered.Standby || *left.Standby || older.CheckReady() != nil {
		t.Errorf("standby events %t, %t and readiness %v", *entered.Standby, *left.Standby, older.CheckReady())
	}
}

// A member returns to three missed epochs just before a ceremony.
func TestRunningCeremonyPrecedesLateShares(t *testing.T) {
	t.Parallel()
	const memberCount, burn = 4, 300 * time.Millisecond
	network := nodetest.NewNetwork(t, memberCount)
	network.File.DealingWindow, network.Configs[0].Burn, network.Configs[0].Workers = time.Second, burn, 1
	for index := range memberCount {
		network.StartNode(t, index)
	}
	node := network.Nodes[0]
	var missed []*chain.Announcement
	for epoch := range uint64(3) {
		missed = append(missed, network.NewAnnouncement(1+epoch, memberCount, time.Minute))
		nodetest.AnnounceEpoch(t, missed[epoch], network.Nodes[1:]...)
	}
	for _, announcement := range missed {
		network.Nodes[1].WaitForState(t, announcement.Epoch, api.StateSucceeded)
	}
	countLateBurns := func() (count int) {
		for _, announcement := range missed {
			view, err := node.GetEpoch(announcement.Epoch)
			require.NoError(t, err)
			count += view.VerifiedCount
		}
		return count
	}
	for _, announcement := range missed {
		certificate, err := network.Nodes[1].GetCertificate(announcement.Epoch)
		nodetest.AnnounceEpoch(t, announcement, node)
		require.NoError(t, errors.Join(err, node.PutCertificate(t.Context(), certificate)))
	}
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(4, memberCount, time.Minute), network.Nodes...)
	// Each count is taken between two views in which the ceremony has started to verify and has dealings left.
	var lateCounts []int
	nodetest.WaitUntil(t, "epoch 4 has succeeded", func() bool {
		before, _ := node.GetEpoch(4)
		count := countLateBurns()
		after, _ := node.GetEpoch(4)
		if before.VerifiedCount > 0 && before.DealingCount >= before.Quorum() && after.VerifiedCount < after.DealingCount {
			lateCounts = append(lateCounts, count)
		}
		return after.State == api.StateSucceeded
	})
	if lateCounts = slices.Compact(lateCounts); len(lateCounts) == 0 || len(lateCounts) > 2 {
		t.Errorf("late shares had %v burns while the ceremony had dealings to verify, expected at most one more", lateCounts)
	}
}
