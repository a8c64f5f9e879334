package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestServedRoundsSurviveACrashOfAllNodesAndACancellation(t *testing.T) {
	w, members := newLinkedWorld(12, 7)
	w.maxCommitTime = 3 * time.Second
	epoch := w.startChainPacedEpoch(members)
	w.finalizeBlocks(5)
	if !w.RunUntil(w.Now().Add(deliveryTimeout), func() bool { return w.produced[epoch.getKey(5)] }) {
		t.Fatal("no node serves round 5")
	}
	restart := applyToEach(w.nodes, (*node).crash, (*node).start)
	w.cancelEpoch(epoch)
	restart()
	require.NoError(t, w.run(deliveryTimeout))
	for _, n := range w.nodes {
		if !n.hasRound(epoch.getKey(5)) {
			t.Errorf("node %d lacks the served round 5", n.index)
		}
	}
}

func TestNodesWithStalledDisksServeRounds(t *testing.T) {
	w, members := newLinkedWorld(200, 31)
	w.startChainPacedEpoch(members)
	stalled := []*node{w.nodes[0], w.nodes[100], members[0]}
	for _, n := range stalled {
		n.stallCount++
	}
	w.requireBlockDelay(t, 1, time.Second, stalled, 2*time.Second)
	w.requireBlockDelay(t, 20, 200*time.Millisecond, stalled, 1500*time.Millisecond)
}

func TestFalseSyncStatementsServeNoRound(t *testing.T) {
	w, members := newLinkedWorld(20, 10)
	for _, n := range members[:3] {
		w.corruptNode(n, falseSyncs, 300*time.Millisecond)
	}
	w.startChainPacedEpoch(members)
	endStall := applyToEach(w.nodes, func(n *node) { n.stallCount++ }, func(n *node) { n.stallCount-- })
	require.NoError(t, w.runBlocks(10, time.Second))
	if len(w.produced) > 0 {
		t.Fatalf("%d rounds are served while no disk works", len(w.produced))
	}
	endStall()
	require.NoError(t, w.waitForAllRounds(2*time.Second))
}
