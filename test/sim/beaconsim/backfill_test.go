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
func TestNodesThatMissedTheLastRoundsDoNotDenyThem(t *testing.T) {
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
		if err := returning[0].checkRoundMayExist(t, first.getKey(lastRound)); err != nil {
			t.Errorf("isRestarted %t: %v", isRestarted, err)
		}

		for _, member := range members[1:3] {
			w.addLink(member, returning[0], false)
		}
		w.partition(nil)
		require.NoError(t, w.run(deliveryTimeout))
		if !returning[0].hasRound(first.getKey(lastRound)) || returning[0].checkRoundMayExist(t, first.getKey(lastRound+1)) == nil {
			t.Errorf("isRestarted %t: the node lacks round %d after the heal, or does not exclude the next", isRestarted, lastRound)
		}
	}
}

// A node lacks a chain-paced epoch, during which the members state their highest rounds. After its cancellation they sign more.
func TestStatementsBeforeAResumptionExcludeNoRound(t *testing.T) {
	w, members := newCommitteeWorld()
	behind := w.nodes[0]
	for _, member := range members[1:] {
		w.addLink(member, behind, false)
	}
	first := w.startEpoch(members, time.Second)
	behind.isChainDown = true
	second := w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	w.partition(members)
	w.adopted = nil
	w.cancelEpoch(second)
	behind.isChainDown = false
	w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	missed := first.getKey(behind.highestRounds[first.Number] + 1)
	if !members[0].hasRound(missed) {
		t.Fatalf("the members have not signed round %d", missed.Round)
	}
	require.NoError(t, behind.checkRoundMayExist(t, missed))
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
