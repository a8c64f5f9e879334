package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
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

// checkRoundIsExcluded returns an error if one of nodes would not reply 404 for the round of key.
func checkRoundIsExcluded(t *testing.T, nodes []*node, key beacon.Key) error {
	t.Helper()
	if count := countNodes(nodes, func(n *node) bool { return n.checkRoundMayExist(t, key) == nil }); count > 0 {
		return fmt.Errorf("%d of %d nodes do not exclude round %d", count, len(nodes), key.Round)
	}
	return nil
}

// Few of the 60 nodes have links to all members but f. One learns of the chain-paced successor late, and then all restart.
func TestHealthyNetworkExcludesRoundsAfterAnUnscheduledEnd(t *testing.T) {
	w, members := newLinkedWorld(60, 10)
	first, late := w.startEpoch(members, time.Second), w.nodes[20]
	late.isChainDown = true
	w.startChainPacedEpoch(w.nodes[:10])
	require.NoError(t, w.runBlocks(4, deliveryTimeout))
	afterEnd := first.getKey(members[0].highestRounds[first.Number] + 1)
	late.isChainDown = false
	late.scheduleReplay()
	require.NoError(t, w.runBlocks(2, deliveryTimeout))
	require.NoError(t, checkRoundIsExcluded(t, w.nodes, afterEnd))

	for _, n := range w.nodes {
		n.crash()
		n.start()
		require.NoError(t, w.run(reconcileInterval))
	}
	require.NoError(t, w.runBlocks(2, deliveryTimeout))
	require.NoError(t, checkRoundIsExcluded(t, w.nodes, afterEnd))
}

func TestNodeThatSkippedClockPacedSuccessorExcludesLaterRounds(t *testing.T) {
	w, members := newLinkedWorld(30, 10)
	first, returning := w.startEpoch(members, time.Second), w.nodes[15]
	returning.isChainDown = true
	skipped := w.startEpoch(w.nodes[:10], time.Second)
	w.startChainPacedEpoch(w.nodes[:10])
	require.NoError(t, w.runBlocks(4, deliveryTimeout))
	returning.skippedEpoch = skipped
	returning.isChainDown = false
	returning.scheduleReplay()
	require.NoError(t, w.runBlocks(4, deliveryTimeout))
	require.NoError(t, checkRoundIsExcluded(t, []*node{returning}, first.getKey(members[0].highestRounds[first.Number]+1)))
}

// The node has dialed three peers, and has a link to one member.
func TestNodeWithFewDialedPeersExcludesRoundsAfterAnUnscheduledEnd(t *testing.T) {
	w, members := newCommitteeWorld()
	first := w.startEpoch(members, time.Second)
	w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	applyToEach(w.nodes[:2], (*node).crash, (*node).start)()
	require.NoError(t, w.runBlocks(6, deliveryTimeout))
	afterEnd := first.getKey(members[0].highestRounds[first.Number] + 1)
	require.NoError(t, checkRoundIsExcluded(t, w.nodes[:1], afterEnd))
	require.KnownBug(t, "rounds-9", checkRoundIsExcluded(t, w.nodes[1:2], afterEnd))
}

// A node and its four dialed peers miss the last rounds before a chain-paced successor. Later that successor runs among them.
func TestFiveNodesThatMissedTheLastRoundsDoNotDenyThem(t *testing.T) {
	w, members := newCommitteeWorld()
	first, isolated := w.startEpoch(members, time.Second), w.nodes[:5]
	w.partition(isolated)
	w.startChainPacedEpoch(isolated[1:])
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	missed := first.getKey(isolated[0].highestRounds[first.Number] + 1)
	if !members[1].hasRound(missed) {
		t.Fatalf("the members have not signed round %d", missed.Round)
	}
	require.KnownBug(t, "rounds-8", isolated[0].checkRoundMayExist(t, missed))

	// The dialed peers do not count while the rounds of the active epoch are missing.
	w.adopted = nil
	w.startEpoch(members, time.Second)
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, isolated[0].checkRoundMayExist(t, missed))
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
