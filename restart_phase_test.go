//go:build e2e

package tuvara_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// The member holds f+1 dealings, so its stored ceremony is already in that phase when the process loads it.
func TestRestartedMemberReportsCatchingUp(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	member, other := network.StartNode(t, 0), network.StartNode(t, 1)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), member, other)
	nodetest.WaitUntil(t, "the member holds both dealings", func() bool {
		view, err := member.GetEpoch(1)
		return err == nil && view.CountMembers().Dealt == 2
	})
	require.NoError(t, errors.Join(member.Stop(), other.Stop()))

	restarted, err := tuvara.Open(network.Configs[0])
	require.NoError(t, err)
	events, err := restarted.Subscribe(t.Context(), api.EventEpoch)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- restarted.Run(t.Context()) }()
	defer func() { require.NoError(t, errors.Join(restarted.Close(), <-result)) }()

	nodetest.WaitUntil(t, "the node has sent an event", func() bool { return len(events) > 0 })
	view, err := restarted.GetEpoch(1)
	require.NoError(t, err)
	if event := <-events; event.Epoch.Phase != api.PhaseCatchingUp || len(view.Timeline) != 1 || view.Timeline[0].Phase != api.PhaseCatchingUp {
		t.Errorf("the event has phase %s and the timeline is %v, expected catching_up in both", event.Epoch.Phase, view.Timeline)
	}
}
