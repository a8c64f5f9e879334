package beaconsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// requireLastRound checks that no round of epoch after lastRound exists, and that every honest node holds all others.
func (w *world) requireLastRound(t *testing.T, epoch *chainEpoch, lastRound uint64) {
	t.Helper()
	for _, n := range w.listHonestRunningNodes() {
		status, err := n.process.service.GetEpochStatus(epoch.Number)
		if err != nil || status.LastRound != lastRound || status.NewestRound != lastRound || status.MissingCount > 0 || status.UnconfirmedRound > 0 {
			t.Fatalf("node %d has status %+v (%v), expected all rounds up to a confirmed end at %d", n.index, status, err, lastRound)
		}
	}
}

func (w *world) stateFalseEnd(liars []*node, lastRound beacon.Key) {
	for _, n := range liars {
		w.corruptNode(n, strategy{"false end", func(*node, *chainEpoch, uint64) []beacon.Message {
			return []beacon.Message{{Key: lastRound, Kind: beacon.KindLastRound, Successor: lastRound.Epoch}}
		}}, 50*time.Millisecond)
	}
}

// More than t members skip the successor, and f others state a false end. The last rounds were never signed.
func TestMembersThatSkipAnEpochSignOnlyUpToTheTrueEnd(t *testing.T) {
	for _, liesLow := range []bool{false, true} {
		w, members := newLinkedWorld(60, 10)
		first := w.startEpoch(members, time.Second)
		require.NoError(t, w.run(10*time.Second))
		applyToEach(members[3:], (*node).crash, nil)
		second := w.startEpoch(w.nodes[:10], time.Second)
		require.NoError(t, w.run(time.Minute))
		third := w.startEpoch(slices.Concat(members[:3], w.nodes[10:17]), time.Second)
		require.NoError(t, w.run(time.Second))

		falseEnd := first.countDueRounds(third.Start.Add(-time.Nanosecond))
		if liesLow {
			falseEnd = 1
		}
		w.stateFalseEnd(members[:3], first.getKey(falseEnd))
		for _, n := range members[3:] {
			n.skippedEpoch = second
			n.start()
			// Until its chain node has called, the first epoch is the active one on n.
			require.NoError(t, w.run(maxReplayDelay))
		}
		require.NoError(t, w.run(2*time.Minute))
		w.requireLastRound(t, first, first.countDueRounds(second.Start.Add(-time.Nanosecond)))
	}
}

// A validator skips a chain-paced successor, and first reaches only f+1 members that have missed the same rounds.
func TestBackfillingMembersConfirmNoLowEnd(t *testing.T) {
	w, members := newCommitteeWorld()
	returning := w.nodes[:3]
	first := w.startEpoch(members, time.Second)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(returning, (*node).crash, nil)
	w.adopted = w.announceEpoch(2, members, w.Now().Add(time.Minute), chainPaced)
	w.certifyEpoch(w.adopted, chain.OutcomeSuccess)
	require.NoError(t, w.run(time.Minute))
	w.requireBlockDelay(t, 3, time.Second, members, 2*time.Second)
	returning[0].skippedEpoch, w.adopted = w.adopted, nil
	w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(10*time.Second))
	w.partition(returning)
	applyToEach(returning, (*node).start, nil)
	require.NoError(t, w.run(30*time.Second))
	w.partition(nil)
	require.NoError(t, w.run(2*time.Minute))
	w.requireLastRound(t, first, members[0].highestRounds[first.Number])
}

func TestMembersWithoutTheirChainNodesContinueOnlyAnActiveEpoch(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, members := newLinkedWorld(30, 10)
		first, informed, stale := w.startEpoch(members, time.Second), members[:4], members[4:]
		require.NoError(t, w.run(10*time.Second))
		for _, n := range stale {
			n.isChainDown = true
			if restarts {
				n.crash()
				w.After(time.Minute, n.start)
			}
			// These links stand for the mesh connections that the members of a retired epoch serve.
			for _, peer := range informed {
				w.addLink(n, peer, false)
			}
		}
		second := w.startEpoch(w.nodes[:10], time.Second)
		require.NoError(t, w.run(2*time.Minute))
		if highest, lastRound := w.nodes[0].highestRounds[first.Number], first.countDueRounds(second.Start.Add(-time.Nanosecond)); highest != lastRound {
			t.Fatalf("restarts %t: the highest round is %d, expected the last one, %d", restarts, highest, lastRound)
		}

		// The three members that know of the cancellation are below the threshold.
		informed[0].crash()
		w.cancelEpoch(second)
		require.NoError(t, w.run(10*time.Second))
		w.requireDelay(t, first, 5, w.listHonestRunningNodes(), 2*time.Second)
		require.NoError(t, w.run(time.Minute))
		if status, err := stale[0].process.service.GetEpochStatus(first.Number); err != nil || status.MissingCount > 1 {
			t.Fatalf("status is %+v (%v), expected all rounds from before the cancellation", status, err)
		}
	}
}

