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
			w.requireEndAtMissedClockPacedEpoch(t, w.startEpoch(members, time.Second), members[:test.returningCount])
		})
	}
}

// requireEndAtMissedClockPacedEpoch is requireEndAtMissedChainPacedEpoch for a clock-paced inserted epoch.
func (w *world) requireEndAtMissedClockPacedEpoch(t *testing.T, first *chainEpoch, returning []*node) (inserted, successor *chainEpoch) {
	t.Helper()
	successor = w.announceEpoch(2, w.nodes[:4], w.Now().Add(2*time.Minute), time.Second)
	w.certifyEpoch(successor, chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(returning, (*node).crash, nil)
	inserted = w.announceEpoch(3, w.nodes[:4], w.Now().Add(30*time.Second), time.Second)
	w.certifyEpoch(inserted, chain.OutcomeSuccess)
	require.NoError(t, w.run(3*time.Minute))
	for _, n := range returning {
		n.skippedEpoch = inserted
		n.start()
	}
	require.NoError(t, w.run(2*time.Minute))
	w.requireLastRound(t, first, first.countDueRounds(inserted.Start.Add(-time.Nanosecond)))
	return inserted, successor
}

// More than f members have skipped the cancelled epoch, so they state its start as the end without naming it.
func TestMembersThatSkippedCancelledEpochSpreadNoOldEnd(t *testing.T) {
	for _, test := range []struct{ nodeCount, memberCount, returningCount int }{{8, 4, 2}, {8, 4, 3}, {16, 10, 6}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			w, members := newLinkedWorld(test.nodeCount, test.memberCount)
			first, returning := w.startEpoch(members, time.Second), members[:test.returningCount]
			for _, n := range returning {
				for _, peer := range filterNodes(w.nodes, func(peer *node) bool { return peer != n }) {
					w.addLink(n, peer, false)
				}
			}
			skipped, successor := w.requireEndAtMissedClockPacedEpoch(t, first, returning)
			w.cancelEpoch(skipped)
			require.NoError(t, w.run(time.Minute))
			w.requireLastRound(t, first, first.countDueRounds(successor.Start.Add(-time.Nanosecond)))
		})
	}
}

func TestEndHoldsIfInsertedSuccessorIsChainPaced(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	w.requireEndAtMissedChainPacedEpoch(t, w.startEpoch(members, time.Second), members[:2])
}

// requireEndAtMissedChainPacedEpoch announces a clock-paced successor of first, and runs a chain-paced epoch before it while
// returning are down. It checks that first gets no further round after their return.
func (w *world) requireEndAtMissedChainPacedEpoch(t *testing.T, first *chainEpoch, returning []*node) (inserted, successor *chainEpoch) {
	t.Helper()
	successor = w.announceEpoch(uint64(len(w.epochs)+1), w.nodes[:4], w.Now().Add(2*time.Minute), time.Second)
	w.certifyEpoch(successor, chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(returning, (*node).crash, nil)
	inserted = w.announceEpoch(successor.Number+1, w.nodes[:4], w.Now().Add(30*time.Second), chainPaced)
	w.adopted = inserted
	w.certifyEpoch(inserted, chain.OutcomeSuccess)
	require.NoError(t, w.run(30*time.Second))
	require.NoError(t, w.runBlocks(3, time.Second))
	w.adopted = nil
	require.NoError(t, w.run(3*time.Minute))
	lastRound := w.nodes[0].highestRounds[first.Number]
	for _, n := range returning {
		n.skippedEpoch = inserted
		n.start()
	}
	require.NoError(t, w.run(2*time.Minute))
	w.requireLastRound(t, first, lastRound)
	return inserted, successor
}

// staggerCancellation sends the cancellation to one node per second.
func (w *world) staggerCancellation(t *testing.T, cancelled *chainEpoch) {
	t.Helper()
	stopChainNodes(w.nodes)
	w.cancelEpoch(cancelled)
	for _, n := range w.nodes {
		n.isChainDown = false
		n.scheduleReplay()
		require.NoError(t, w.run(time.Second))
	}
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
	w.staggerCancellation(t, cancelled)
	require.NoError(t, w.run(time.Minute))
	w.requireLastRound(t, first, first.countDueRounds(third.Start.Add(-time.Nanosecond)))
}

// The returning members hold a cancelled chain-paced epoch, and have missed its retry. The chain later cancels the retry too.
func TestEndHoldsIfRetryOfCancelledChainPacedEpochIsMissed(t *testing.T) {
	for name, test := range map[string]struct{ nodeCount, memberCount, returningCount int }{
		"2 of 4 members":                {8, 4, 2},
		"4 of 10 members":               {30, 10, 4},
		"only non-members know the end": {60, 10, 10},
	} {
		t.Run(name, func(t *testing.T) {
			w, members := newLinkedWorld(test.nodeCount, test.memberCount)
			first := w.startEpoch(members, time.Second)
			cancelled := w.startChainPacedEpoch(w.nodes[:4])
			require.NoError(t, w.runBlocks(3, time.Second))
			w.adopted = nil
			w.cancelEpoch(cancelled)
			retry, successor := w.requireEndAtMissedChainPacedEpoch(t, first, members[:test.returningCount])
			w.staggerCancellation(t, retry)
			require.NoError(t, w.run(repairTimeout))
			w.requireLastRound(t, first, first.countDueRounds(successor.Start.Add(-time.Nanosecond)))
		})
	}
}

// All members have skipped the cancelled epoch, and have no connection to f+1 members of the active one.
func TestCommitteeThatSkippedAnEpochFollowsItsCancellation(t *testing.T) {
	w, members := newLinkedWorld(60, 10)
	first := w.startEpoch(members, time.Second)
	skipped, successor := w.requireEndAtMissedChainPacedEpoch(t, first, members)
	w.cancelEpoch(skipped)
	require.NoError(t, w.run(repairTimeout))
	w.requireLastRound(t, first, first.countDueRounds(successor.Start.Add(-time.Nanosecond)))
}
