package epochs

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestStandbyStopsCeremonyUntilItEnds(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		node.SetStandby(true)
		network.runEpoch(1, network.nodes)
		if status := requireValue(node.GetView(1)).Status; status.Phase != api.PhaseStandby || status.DealingHash != (chain.Hash{}) {
			t.Errorf("the phase is %s with dealing %s, expected standby without a dealing", status.Phase, status.DealingHash)
		}
		node.SetStandby(false)
		advanceClock(time.Minute)
		expectState(t, node, 1, api.StateSucceeded)
	})
}

func TestStandbyWithholdsSigningKey(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		node.SetStandby(true)
		_, err := node.GetSigningKey(1)
		expectKind(t, err, api.ErrConflict)
		node.SetStandby(false)
		_, err = node.GetSigningKey(1)
		require.NoError(t, err)
	})
}