// The chain cancels one successor before the chain nodes of t members stop, and another after the other members have stopped.
func TestStatementsOfAnEndHoldAfterACancellationAndExpire(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	first, informed, stale := w.startEpoch(members, time.Second), members[:2], members[2:]
	w.cancelEpoch(w.startEpoch(w.nodes[:4], time.Second))
	require.NoError(t, w.run(20*time.Second))
	for _, n := range stale {
		n.isChainDown = true
		for _, peer := range informed {
			w.addLink(n, peer, false)
		}
	}
	third := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, w.checkHighestRound(first, third))
	if highest, lastRound := w.nodes[0].highestRounds[first.Number], first.countDueRounds(third.Start.Add(-time.Nanosecond)); highest != lastRound {
		t.Fatalf("the highest round of node 0 is %d, expected the last one, %d", highest, lastRound)
	}

	applyToEach(informed, (*node).crash, nil)
	w.cancelEpoch(third)
	require.NoError(t, w.run(40*time.Second))
	w.requireDelay(t, first, 5, stale, deliveryTimeout)
}

// newCommitteeWorld returns four members with links to each other, and with too few to other nodes for a majority. Those links
// stand for the mesh connections that the members of a retired epoch serve.
func newCommitteeWorld() (w *world, members []*node) {
	w = newWorld(1, sim.Counters{}, 8)
	for _, group := range [][]*node{w.nodes[:5], w.nodes[4:]} {
		for index, n := range group {
			for _, peer := range group[:index] {
				w.addLink(peer, n, true)
			}
		}
	}
	return w, w.nodes[4:]
}

// checkHighestRound fails unless the highest round of epoch on any node is the last one before the start of successor.
func (w *world) checkHighestRound(epoch, successor *chainEpoch) error {
	var highest uint64
	for _, n := range w.nodes {
		highest = max(highest, n.highestRounds[epoch.Number])
	}
	if lastRound := epoch.countDueRounds(successor.Start.Add(-time.Nanosecond)); highest != lastRound {
		return fmt.Errorf("the highest round is %d, expected the last one, %d", highest, lastRound)
	}
	return nil
}

func TestEndHoldsIfSuccessorGetsItsKeyBeforeTheEpochStarts(t *testing.T) {
	w, members := newCommitteeWorld()
	first := w.announceEpoch(1, members, w.Now().Add(30*time.Second), time.Second)
	w.certifyEpoch(first, chain.OutcomeSuccess)
	require.NoError(t, w.run(5*time.Second))
	stopChainNodes(members[2:])
	second := w.announceEpoch(2, w.nodes[:4], first.Start.Add(30*time.Second), time.Second)
	w.certifyEpoch(second, chain.OutcomeSuccess)
	require.NoError(t, w.run(2*time.Minute))
	require.NoError(t, w.checkHighestRound(first, second))
}

func TestEndHoldsAfterCancellationOfChainPacedEpochWithARound(t *testing.T) {
	w, members := newCommitteeWorld()
	first := w.startEpoch(members, time.Second)
	cancelled := w.announceEpoch(2, w.nodes[:4], w.Now().Add(10*time.Second), chainPaced)
	w.adopted = cancelled
	w.certifyEpoch(cancelled, chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	w.requireBlockDelay(t, 1, time.Second, w.nodes, 2*time.Second)
	w.adopted = nil
	w.cancelEpoch(cancelled)
	require.NoError(t, w.run(20*time.Second))
	stopChainNodes(members[2:])
	third := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, w.checkHighestRound(first, third))
}

