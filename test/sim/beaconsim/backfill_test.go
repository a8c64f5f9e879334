package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// Fewer than t members remain after a fraction of the released rounds has been signed.
func TestPermanentGapsBlockNoHeldRound(t *testing.T) {
	const releasedCount = 2000
	w, members := newLinkedWorld(8, 4)
	epoch, returning := w.startChainPacedEpoch(members), w.nodes[0]
	returning.crash()
	w.finalizeBlocks(releasedCount)
	if !w.RunUntil(w.Now().Add(time.Minute), func() bool { return len(w.produced) >= releasedCount/10 }) {
		t.Fatalf("%d rounds exist, expected %d", len(w.produced), releasedCount/10)
	}
	applyToEach(members[1:], (*node).crash, nil)
	returning.start()
	require.NoError(t, w.run(time.Minute))
	nodes := w.listHonestRunningNodes()
	for round := uint64(1); round <= releasedCount; round++ {
		if count := countNodes(nodes, func(n *node) bool { return n.hasRound(epoch.getKey(round)) }); count > 0 && count < len(nodes) {
			t.Fatalf("%d of %d nodes hold round %d", count, len(nodes), round)
		}
	}
}

// Three nodes miss the last rounds before a chain-paced successor, and are then in one partition, in which that successor runs.
func TestNodesThatMissedTheLastRoundsObtainThemAfterTheHeal(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		w, members := newCommitteeWorld()
		first, returning := w.startEpoch(members, time.Second), w.nodes[:3]
		restart := func() {}
		if isRestarted {
			restart = applyToEach(returning, (*node).crash, (*node).start)
		} else {
			w.partition(returning)
		}
		w.startChainPacedEpoch(w.nodes[1:5])
		require.NoError(t, w.runBlocks(1, deliveryTimeout))
		w.partition(returning)
		restart()
		require.NoError(t, w.runBlocks(6, deliveryTimeout))
		lastRound := members[0].highestRounds[first.Number]
		if highest := returning[0].highestRounds[first.Number]; highest >= lastRound {
			t.Fatalf("the partition holds round %d, expected less than %d", highest, lastRound)
		}

		w.partition(nil)
		require.NoError(t, w.run(deliveryTimeout))
		w.requireLastRound(t, first, lastRound)
	}
}

// One of 60 nodes learns of the chain-paced successor late, and then all restart.
func TestAllNodesConvergeOnAnUnscheduledEnd(t *testing.T) {
	w, members := newLinkedWorld(60, 10)
	first, late := w.startEpoch(members, time.Second), w.nodes[20]
	late.isChainDown = true
	w.startChainPacedEpoch(w.nodes[:10])
	require.NoError(t, w.runBlocks(4, deliveryTimeout))
	lastRound := members[0].highestRounds[first.Number]
	late.isChainDown = false
	late.scheduleReplay()
	require.NoError(t, w.runBlocks(2, deliveryTimeout))
	w.requireLastRound(t, first, lastRound)

	for _, n := range w.nodes {
		n.crash()
		n.start()
		require.NoError(t, w.run(reconcileInterval))
	}
	require.NoError(t, w.runBlocks(2, deliveryTimeout))
	w.requireLastRound(t, first, lastRound)
}

// The active epoch has rounds only from a short time between two long halts.
func TestStalledBackfillFindsRoundsAboveItsHighest(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	epoch, returning := w.startEpoch(members, time.Second), w.nodes[0]
	require.NoError(t, w.run(5*time.Second))
	returning.crash()
	restart := applyToEach(members[1:], (*node).crash, (*node).start)
	require.NoError(t, w.run(10*time.Minute))
	restart()
	require.NoError(t, w.run(6*time.Second))
	applyToEach(members[1:], (*node).crash, nil)
	require.NoError(t, w.run(time.Hour))
	expected := w.nodes[1].highestRounds[epoch.Number]
	if expected <= returning.highestRounds[epoch.Number] {
		t.Fatal("no round was signed between the halts")
	}
	returning.start()
	require.NoError(t, w.run(deliveryTimeout))
	if actual := returning.highestRounds[epoch.Number]; actual != expected {
		t.Fatalf("the highest round is %d, expected %d", actual, expected)
	}
	require.NoError(t, w.run(time.Minute))
	for key := range w.nodes[1].served {
		if !returning.hasRound(key) {
			t.Errorf("the returning node lacks round %d", key.Round)
		}
	}
}

// All members' clocks are ahead for a while. The epoch then ends before the rounds that they have signed become due.
func TestRoundsThatWereSignedEarlySpreadWhenTheyAreDue(t *testing.T) {
	const lead = 30 * time.Minute
	w, members := newLinkedWorld(12, 4)
	first := w.startEpoch(members, 10*time.Second)
	correctClocks := applyToEach(members, func(n *node) { n.stepClock(lead) }, func(n *node) { n.stepClock(-lead) })
	require.NoError(t, w.run(30*time.Second))
	correctClocks()
	key := first.getKey(members[0].highestRounds[first.Number])
	w.startEpoch(w.nodes[:4], time.Hour)
	if remaining := first.getDueTime(key.Round).Sub(w.Now()); remaining < lead/2 {
		t.Fatalf("the highest round, %d, is due in %s, expected about %s", key.Round, remaining, lead)
	}
	require.NoError(t, w.run(first.getDueTime(key.Round).Add(2*deliveryTimeout).Sub(w.Now())))
	w.checkSpread(key, 2*deliveryTimeout, w.nodes, nil)
	require.NoError(t, w.err)
}
