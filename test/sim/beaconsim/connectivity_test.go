package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestThresholdMembersSignOnAnIncompleteMesh(t *testing.T) {
	for name, c := range map[string]struct {
		isBlocked func(lower, higher int) bool
		maxDelay  time.Duration
	}{
		"disjoint pairs": {func(lower, higher int) bool { return lower/2 == higher/2 }, 3 * time.Second},
		"path":           {func(lower, higher int) bool { return higher != lower+1 }, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for _, period := range []time.Duration{time.Second, chainPaced} {
				w, members := newLinkedWorld(30, 22)
				signers, malicious, down := members[:8], members[8:15], members[15:]
				w.blockConnections(signers, c.isBlocked)
				applyToEach(down, (*node).crash, nil)
				for _, n := range malicious {
					w.corruptNode(n, relayAbuse, time.Second)
				}
				epoch := w.startEpoch(members, period)
				if period == chainPaced {
					w.adopted = epoch
					w.requireBlockDelay(t, 50, 200*time.Millisecond, w.listHonestRunningNodes(), c.maxDelay)
				} else {
					w.requireDelay(t, epoch, 30, w.listHonestRunningNodes(), deliveryTimeout)
				}
			}
		})
	}
}

func TestThresholdMembersSignThroughNonMembers(t *testing.T) {
	for _, period := range []time.Duration{time.Second, chainPaced} {
		w, members := newLinkedWorld(40, 10)
		w.blockConnections(members, func(_, _ int) bool { return true })
		w.blockLinksBetween(members)
		applyToEach(members[7:], (*node).crash, nil)
		for _, n := range members[4:7] {
			w.corruptNode(n, relayAbuse, time.Second)
		}
		epoch := w.startEpoch(members, period)
		if period == chainPaced {
			w.adopted = epoch
			w.requireBlockDelay(t, 100, 200*time.Millisecond, w.listHonestRunningNodes(), deliveryTimeout)
		} else {
			w.requireDelay(t, epoch, 40, w.listHonestRunningNodes(), deliveryTimeout)
		}
	}
}

func TestRelaysThroughNonMembersResumeAfterARestart(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	w.blockConnections(members, func(_, _ int) bool { return true })
	w.blockLinksBetween(members)
	applyToEach(members[2:], (*node).crash, nil)
	epoch := w.startEpoch(members, 2*time.Second)
	require.NoError(t, w.run(71*time.Second))
	members[0].crash()
	members[0].start()
	w.requireDelay(t, epoch, 20, w.listHonestRunningNodes(), deliveryTimeout)
}

func TestThresholdMembersSignThroughNonMembersWithoutTheRelease(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	w.blockConnections(members, func(_, _ int) bool { return true })
	w.blockLinksBetween(members)
	epoch := w.startChainPacedEpoch(members)
	stopChainNodes(w.nodes[:8])
	require.NoError(t, w.runBlocks(1, comparisonTimeout))
	w.checkSpread(epoch.getKey(1), comparisonTimeout, members, nil)
	require.KnownBug(t, "K19", w.err)
}

func TestStallRelaysFewRoundsOnLinks(t *testing.T) {
	const blockCount, maxRoundCount, signerCount = 128, 5, 3
	w, members := newLinkedWorld(40, 10)
	applyToEach(members[signerCount:], (*node).crash, nil)
	w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(blockCount, time.Second))
	if count, limit := w.counters["partial signature relayed on a link"], maxRoundCount*signerCount*2*len(w.links); count == 0 || count > limit {
		t.Errorf("%d partial signatures were relayed on links, expected 1 to %d", count, limit)
	}
}

func TestRoundsOfDepartedMembersReachEveryValidator(t *testing.T) {
	for _, period := range []time.Duration{time.Second, chainPaced} {
		w, members := newLinkedWorld(40, 4)
		first := w.startEpoch(members, period)
		w.certifyEpoch(w.announceEpoch(2, w.nodes[:4], w.Now().Add(leadTime), time.Second), chain.OutcomeSuccess)
		require.NoError(t, w.run(3*time.Second))
		for _, n := range members {
			n.hasDeparted = true
		}
		w.partition(members)
		if period == chainPaced {
			w.adopted = first
			require.NoError(t, w.runBlocks(4, time.Second))
		}
		require.NoError(t, w.run(2*time.Minute))
		if n, _ := w.findMissingRound(w.Now()); n != w.nodes[0] {
			t.Fatal("the partition has withheld no round")
		}
		w.partition(nil)
		require.NoError(t, w.run(10*time.Second))
		for _, n := range w.nodes[:36] {
			status, err := n.process.service.GetEpochStatus(first.Number)
			if err != nil || status.MissingCount > 0 || len(n.process.sources) > 0 {
				t.Fatalf("node %d lacks %d rounds (%v) and admits %d departed members, expected 0 and 0",
					n.index, status.MissingCount, err, len(n.process.sources))
			}
		}
	}
}
