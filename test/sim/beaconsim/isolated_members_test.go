package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// t members are cut off from all nodes and from each other during a handover, and their chain nodes stay behind.
func TestIsolatedMembersExtendNoEpochAfterTheHeal(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first, isolated := w.startEpoch(members, time.Second), members[:2]
	for _, n := range isolated {
		for _, peer := range members[2:] {
			w.addLink(n, peer, false)
		}
	}
	require.NoError(t, w.run(10*time.Second))
	stopChainNodes(isolated)
	w.partition(isolated)
	var others []int
	for _, n := range w.nodes {
		if n.side == 0 {
			others = append(others, n.index)
		}
	}
	isolated[1].side = 2
	w.network.Partition(others, []int{isolated[0].index}, []int{isolated[1].index})
	second := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	w.partition(isolated)
	require.NoError(t, w.run(time.Second))
	w.partition(nil)
	require.NoError(t, w.run(time.Minute))
	highest := max(w.nodes[0].highestRounds[first.Number], isolated[0].highestRounds[first.Number])
	if lastRound := first.countDueRounds(second.Start.Add(-time.Nanosecond)); highest != lastRound {
		t.Fatalf("the highest round is %d, expected the last one, %d", highest, lastRound)
	}
}
