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

func (w *world) stallDisks(nodes []*node) (endStall func()) {
	return applyToEach(nodes, func(n *node) { n.stallCount++ }, func(n *node) {
		n.stallCount--
		n.stallEndedAt = w.Now()
	})
}

// requireNoServedRound checks that nodes have served no round, and that they serve all once endStall has run.
func (w *world) requireNoServedRound(t *testing.T, nodes []*node, endStall func()) {
	t.Helper()
	for _, n := range nodes {
		if len(n.served) > 0 {
			t.Fatalf("node %d has served %d rounds with a stalled disk", n.index, len(n.served))
		}
	}
	endStall()
	require.NoError(t, w.waitForAllRounds(2*time.Second))
}

// The stalled nodes include the root of the push tree.
func TestNodesWithStalledDisksForwardRoundsAndServeNone(t *testing.T) {
	w, members := newLinkedWorld(200, 31)
	w.startChainPacedEpoch(members)
	stalled := []*node{w.nodes[0], w.nodes[100], members[0]}
	endStall := w.stallDisks(stalled)
	others := filterNodes(w.nodes, func(n *node) bool { return n.stallCount == 0 })
	w.requireBlockDelay(t, 20, 200*time.Millisecond, others, 1500*time.Millisecond)
	w.requireNoServedRound(t, stalled, endStall)
}

// Exactly t members run, and no disk of theirs works.
func TestMembersWithStalledDisksSignRounds(t *testing.T) {
	for _, period := range []time.Duration{chainPaced, time.Second} {
		w, members := newLinkedWorld(8, 4)
		endStall := w.stallDisks(members[:2])
		applyToEach(members[2:], (*node).crash, nil)
		if epoch := w.startEpoch(members, period); period == chainPaced {
			w.adopted = epoch
			w.requireBlockDelay(t, 3, time.Second, w.nodes[:4], deliveryTimeout)
		} else {
			w.requireDelay(t, epoch, 3, w.nodes[:4], deliveryTimeout)
		}
		w.requireNoServedRound(t, members[:2], endStall)
	}
}

func TestServedRoundIsServedAgainAfterACrashWithAStalledDisk(t *testing.T) {
	for _, period := range []time.Duration{chainPaced, time.Second} {
		w, members := newLinkedWorld(30, 7)
		epoch, stalled := w.startEpoch(members, period), []*node{w.nodes[0], members[0]}
		runRounds := func() {
			if period == chainPaced {
				w.adopted = epoch
				w.finalizeBlocks(3)
			}
			require.NoError(t, w.run(leadTime))
		}
		runRounds()
		endStall := w.stallDisks(stalled)
		runRounds()
		w.cancelEpoch(epoch)
		require.NoError(t, w.run(2*time.Second))
		w.partition(stalled)
		applyToEach(stalled, (*node).crash, (*node).start)()
		endStall()
		require.NoError(t, w.run(time.Minute))
		for _, n := range stalled {
			for key := range n.served {
				if !n.hasRound(key) {
					t.Fatalf("node %d has served round %d, and lacks it after its crash", n.index, key.Round)
				}
			}
			if lost := epoch.getKey(n.highestRounds[epoch.Number]); len(n.served) == 0 || n.hasRound(lost) {
				t.Fatalf("node %d has served %d rounds, and the crash has not lost round %d", n.index, len(n.served), lost.Round)
			}
		}
		w.partition(nil)
		require.NoError(t, w.waitForAllRounds(deliveryTimeout))
	}
}