func TestEndHoldsIfReplacementHasTheStartOfTheCancelledEpoch(t *testing.T) {
	w, members := newCommitteeWorld()
	first := w.startEpoch(members, time.Second)
	cancelled := w.announceEpoch(2, w.nodes[:4], w.Now().Add(30*time.Second), time.Second)
	w.certifyEpoch(cancelled, chain.OutcomeSuccess)
	w.cancelEpoch(cancelled)
	require.NoError(t, w.run(5*time.Second))
	stopChainNodes(members[2:])
	replacement := w.announceEpoch(3, w.nodes[:4], cancelled.Start, time.Second)
	w.certifyEpoch(replacement, chain.OutcomeSuccess)
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, w.checkHighestRound(first, replacement))
}

// The chain nodes of t members reach the cancellation of the second epoch after the third has started elsewhere.
func TestEndHoldsAfterLateCancellation(t *testing.T) {
	w, members := newCommitteeWorld()
	first, stale := w.startEpoch(members, time.Second), members[2:]
	cancelled := w.startEpoch(members, time.Second)
	require.NoError(t, w.run(10*time.Second))
	stopChainNodes(stale)
	w.cancelEpoch(cancelled)
	third := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	for _, n := range stale {
		n.disk.epochs[cancelled.Number] = epochs.Record{Epoch: cancelled.Epoch}
		n.process.applyPlan()
	}
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, w.checkHighestRound(first, third))
}

// t members receive the key of a chain-paced successor that has started elsewhere, and its first round 5 s later.
func TestEndHoldsUntilLateChainPacedSuccessorStarts(t *testing.T) {
	w, members := newCommitteeWorld()
	first, stale := w.startEpoch(members, time.Second), members[2:]
	require.NoError(t, w.run(10*time.Second))
	stopChainNodes(stale)
	w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(1, 20*time.Second))
	lastRound := stale[0].highestRounds[first.Number]

	w.partition(stale)
	applyToEach(stale, func(n *node) { n.isChainDown = false }, nil)
	w.publishChain()
	require.NoError(t, w.run(5*time.Second))
	w.partition(nil)
	require.NoError(t, w.run(time.Minute))
	w.requireLastRound(t, first, lastRound)
}

// The disks of stalledCount members stall before a chain-paced successor starts, so they cannot store its start.
// With 3, only f members state the end.
func TestMembersWithStalledDisksStopAtChainPacedSuccessor(t *testing.T) {
	for _, c := range []struct {
		stalledCount int
		duration     time.Duration
	}{{2, 5 * time.Second}, {3, 5 * time.Second}, {2, 2 * time.Minute}, {3, 2 * time.Minute}} {
		t.Run(fmt.Sprintf("stalledCount=%d,duration=%s", c.stalledCount, c.duration), func(t *testing.T) {
			w, members := newCommitteeWorld()
			first := w.startEpoch(members, time.Second)
			w.startChainPacedEpoch(w.nodes[:4])
			endStall := applyToEach(members[len(members)-c.stalledCount:], func(n *node) { n.stallCount++ }, func(n *node) { n.stallCount-- })
			require.NoError(t, w.runBlocks(1, 3*time.Second))
			lastRound := members[0].highestRounds[first.Number]
			require.NoError(t, w.run(c.duration))
			endStall()
			require.NoError(t, w.run(time.Minute))
			w.requireLastRound(t, first, lastRound)
		})
	}
}

// The chain cancels a chain-paced successor whose round t members lack, and the members that state the end miss the cancellation.
func TestCancellationOfChainPacedSuccessorRemovesTheStatedEnd(t *testing.T) {
	w, members := newCommitteeWorld()
	first, informed, stale := w.startEpoch(members, time.Second), members[:2], members[2:]
	stopChainNodes(stale)
	second := w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(1, 20*time.Second))

	stopChainNodes(informed)
	applyToEach(stale, func(n *node) { n.isChainDown = false }, nil)
	w.adopted = nil
	w.cancelEpoch(second)
	require.NoError(t, w.run(10*time.Second))
	w.requireDelay(t, first, 5, stale, deliveryTimeout)
}

