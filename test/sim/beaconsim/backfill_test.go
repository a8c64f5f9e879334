package beaconsim

import (
	"fmt"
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

// Three nodes miss the last rounds before a chain-paced successor, and return in one partition.
func TestNodesThatMissedTheLastRoundsDoNotDenyThem(t *testing.T) {
	w, members := newCommitteeWorld()
	first, returning := w.startEpoch(members, time.Second), w.nodes[:3]
	restart := applyToEach(returning, (*node).crash, (*node).start)
	w.startChainPacedEpoch(w.nodes[1:5])
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	w.partition(returning)
	restart()
	require.NoError(t, w.run(time.Minute))
	status, err := returning[0].process.service.GetEpochStatus(first.Number)
	require.NoError(t, err)
	var violation error
	if lastRound := members[0].highestRounds[first.Number]; max(status.LastRound, status.UnconfirmedRound, status.MaxLostRound) < lastRound {
		violation = fmt.Errorf("status %+v excludes the existing round %d", status, lastRound)
	}
	require.KnownBug(t, "rounds-8", violation)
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
	var violation error
	if actual := returning.highestRounds[epoch.Number]; actual != expected {
		violation = fmt.Errorf("the highest round is %d, expected %d", actual, expected)
	}
	require.KnownBug(t, "rounds-7", violation)
}
