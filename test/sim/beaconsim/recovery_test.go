package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Exactly t members run, and form a path. Two get their releases late. They are still producing one burst when another
// makes a round older than the newest 64.
func TestRoundKeepsItsProxiesDuringABurst(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 40, Count: 8}, runBurstOnPath)
	require.NoError(t, counters.RequireCoverage(10, "block delivery checked"))
}

func runBurstOnPath(seed uint64, counters sim.Counters) error {
	const blockInterval = 1186 * time.Millisecond
	w := newWorld(seed, counters, 20)
	for _, link := range [][2]int{{1, 2}, {6, 10}, {12, 2}, {2, 1}, {10, 1}, {12, 6}, {16, 12}} {
		w.addLink(w.nodes[link[0]], w.nodes[link[1]], false)
	}
	for _, child := range []int{9, 10, 12} {
		w.addLink(w.nodes[child], w.nodes[1], true)
	}
	var members []*node
	for _, index := range []int{19, 9, 12, 2, 18, 14, 4, 15, 13, 0} {
		members = append(members, w.nodes[index])
	}
	w.blockConnections(members, func(lower, higher int) bool { return higher != lower+1 })
	applyToEach(members[4:], (*node).crash, nil)
	epoch := w.startChainPacedEpoch(members)
	w.finalizeBlocks(197)
	_ = w.run(w.DrawDuration(0, 16*time.Second))
	members[2].chainLag = 873 * time.Millisecond
	members[3].chainLag = 1190 * time.Millisecond
	for range 5 {
		w.finalizeBlocks(1)
		w.watchBlock(epoch)
		_ = w.run(w.DrawDuration(0, blockInterval))
	}
	w.finalizeBlocks([]int{1000, 102}[seed%2])
	_ = w.runBlocks(4, blockInterval)
	return w.run(comparisonTimeout)
}

func TestLastRoundOfAnEndedEpochFollowsAHeal(t *testing.T) {
	for _, outage := range []time.Duration{100 * time.Second, 165 * time.Second, 290 * time.Second} {
		w, members := newLinkedWorld(14, 7)
		first := w.startChainPacedEpoch(members)
		require.NoError(t, w.runBlocks(5, time.Second))
		w.blockConnections(members, func(_, _ int) bool { return true })
		w.partition(members)
		blockedLinks := w.blockLinksBetween(members)
		require.NoError(t, w.run(time.Second))
		applyToEach(members, func(n *node) { n.releaseRound(first, 6) }, nil)
		w.startChainPacedEpoch(w.nodes[:7])
		require.NoError(t, w.runBlocks(1, time.Second))
		// The members learn of the handover one at a time, so no two of them ever have a path between them. The non-members
		// restart, because they would otherwise proxy the partial signatures of the previous ones.
		for index := range members {
			w.partition(filterNodes(members, func(n *node) bool { return n != members[index] }))
			applyToEach(w.nodes[:7], (*node).crash, (*node).start)()
			require.NoError(t, w.run(3*time.Second))
		}
		w.partition(members)
		require.NoError(t, w.run(outage))
		if w.produced[first.getKey(6)] || blockedLinks == 0 {
			t.Fatal("the fault has withheld no round")
		}
		w.blockConnections(members, func(_, _ int) bool { return false })
		require.NoError(t, w.run(deliveryTimeout))
		w.checkSpread(first.getKey(6), deliveryTimeout, members, nil)
		require.NoError(t, w.err)
	}
}

// No two members have a path between them from before the epoch's end. The heal opens no gossip link.
func TestUnsignedRoundsOfAnEndedEpochFollowAHeal(t *testing.T) {
	for _, outage := range []time.Duration{100 * time.Second, 290 * time.Second, 400 * time.Second} {
		w, members := newLinkedWorld(14, 7)
		first := w.startEpoch(members, time.Second)
		require.NoError(t, w.run(5*time.Second))
		applyToEach(members[4:], (*node).crash, nil)
		w.blockLinksBetween(members)
		w.blockConnections(members, func(_, _ int) bool { return true })
		w.partition(members)
		require.NoError(t, w.run(20*time.Second))
		second := w.startEpoch(w.nodes[:7], time.Second)
		require.NoError(t, w.run(outage))
		lastRound := first.countDueRounds(second.Start.Add(-time.Nanosecond))
		if w.produced[first.getKey(lastRound)] {
			t.Fatal("the fault has withheld no round")
		}
		w.blockConnections(members, func(_, _ int) bool { return false })
		require.NoError(t, w.run(deliveryTimeout))
		for round := uint64(1); round <= lastRound; round++ {
			w.checkSpread(first.getKey(round), deliveryTimeout, members[:4], nil)
		}
		require.NoError(t, w.err)
	}
}