// t members resume together, a second before they reach the others.
func TestEndHoldsAfterPause(t *testing.T) {
	w, members := newCommitteeWorld()
	first, stale := w.startEpoch(members, time.Second), members[2:]
	require.NoError(t, w.run(30*time.Second))
	stopChainNodes(stale)
	w.partition(stale)
	for _, n := range stale {
		n.pause(time.Minute)
	}
	w.overloadedUntil = w.Now().Add(time.Minute)
	w.After(time.Minute+time.Second, func() { w.partition(nil) })
	second := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(2*time.Minute))
	require.NoError(t, w.checkHighestRound(first, second))
}

// No member knows the end.
func TestCommitteeWithoutChainNodesStopsAtTheEnd(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	first := w.startEpoch(members, time.Second)
	stopChainNodes(members)
	second := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	require.NoError(t, w.checkHighestRound(first, second))

	w.cancelEpoch(second)
	require.NoError(t, w.run(10*time.Second))
	w.requireDelay(t, first, 5, w.nodes, 2*time.Second)
}

// f members and any number of inbound peers state a false end.
func TestFalseEndOfInboundPeersStopsNoMember(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 16)
	members, honest := w.nodes[:4], w.nodes[:3]
	for _, n := range w.nodes {
		n.isMalicious = !slices.Contains(honest, n)
		for _, peer := range honest {
			if n != peer {
				w.addLink(n, peer, false)
			}
		}
	}
	first := w.startEpoch(members, time.Second)
	w.stateFalseEnd(w.nodes[3:], first.getKey(1))
	w.requireDelay(t, first, 30, honest, 2*time.Second)
}

// Nine in ten of each member's peers state a false end, and it has dialed all of them.
func TestOneHonestDialedPeerPreventsFalseEnd(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 14)
	members, liars := w.nodes[:4], w.nodes[5:]
	for _, n := range members {
		for _, peer := range w.nodes[4:] {
			w.addLink(n, peer, false)
		}
	}
	applyToEach(liars, func(n *node) { n.isMalicious = true }, nil)
	first := w.startEpoch(members, time.Second)
	w.stateFalseEnd(liars, first.getKey(1))
	w.requireDelay(t, first, 30, members, 2*time.Second)
}

// Every non-member that a member has dialed states a false end, but they are half of its peers, or half of the dialed ones.
func TestFalseEndWithoutBothMajoritiesStopsNoMember(t *testing.T) {
	for name, peers := range map[string]struct{ dialedLiarCount, inboundLiarCount, inboundHonestCount int }{
		"half of all peers":    {dialedLiarCount: 4, inboundHonestCount: 1},
		"half of dialed peers": {dialedLiarCount: 3, inboundLiarCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			liarCount := peers.dialedLiarCount + peers.inboundLiarCount
			w := newWorld(1, sim.Counters{}, 4+liarCount+peers.inboundHonestCount)
			members, liars := w.nodes[:4], w.nodes[4:4+liarCount]
			for _, n := range members {
				for index, peer := range w.nodes {
					if index >= len(members)+peers.dialedLiarCount {
						w.addLink(peer, n, false)
					} else if peer != n {
						w.addLink(n, peer, false)
					}
				}
			}
			applyToEach(liars, func(n *node) { n.isMalicious = true }, nil)
			first := w.startEpoch(members, time.Second)
			w.stateFalseEnd(liars, first.getKey(1))
			w.requireDelay(t, first, 30, members, 2*time.Second)
		})
	}
}

// These members cannot tell an end from a partition in which G9 requires their rounds.
func TestIsolatedMembersWithoutChainNodesStopAtTheEnd(t *testing.T) {
	w, members := newCommitteeWorld()
	first, stale := w.startEpoch(members, time.Second), members[2:]
	stopChainNodes(stale)
	w.partition(stale)
	second := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	if key := first.getKey(first.countDueRounds(second.Start.Add(-time.Nanosecond))); !members[0].hasRound(key) {
		t.Fatalf("the last round, %v, is missing", key)
	}
	require.KnownBug(t, "retention-1", w.checkHighestRound(first, second))
}

// Exactly t members run, so at most f can state the end.
func TestMemberWhoseClockIsPastTheSuccessorsStartKeepsSigning(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	first, ahead := w.startEpoch(members, time.Second), members[0]
	applyToEach(slices.Concat(members[2:], w.nodes[:4]), (*node).crash, nil)
	ahead.stepClock(time.Hour)
	second := w.announceEpoch(2, w.nodes[:4], w.Now().Add(10*time.Minute), time.Second)
	ahead.disk.epochs[second.Number] = epochs.Record{Epoch: handover.Epoch{Number: second.Number, Start: second.Start, IsAnnouncedLate: true}}
	w.certifyEpoch(second, chain.OutcomeSuccess)
	// The member first waits for its peers' clocks, which the checker allows only after a fault.
	w.networkFaultAt = w.Now().Add(timing.RedialTime)
	require.NoError(t, w.run(timing.RedialTime+5*time.Second))
	w.requireDelay(t, first, 60, members[:2], deliveryTimeout)
}

