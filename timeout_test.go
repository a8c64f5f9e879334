//go:build e2e

package tuvara_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestFailedEpochNeedsAttentionButLeavesTheNodeReady(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	node, other := network.StartNode(t, 0), network.StartNode(t, 1)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, time.Second), node, other)
	node.WaitForState(t, 2, api.StateFailed)
	require.NoError(t, node.Client.CheckReady(t.Context()))
	if status := node.GetStatus(); status.OnTime || !strings.Contains(status.Summary, "epoch 2 failed") {
		t.Errorf("on_time %t, summary %q", status.OnTime, status.Summary)
	}
}

func TestListEpochsFollowsALateCertificate(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 5)
	first, second := network.StartNode(t, 0), network.StartNode(t, 1)
	announcement := network.NewAnnouncement(1, 4, time.Second)
	nodetest.AnnounceEpoch(t, announcement, first, second)
	first.WaitForState(t, 1, api.StateFailed)
	require.NoError(t, errors.Join(first.Stop(), second.Stop()))

	observer := network.StartNode(t, 4)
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
	changes, err := older.Subscribe(t.Context(), api.EventStandby)
	require.NoError(t, err)
	network.Configs[1].DataDirectory = t.TempDir()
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
