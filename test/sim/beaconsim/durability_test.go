package beaconsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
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

func TestMemberWithAStalledDiskServesRoundsWhileAnotherIsDown(t *testing.T) {
	w, members := newLinkedWorld(4, 4)
	w.startChainPacedEpoch(members)
	members[0].stallCount++
	members[1].crash()
	w.requireBlockDelay(t, 3, time.Second, members[:1], deliveryTimeout)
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

func TestServedRoundIsNeverNotFoundAfterACrashWithAStalledDisk(t *testing.T) {
	for _, period := range []time.Duration{chainPaced, time.Second} {
		w, members := newLinkedWorld(30, 7)
		epoch := w.startEpoch(members, period)
		stalled := []*node{w.nodes[0], members[0]}
		endStall := applyToEach(stalled, func(n *node) { n.stallCount++ }, func(n *node) { n.stallCount-- })
		if period == chainPaced {
			w.adopted = epoch
			w.finalizeBlocks(1)
		}
		require.NoError(t, w.run(leadTime))
		w.cancelEpoch(epoch)
		require.NoError(t, w.run(2*time.Second))
		key := epoch.getKey(stalled[0].highestRounds[epoch.Number])
		checkMaxLostRound := func(isExpected func(maxLostRound uint64) bool) error {
			t.Helper()
			for _, n := range stalled {
				status, err := n.process.service.GetEpochStatus(epoch.Number)
				if _, wasServed := n.served[key]; err != nil || !wasServed {
					t.Fatalf("node %d has served round %d: %t (%v)", n.index, key.Round, wasServed, err)
				}
				if !isExpected(status.MaxLostRound) {
					return fmt.Errorf("node %d has served round %d, and its MaxLostRound is %d", n.index, key.Round, status.MaxLostRound)
				}
			}
			return nil
		}
		w.partition(stalled)
		applyToEach(stalled, (*node).crash, (*node).start)()
		endStall()
		require.NoError(t, w.run(time.Minute))
		require.NoError(t, checkMaxLostRound(func(round uint64) bool { return round >= key.Round }))
		w.partition(nil)
		require.NoError(t, w.run(2*time.Second))
		if count := countNodes(stalled, func(n *node) bool { return n.hasRound(key) }); count != len(stalled) {
			t.Fatalf("%d of %d nodes hold round %d after the heal", count, len(stalled), key.Round)
		}
		// The network is connected again, but no beacon runs until the next epoch.
		isZero := func(round uint64) bool { return round == 0 }
		if period == chainPaced {
			require.KnownBug(t, "rounds-9", checkMaxLostRound(isZero))
		} else {
			require.NoError(t, checkMaxLostRound(isZero))
		}
		w.startEpoch(members, time.Second)
		require.NoError(t, w.run(2*time.Second))
		require.NoError(t, checkMaxLostRound(isZero))
	}
}

// restartAmongLaggingPeers lets a non-member serve round 1 with a stalled disk, crash, and return in a partition that lacks the round.
func restartAmongLaggingPeers(t *testing.T) (w *world, epoch *chainEpoch, stalled *node, lagging []*node) {
	t.Helper()
	w = newWorld(1, sim.Counters{}, 16)
	stalled, holders, lagging, members := w.nodes[0], w.nodes[1:5], w.nodes[5:9], w.nodes[9:]
	for index, peer := range slices.Concat(holders, lagging) {
		w.addLink(stalled, peer, false)
		w.addLink(peer, members[index%len(members)], true)
	}
	epoch = w.startChainPacedEpoch(members)
	w.partition(lagging)
	require.NoError(t, w.run(time.Minute))
	stalled.stallCount++
	w.finalizeBlocks(1)
	require.NoError(t, w.run(deliveryTimeout))
	if _, wasServed := stalled.served[epoch.getKey(1)]; !wasServed {
		t.Fatal("the stalled node has not served round 1")
	}
	w.cancelEpoch(epoch)
	stalled.crash()
	w.partition(slices.Concat(lagging, []*node{stalled}))
	stalled.stallCount--
	stalled.start()
	require.NoError(t, w.run(time.Minute))
	return w, epoch, stalled, lagging
}

// checkRoundMayExist returns an error if n lacks the round of key, and would reply 404 for it as unreleased or after the end.
func (n *node) checkRoundMayExist(t *testing.T, key beacon.Key) error {
	t.Helper()
	status, err := n.process.service.GetEpochStatus(key.Epoch)
	require.NoError(t, err)
	if !n.hasRound(key) && max(status.DueRound, status.UnconfirmedRound, status.MaxLostRound, status.MaxUnscheduledRound) < key.Round {
		return fmt.Errorf("status %+v of node %d excludes round %d", status, n.index, key.Round)
	}
	return nil
}

func TestServedRoundIsNotDeniedAmongPeersThatLackIt(t *testing.T) {
	for _, period := range []time.Duration{chainPaced, time.Second} {
		w, epoch, stalled, lagging := restartAmongLaggingPeers(t)
		require.NoError(t, stalled.checkRoundMayExist(t, epoch.getKey(1)))

		// The node has no link to a member of epoch, so only its dialed peers can exclude round 2.
		w.partition(nil)
		if next := w.startEpoch(lagging, period); period == chainPaced {
			w.adopted = next
			w.finalizeBlocks(1)
		}
		require.NoError(t, w.run(deliveryTimeout))
		if !stalled.hasRound(epoch.getKey(1)) || stalled.checkRoundMayExist(t, epoch.getKey(2)) == nil {
			t.Fatalf("with period %s, the node lacks round 1 or does not exclude round 2", period)
		}
	}
}

func TestServedRoundIsNotDeniedBesideAnotherBeacon(t *testing.T) {
	w, epoch, stalled, lagging := restartAmongLaggingPeers(t)
	w.requireDelay(t, w.startEpoch(lagging, time.Second), 1, []*node{stalled}, deliveryTimeout)
	require.KnownBug(t, "storage-2", stalled.checkRoundMayExist(t, epoch.getKey(1)))
}

// One member states a sync of round 1, and after the crash that it holds no round. The only honest holder is then cut off.
func TestFalseStatementsHideNoServedRound(t *testing.T) {
	w, members := newLinkedWorld(4, 4)
	stalled, holder, malicious, lagging := members[0], members[1], members[2], members[3]
	key := w.startChainPacedEpoch(members).getKey(1)
	w.corruptNode(malicious, strategy{"false sync and highest round", func(*node, *chainEpoch, uint64) []beacon.Message {
		return []beacon.Message{
			{Key: beacon.Key{Epoch: key.Epoch}, Kind: beacon.KindSyncedRounds, Rounds: []uint64{key.Round}},
			{Key: beacon.Key{Epoch: key.Epoch}, Kind: beacon.KindHighestRound},
		}
	}}, time.Second)
	w.partition([]*node{lagging})
	stalled.stallCount++
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	if !stalled.hasRound(key) {
		t.Fatal("the stalled node has not served round 1")
	}
	stalled.crash()
	stopChainNodes(members)
	w.partition([]*node{holder})
	stalled.stallCount--
	stalled.start()
	require.NoError(t, w.run(time.Minute))
	require.KnownBug(t, "storage-2", stalled.checkRoundMayExist(t, key))
}

// Most dialed peers lack round 1, and one holds it. None holds the served round 2.
func TestOldRoundOfALaggingPeerDoesNotEndTheRecovery(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 9)
	stalled, lagging, members := w.nodes[0], w.nodes[1:5], w.nodes[5:]
	for _, peer := range slices.Concat(lagging, members[:2]) {
		w.addLink(stalled, peer, true)
	}
	epoch := w.startChainPacedEpoch(members)
	stalled.stallCount++
	for _, isolated := range [][]*node{lagging[1:], lagging} {
		w.partition(isolated)
		require.NoError(t, w.runBlocks(1, deliveryTimeout))
	}
	if !stalled.hasRound(epoch.getKey(2)) || !lagging[0].hasRound(epoch.getKey(1)) {
		t.Fatal("the stalled node has not served round 2, or its peer lacks round 1")
	}
	stalled.crash()
	stopChainNodes(w.nodes[:5])
	w.partition(members)
	stalled.stallCount--
	stalled.start()
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, stalled.checkRoundMayExist(t, epoch.getKey(2)))

	// Two members' statements are too few, so a new released round must end the recovery.
	w.partition(nil)
	stalled.isChainDown = false
	require.NoError(t, w.runBlocks(1, deliveryTimeout))
	if stalled.checkRoundMayExist(t, epoch.getKey(4)) == nil {
		t.Fatal("the node does not exclude the unreleased round 4 after the heal")
	}
}