func TestChainPacedEpochEndsPredecessorOfEpochThatNeverStarts(t *testing.T) {
	w, members := newLinkedWorld(21, 7)
	first := w.startEpoch(members, time.Second)
	w.certifyEpoch(w.announceEpoch(2, w.nodes[:7], w.Now().Add(3*time.Minute), time.Second), chain.OutcomeSuccess)
	w.adopted = w.announceEpoch(3, w.nodes[7:14], w.Now().Add(4*time.Minute), chainPaced)
	w.certifyEpoch(w.adopted, chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	w.requireBlockDelay(t, 3, time.Second, w.nodes, time.Second)
	lastRound := w.nodes[0].highestRounds[first.Number]
	require.NoError(t, w.run(5*time.Minute))
	w.requireLastRound(t, first, lastRound)
}

// newReturningWorld returns a world with two epochs of the same members, and a non-member that has links to all members and
// has been down since the first epoch.
func newReturningWorld(t *testing.T) (w *world, first, second *chainEpoch, returning *node) {
	t.Helper()
	w, members := newCommitteeWorld()
	returning = w.nodes[0]
	for _, n := range members[1:] {
		w.addLink(returning, n, false)
	}
	first = w.startEpoch(members, time.Second)
	require.NoError(t, w.run(10*time.Second))
	returning.crash()
	second = w.startEpoch(members, time.Second)
	require.NoError(t, w.run(10*time.Second))
	return w, first, second, returning
}

// replaceEpochWithStaleMembers stops the chain nodes of f+1 members of cancelled, cancels it, and starts another epoch.
func (w *world) replaceEpochWithStaleMembers(t *testing.T, cancelled *chainEpoch) (replacement *chainEpoch, stale []*node) {
	t.Helper()
	stale = cancelled.members[2:]
	stopChainNodes(stale)
	w.cancelEpoch(cancelled)
	require.NoError(t, w.run(30*time.Second))
	replacement = w.startEpoch(w.nodes[1:5], time.Second)
	require.NoError(t, w.run(10*time.Second))
	return replacement, stale
}

// cancelReplacedEpochWithStaleMembers is replaceEpochWithStaleMembers, but the stale members hold the replacement.
func (w *world) cancelReplacedEpochWithStaleMembers(t *testing.T, cancelled *chainEpoch) (replacement *chainEpoch, stale []*node) {
	t.Helper()
	replacement = w.startEpoch(w.nodes[1:5], time.Second)
	require.NoError(t, w.run(10*time.Second))
	stale = cancelled.members[2:]
	stopChainNodes(stale)
	w.partition(stale)
	w.cancelEpoch(cancelled)
	require.NoError(t, w.run(retiredDeliveryTimeout))
	return replacement, stale
}

// startInPartition starts n without skipped, and runs it for 30 s in a partition with peers.
func (w *world) startInPartition(t *testing.T, n *node, skipped *chainEpoch, peers []*node) {
	t.Helper()
	n.skippedEpoch = skipped
	w.partition(append([]*node{n}, peers...))
	n.start()
	require.NoError(t, w.run(30*time.Second))
}

// requireReportedEnd checks the last round of epoch according to n, which answers 404 for the later rounds that it lacks.
func (n *node) requireReportedEnd(t *testing.T, epoch, successor *chainEpoch) {
	t.Helper()
	require.NoError(t, n.checkReportedEnd(t, epoch, successor))
}

// checkReportedEnd returns the violation of requireReportedEnd. It fails t if n has no status of epoch.
func (n *node) checkReportedEnd(t *testing.T, epoch, successor *chainEpoch) error {
	t.Helper()
	status, err := n.process.service.GetEpochStatus(epoch.Number)
	require.NoError(t, err)
	if lastRound := epoch.countDueRounds(successor.Start.Add(-time.Nanosecond)); max(status.LastRound, status.UnconfirmedRound) != lastRound {
		return fmt.Errorf("node %d has status %+v, expected the last round %d", n.index, status, lastRound)
	}
	return nil
}

// A returning validator first reaches only f+1 members whose chain nodes have stopped before the cancellation of the second epoch.
func TestMembersThatLackACancellationConfirmNoLastingEnd(t *testing.T) {
	for _, holdsCancellation := range []bool{false, true} {
		t.Run(fmt.Sprintf("holdsCancellation=%t", holdsCancellation), func(t *testing.T) {
			w, first, second, returning := newReturningWorld(t)
			third, stale := w.replaceEpochWithStaleMembers(t, second)
			returning.skippedEpoch = second
			if holdsCancellation {
				returning.disk.epochs[second.Number] = epochs.Record{Epoch: second.Epoch}
			}
			w.partition(append([]*node{returning}, stale...))
			returning.start()
			require.NoError(t, w.run(30*time.Second))
			if holdsCancellation {
				returning.requireReportedEnd(t, first, third)
			}
			w.partition(nil)
			require.NoError(t, w.run(2*time.Second))
			returning.requireReportedEnd(t, first, third)
		})
	}
}

// A returning validator lacks the cancellation of the second epoch, and reaches only f+1 members that lack the third epoch too.
func TestMembersThatLackTheSuccessorConfirmNoEnd(t *testing.T) {
	w, first, second, returning := newReturningWorld(t)
	third, stale := w.replaceEpochWithStaleMembers(t, second)
	w.startInPartition(t, returning, second, stale)
	returning.requireReportedEnd(t, first, third)
}

// Members that hold the third epoch, and lack the later cancellation of the second, confirm an end.
func TestLaterStatementsReplaceAConfirmedEnd(t *testing.T) {
	for _, heals := range []bool{false, true} {
		w, first, second, returning := newReturningWorld(t)
		third, stale := w.cancelReplacedEpochWithStaleMembers(t, second)
		w.startInPartition(t, returning, second, stale)
		returning.requireReportedEnd(t, first, second)
		if heals {
			w.partition(nil)
			require.NoError(t, w.run(2*time.Second))
		} else {
			applyToEach(stale, func(n *node) { n.isChainDown = false }, nil)
			w.publishChain()
			require.NoError(t, w.run(time.Minute))
		}
		returning.requireReportedEnd(t, first, third)
	}
}

// A returning validator lacks the cancellation of the second epoch, and reaches only f+1 members that lack nothing else.
func TestNodeThatReachesOnlyMembersWithoutACancellationReportsTheTrueEnd(t *testing.T) {
	w, first, second, returning := newReturningWorld(t)
	third, stale := w.cancelReplacedEpochWithStaleMembers(t, second)
	w.startInPartition(t, returning, second, stale)
	violation := returning.checkReportedEnd(t, first, third)
	if violation != nil {
		// Only the end that the stale members state is the known bug.
		returning.requireReportedEnd(t, first, second)
	}
	require.KnownBug(t, "ends-6", violation)
}

// The members that have confirmed the end receive the cancellation later, and no connection opens.
func TestConfirmedEndFollowsMembersThatReceiveACancellation(t *testing.T) {
	w, first, second, returning := newReturningWorld(t)
	third, stale := w.replaceEpochWithStaleMembers(t, second)
	w.startInPartition(t, returning, second, stale)
	applyToEach(stale, func(n *node) { n.isChainDown = false }, nil)
	w.publishChain()
	require.NoError(t, w.run(time.Minute))
	returning.requireReportedEnd(t, first, third)
}

// The chain cancels the second epoch after a validator that skipped it has confirmed the end of the first.
func TestConfirmedEndFollowsALaterCancellation(t *testing.T) {
	w, first, second, returning := newReturningWorld(t)
	third := w.startEpoch(w.nodes[1:5], time.Second)
	require.NoError(t, w.run(10*time.Second))
	returning.skippedEpoch = second
	returning.start()
	require.NoError(t, w.run(10*time.Minute))
	returning.requireReportedEnd(t, first, second)
	w.cancelEpoch(second)
	require.NoError(t, w.run(retiredDeliveryTimeout))
	w.requireLastRound(t, first, first.countDueRounds(third.Start.Add(-time.Nanosecond)))
}
