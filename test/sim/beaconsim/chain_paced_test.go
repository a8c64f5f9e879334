package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// requireBlockDelay runs blockCount blocks, and checks that each of nodes serves their rounds within maxDelay.
func (w *world) requireBlockDelay(t *testing.T, blockCount int, interval time.Duration, nodes []*node, maxDelay time.Duration) {
	t.Helper()
	epoch := w.adopted
	firstRound := uint64(len(epoch.blockTimes)) + 1
	require.NoError(t, w.runBlocks(blockCount, interval))
	require.NoError(t, w.run(maxDelay))
	for round := firstRound; round <= uint64(len(epoch.blockTimes)); round++ {
		for _, n := range nodes {
			servedAt, isServed := n.served[epoch.getKey(round)]
			if !isServed || servedAt.Sub(epoch.getDueTime(round)) > maxDelay {
				t.Fatalf("node %d lacks round %d after %s", n.index, round, maxDelay)
			}
		}
	}
}

func stopChainNodes(nodes []*node) {
	for _, n := range nodes {
		n.isChainDown = true
	}
}

func TestOverlappingRoundsEachTakeOneRoundTrip(t *testing.T) {
	w, members := newLinkedWorld(60, 31)
	w.startChainPacedEpoch(members)
	w.requireBlockDelay(t, 50, 20*time.Millisecond, members, longestRoundTrip+50*time.Millisecond)
}

func TestCollectorsNeedNoChainNode(t *testing.T) {
	const blockCount = 50
	w, members := newLinkedWorld(60, 31)
	threshold := w.startChainPacedEpoch(members).announcement.Threshold
	stopChainNodes(w.nodes[:len(w.nodes)-threshold])
	w.requireBlockDelay(t, blockCount, time.Second, members, longestRoundTrip+50*time.Millisecond)
	if count := sumCounters(members).Signed; count != uint64(blockCount*threshold) {
		t.Fatalf("%d partial signatures exist, expected only those of %d members", count, threshold)
	}
}

func TestNoClockAndNoMaliciousMemberCausesASignature(t *testing.T) {
	w, members := newLinkedWorld(14, 10)
	for index, s := range []strategy{earlyRequests, proxyAbuse, futurePartials} {
		w.corruptNode(members[index], s, time.Second)
	}
	for index, n := range w.nodes {
		n.stepClock(time.Duration(index%3-1) * 1000 * time.Hour)
	}
	epoch := w.startChainPacedEpoch(members)
	for _, n := range w.nodes[:7] {
		n.releaseRound(epoch, 100)
	}
	require.NoError(t, w.run(time.Minute))
	if count := sumCounters(members[3:]).Signed; count > 0 || len(w.produced) > 0 {
		t.Fatalf("%d honest partial signatures and %d rounds exist without an honest member's release", count, len(w.produced))
	}
	w.requireBlockDelay(t, 20, time.Second, members[3:], time.Second)
}

func TestNodeWithoutChainNodeGetsRoundsPastASilentTree(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 6)
	reader, parent, members := w.nodes[0], w.nodes[1], w.nodes[2:]
	w.addLink(reader, parent, true)
	w.addLink(reader, members[0], false)
	w.corruptNode(parent, silence, time.Hour)
	w.startChainPacedEpoch(members)
	reader.isChainDown = true
	w.requireBlockDelay(t, 20, time.Second, []*node{reader}, 5*time.Second)
}

func TestRestartedMembersSignUpToAVerifiedRound(t *testing.T) {
	w, members := newLinkedWorld(12, 7)
	w.startChainPacedEpoch(members)
	w.finalizeBlocks(500)
	require.NoError(t, w.run(400*time.Millisecond))
	stopChainNodes(w.nodes)
	applyToEach(members, (*node).crash, nil)
	for _, n := range members {
		clear(n.disk.rounds)
		n.start()
	}
	require.NoError(t, w.waitForAllRounds(30*time.Second))
}

func TestMistakenReleaseCausesBoundedWork(t *testing.T) {
	const blockCount, currentRoundCount, maxFramesPerSecond = 60, 64, 3
	for _, mistakenCount := range []int{1, 20} {
		w, members := newLinkedWorld(20, 7)
		epoch := w.startChainPacedEpoch(members)
		require.NoError(t, w.runBlocks(1, time.Second))
		w.releaseByMistake(epoch, w.nodes[len(w.nodes)-mistakenCount:])
		w.requireBlockDelay(t, blockCount-1, time.Second, w.nodes, 3*time.Second)
		subject := members[len(members)-1]
		subject.usage = usage{}
		require.NoError(t, w.run(10*time.Minute))
		signedCount := subject.process.service.GetCounters().Signed
		if signedCount > blockCount+currentRoundCount || subject.usage.frameCount > 600*maxFramesPerSecond {
			t.Errorf("after %d mistaken releases, a member signed %d rounds, and had %d frames in 10 idle minutes",
				mistakenCount, signedCount, subject.usage.frameCount)
		}

		// Backfill still copies the rounds that exist.
		subject.crash()
		subject.disk = newDisk()
		subject.start()
		require.NoError(t, w.waitForAllRounds(30*time.Second))
	}
}

func TestPacingChangesInBothDirectionsWithoutALostRound(t *testing.T) {
	w, members := newLinkedWorld(21, 7)
	first := w.startEpoch(members, time.Second)
	second := w.startChainPacedEpoch(w.nodes[:7])
	w.requireDelay(t, first, 30, w.nodes, time.Second)

	// This member sees the handover a minute late, and must not expect rounds of that minute.
	late := members[0]
	late.crash()
	w.requireBlockDelay(t, 60, time.Second, w.listHonestRunningNodes(), time.Second)
	late.start()
	third := w.startEpoch(w.nodes[7:14], time.Second)
	w.requireDelay(t, third, 5, w.nodes, time.Second)
	w.requireBlockDelay(t, 1, time.Second, w.nodes, 4*time.Second)

	require.NoError(t, w.waitForAllRounds(time.Second))
	require.NoError(t, w.run(time.Minute))
	w.checkMeshConnections()
	require.NoError(t, w.err)
	expected := first.countDueRounds(second.getDueTime(1))
	for _, n := range w.nodes {
		status, err := n.process.service.GetEpochStatus(first.Number)
		if err != nil || status.MissingCount > 0 || status.LastRound < expected || status.LastRound > expected+1 {
			t.Errorf("node %d has status %+v (%v), expected an end at round %d or the next", n.index, status, err, expected)
		}
	}
}

func TestClientOfDistantNonMemberGetsAnUnsignedRound(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 12)
	for index := range len(w.nodes) - 1 {
		w.addLink(w.nodes[index], w.nodes[index+1], true)
	}
	epoch := w.startChainPacedEpoch(w.nodes[5:])
	w.finalizeBlocks(20_000)
	require.NoError(t, w.run(5*time.Second))
	for index, n := range w.nodes[:6] {
		key := epoch.getKey(uint64(3000 * (index + 1)))
		n.process.service.FetchRound(key)
		if w.produced[key] || !w.RunUntil(w.Now().Add(beacon.FetchTimeout/3), func() bool { return n.process.held[key] }) {
			t.Errorf("round %v was not produced for the client of node %d", key, n.index)
		}
	}
}
