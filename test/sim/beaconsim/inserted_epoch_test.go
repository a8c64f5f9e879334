package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// The returning nodes have stored a later epoch on time, and have missed one that starts before it.
func TestEndHoldsIfSuccessorIsAnnouncedAfterLaterEpoch(t *testing.T) {
	for _, test := range []struct{ nodeCount, memberCount, returningCount int }{{8, 4, 2}, {30, 10, 4}, {60, 10, 4}, {60, 10, 7}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			w, members := newLinkedWorld(test.nodeCount, test.memberCount)
			returning := members[:test.returningCount]
			first := w.startEpoch(members, time.Second)
			w.certifyEpoch(w.announceEpoch(2, w.nodes[:4], w.Now().Add(2*time.Minute), time.Second), chain.OutcomeSuccess)
			require.NoError(t, w.run(10*time.Second))
			applyToEach(returning, (*node).crash, nil)
			inserted := w.announceEpoch(3, w.nodes[:4], w.Now().Add(30*time.Second), time.Second)
			w.certifyEpoch(inserted, chain.OutcomeSuccess)
			require.NoError(t, w.run(3*time.Minute))
			for _, n := range returning {
				n.skippedEpoch = inserted
				n.start()
			}
			require.NoError(t, w.run(2*time.Minute))
			w.requireLastRound(t, first, first.countDueRounds(inserted.Start.Add(-time.Nanosecond)))
		})
	}
}

func TestEndHoldsIfInsertedSuccessorIsChainPaced(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	returning := members[:2]
	first := w.startEpoch(members, time.Second)
	w.certifyEpoch(w.announceEpoch(2, w.nodes[:4], w.Now().Add(2*time.Minute), time.Second), chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(returning, (*node).crash, nil)
	inserted := w.announceEpoch(3, w.nodes[:4], w.Now().Add(30*time.Second), chainPaced)
	w.adopted = inserted
	w.certifyEpoch(inserted, chain.OutcomeSuccess)
	require.NoError(t, w.run(30*time.Second))
	require.NoError(t, w.runBlocks(3, time.Second))
	w.adopted = nil
	require.NoError(t, w.run(3*time.Minute))
	lastRound := members[3].highestRounds[first.Number]
	for _, n := range returning {
		n.skippedEpoch = inserted
		n.start()
	}
	require.NoError(t, w.run(2*time.Minute))
	w.requireLastRound(t, first, lastRound)
}

// Nodes that still lack the cancellation state a lower bound, which the others must not take for a missed epoch.
func TestStaggeredCancellationOfChainPacedEpochMovesTheEnd(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first := w.startEpoch(members, time.Second)
	cancelled := w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(20, time.Second))
	w.adopted = nil
	third := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(10*time.Second))
	stopChainNodes(w.nodes)
	w.cancelEpoch(cancelled)
	for _, n := range w.nodes {
		n.isChainDown = false
		n.scheduleReplay()
		require.NoError(t, w.run(time.Second))
	}
	require.NoError(t, w.run(time.Minute))
	w.requireLastRound(t, first, first.countDueRounds(third.Start.Add(-time.Nanosecond)))
}
