package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// t members are cut off from all nodes and from each other during a handover, and their chain nodes stay behind.
// After a late cut they sign rounds after the end, until their connections time out.
func TestIsolatedMembersExtendNoEpochAfterTheHeal(t *testing.T) {
	for _, leadTime := range []time.Duration{2 * time.Second, 8 * time.Second} {
		for _, duration := range []time.Duration{25 * time.Second, 40 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(leadTime, duration), func(t *testing.T) { checkIsolatedMembers(t, leadTime, duration) })
		}
	}
}

// checkIsolatedMembers cuts the members off from leadTime before the handover until duration after it.
func checkIsolatedMembers(t *testing.T, leadTime, duration time.Duration) {
	w, members := newLinkedWorld(8, 4)
	first, isolated := w.startEpoch(members, time.Second), members[:2]
	for _, n := range isolated {
		for _, peer := range members[2:] {
			w.addLink(n, peer, false)
		}
	}
	w.addLink(isolated[0], isolated[1], false)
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
	second := w.announceEpoch(2, w.nodes[:4], w.Now().Add(leadTime), time.Second)
	w.certifyEpoch(second, chain.OutcomeSuccess)
	require.NoError(t, w.run(leadTime+duration))
	w.partition(isolated)
	require.NoError(t, w.run(time.Second))
	w.partition(nil)
	require.NoError(t, w.run(time.Minute))
	highest := max(w.nodes[0].highestRounds[first.Number], isolated[0].highestRounds[first.Number])
	if lastRound := first.countDueRounds(second.Start.Add(-time.Nanosecond)); highest != lastRound {
		t.Fatalf("the highest round is %d, expected the last one, %d", highest, lastRound)
	}
}