func TestShortLivedConnectionsEndWithTheLastMissingRound(t *testing.T) {
	w, members := newLinkedWorld(14, 7)
	first := w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(1, time.Second))
	w.startChainPacedEpoch(w.nodes[:7])
	require.NoError(t, w.runBlocks(1, 3*time.Second))
	w.adopted = first
	w.finalizeBlocks(1)
	w.adopted = nil
	require.NoError(t, w.waitForAllRounds(deliveryTimeout))
	require.NoError(t, w.run(deliveryTimeout))
	w.checkMeshConnections()
	require.NoError(t, w.err)
	require.NoError(t, w.counters.RequireCoverage(6, "short-lived connection"))
}

func TestShortLivedConnectionsEndWithTheirEpoch(t *testing.T) {
	w, members := newLinkedWorld(14, 7)
	w.retainCount = 1
	first := w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(1, time.Second))
	w.startChainPacedEpoch(w.nodes[:7])
	require.NoError(t, w.runBlocks(1, time.Second))
	// This member dials the others for a round that they do not sign, until the third epoch prunes the first.
	members[0].releaseRound(first, 2)
	w.startChainPacedEpoch(w.nodes[:7])
	require.NoError(t, w.runBlocks(1, settleTime+deliveryTimeout))
	w.checkMeshConnections()
	require.NoError(t, w.err)
	require.NoError(t, w.counters.RequireCoverage(6, "short-lived connection", "rounds pruned"))
}

func TestRoundsThatAwaitBackfillAreNotOverdue(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	subject := members[0]
	subject.crash()
	for range 3 {
		w.startChainPacedEpoch(members)
		require.NoError(t, w.runBlocks(400, 50*time.Millisecond))
	}
	subject.start()
	for elapsed := range 30 {
		require.NoError(t, w.run(time.Second))
		for _, status := range subject.process.service.ListStatuses() {
			if status.MissingFor > 3*time.Second || (elapsed > 10 && status.MissingCount > 300) {
				t.Fatalf("after %d s, epoch %d lacks %d rounds and is overdue by %s", elapsed, status.Epoch, status.MissingCount, status.MissingFor)
			}
		}
	}
	require.NoError(t, w.waitForAllRounds(15*time.Second))
}

// The chain-paced successor is active from just before a round's time until just before that round's limit.
func TestRoundFollowsTheCancellationOfAChainPacedSuccessorWithSlowCommits(t *testing.T) {
	for _, activeTime := range []time.Duration{7 * time.Second, 8 * time.Second, 9 * time.Second, 10 * time.Second} {
		w, members := newLinkedWorld(8, 4)
		epoch := w.startEpoch(members, 4*time.Second)
		successor := w.startChainPacedEpoch(w.nodes[:4])
		w.maxCommitTime = 9500 * time.Millisecond
		round := epoch.countDueRounds(w.Now()) + 2
		require.NoError(t, w.run(epoch.getDueTime(round).Add(-1500*time.Millisecond).Sub(w.Now())))
		require.NoError(t, w.runBlocks(1, activeTime+time.Second))
		if count := countNodes(w.nodes, func(n *node) bool { return n.highestRounds[epoch.Number] >= round }); count > 0 {
			t.Fatalf("%d nodes have round %d while the successor is active, expected 0", count, round)
		}
		w.cancelEpoch(successor)
		require.NoError(t, w.run(deliveryTimeout))
		w.checkSpread(epoch.getKey(round), deliveryTimeout, w.nodes, nil)
		require.NoError(t, w.run(retiredDeliveryTimeout))
	}
}
