package beaconsim

import (
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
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
					w.corruptNode(n, proxyAbuse, time.Second)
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
			w.corruptNode(n, proxyAbuse, time.Second)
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

func TestProxiesThroughNonMembersResumeAfterARestart(t *testing.T) {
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
	w.requireBlockDelay(t, 100, time.Second, members, deliveryTimeout)
}

func TestThresholdMembersSignOldRoundsThroughNonMembers(t *testing.T) {
	for _, period := range []time.Duration{time.Second, chainPaced} {
		for _, isEnded := range []bool{false, true} {
			w, members := newLinkedWorld(20, 10)
			epoch := w.startEpoch(members, period)
			if period == chainPaced {
				w.adopted = epoch
				w.repeatEvery(time.Second, func() {
					if w.adopted != nil {
						w.finalizeBlocks(1)
					}
				})
			}
			require.NoError(t, w.run(5*time.Second))
			applyToEach(members[3:], (*node).crash, nil)
			w.blockConnections(members, func(_, _ int) bool { return true })
			w.blockLinksBetween(members)
			require.NoError(t, w.run(100*time.Second))
			if isEnded {
				w.adopted = nil
				w.startEpoch(w.nodes[:4], time.Second)
				require.NoError(t, w.run(leadTime))
			}
			members[3].start()
			require.NoError(t, w.waitForAllRounds(90*time.Second))
		}
	}
}

func TestSubscriptionsCauseNoProxyWhileRoundsArrive(t *testing.T) {
	futureProxies := strategy{"future proxies", func(n *node, epoch *chainEpoch, current uint64) (messages []beacon.Message) {
		position := epoch.announcement.Position(n.id)
		for round := current + 1; round <= current+20; round++ {
			key := epoch.getKey(round)
			messages = append(messages, beacon.Message{Key: key, Kind: beacon.KindRequest, Unconnected: big.NewInt(math.MaxInt64)},
				beacon.Message{Key: key, Kind: beacon.KindProxiedPartial, Signer: position, Partial: epoch.computePartial(key.Round, position)})
		}
		return messages
	}}
	const maliciousCount = 3
	w, members := newLinkedWorld(30, 10)
	w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(1, time.Second))
	for _, n := range members[:maliciousCount] {
		w.corruptNode(n, futureProxies, time.Second)
	}
	require.NoError(t, w.runBlocks(20, time.Second))
	if count := w.counters["partial signature proxied on a link"]; count > 0 {
		t.Fatalf("%d partial signatures were proxied on links, expected 0", count)
	}
	require.NoError(t, w.run(time.Minute))
	if count, limit := w.counters["partial signature proxied on a link to an honest node"], maliciousCount*2*len(w.links); count == 0 || count > limit {
		t.Errorf("%d partial signatures were proxied on links during a halt, expected 1 to %d", count, limit)
	}
}

func TestStallProxiesFewRoundsOnLinks(t *testing.T) {
	const blockCount, maxRoundCount, signerCount = 128, 5, 3
	w, members := newLinkedWorld(40, 10)
	applyToEach(members[signerCount:], (*node).crash, nil)
	w.startChainPacedEpoch(members)
	require.NoError(t, w.runBlocks(blockCount, time.Second))
	if count, limit := w.counters["partial signature proxied on a link"], maxRoundCount*signerCount*2*len(w.links); count == 0 || count > limit {
		t.Errorf("%d partial signatures were proxied on links, expected 1 to %d", count, limit)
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
