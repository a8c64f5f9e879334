package tuvara_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestInstanceInStandbySignsNothing(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	older := network.Nodes[3]
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	older.WaitForState(t, 1, api.StateSucceeded)
	changes, err := older.Subscribe(t.Context(), api.EventStandby)
	require.NoError(t, err)
	network.Configs[3].DataDirectory = t.TempDir()
	createTakeoverFile(t, network.Configs[3].DataDirectory)
	network.StartNode(t, 3)
	nodetest.WaitUntil(t, "the older instance reports standby", func() bool { return len(changes) == 1 })

	_, err = older.Client.Sign(t.Context(), 1, []byte("message"))
	expectKind(t, err, api.ErrConflict)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(2, 4, 2*time.Hour), append(network.Nodes, older)...)
	network.Nodes[3].WaitForState(t, 2, api.StateSucceeded)
	view, err := older.GetEpoch(2)
	require.NoError(t, err)
	if view.DealingHash != (chain.Hash{}) {
		t.Errorf("the instance in standby has signed the dealing %s", view.DealingHash)
	}

	// This is the state of both instances between a change of standby and its report.
	older.ReportStandby(false)
	network.Nodes[3].ReportStandby(true)
	for epoch, node := range map[uint64]*nodetest.Node{1: older, 2: network.Nodes[3]} {
		status, err := node.Client.GetStatus(t.Context())
		require.NoError(t, err)
		if _, err := node.Sign(epoch, []byte("message")); status.Standby != errors.Is(err, api.ErrConflict) {
			t.Errorf("standby is %t, and Sign has the error %v", status.Standby, err)
		}
	}
}
