package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func TestRoundsCrossNodesThatHavePrunedTheEpoch(t *testing.T) {
	require.NoError(t, checkDistantHolder(t, 28))
	require.KnownBug(t, "retention-7", checkDistantHolder(t, 1))
}

// checkDistantHolder returns an error unless a returning node gets a round of the first of three epochs. Only the members, which
// have memberRetainCount, connect it to another node that retains that epoch.
func checkDistantHolder(t *testing.T, memberRetainCount int) error {
	t.Helper()
	w := newWorld(1, sim.Counters{}, 6)
	members, holder, returning := w.nodes[:4], w.nodes[4], w.nodes[5]
	w.retainCount, holder.extraRetainCount, returning.extraRetainCount = memberRetainCount, 27, 27
	for _, n := range members {
		w.addLink(holder, n, true)
		w.addLink(returning, n, true)
	}
	returning.crash()
	for range 3 {
		w.startEpoch(members, time.Second)
		require.NoError(t, w.run(30*time.Second))
	}
	returning.start()
	require.NoError(t, w.run(repairTimeout))
	key := w.epochs[0].getKey(3)
	status, err := returning.process.service.GetEpochStatus(key.Epoch)
	require.NoError(t, err)
	if !holder.hasRound(key) {
		t.Fatalf("node %d lacks round %v, expected it to be a holder", holder.index, key)
	}
	if !returning.hasRound(key) {
		return fmt.Errorf("node %d lacks round %v, and %d rounds in all", returning.index, key, status.MissingCount)
	}
	return nil
}
