package beaconsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// The returning nodes have stored a later epoch on time, and have missed one that starts before it.
func TestEndHoldsIfSuccessorIsAnnouncedAfterLaterEpoch(t *testing.T) {
	for _, test := range []struct{ nodeCount, memberCount, returningCount int }{{8, 4, 2}, {30, 10, 4}, {60, 10, 4}, {60, 10, 7}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			w, members := newLinkedWorld(test.nodeCount, test.memberCount)
			w.requireEndAtMissedClockPacedEpoch(t, w.startEpoch(members, time.Second), members[:test.returningCount])
		})
	}
}

// All members miss the inserted epoch. So does a non-member that they dial, so the non-members do not agree on the end.
func TestEndHoldsIfOnlyLaterCommitteeStatesIt(t *testing.T) {
	for name, requireEnd := range map[string]func(*world, *testing.T, *chainEpoch, []*node) (inserted, successor *chainEpoch){
		"clock-paced": (*world).requireEndAtMissedClockPacedEpoch,
		"chain-paced": (*world).requireEndAtMissedChainPacedEpoch,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, sim.Counters{}, 9)
			w.linkAllPairs(w.nodes)
			requireEnd(w, t, w.startEpoch(w.nodes[5:], time.Second), w.nodes[4:])
		})
	}
}

// Node 4 is an honest non-member, so the non-members do not agree on the false end.
func TestFalseEndOfLaterCommitteeStopsNoActiveEpoch(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 9)
	w.linkAllPairs(w.nodes)
	for _, n := range w.nodes[:4] {
		w.corruptNode(n, strategy{"unknown successor", func(*node, *chainEpoch, uint64) []beacon.Message {
			return []beacon.Message{{Key: beacon.Key{Epoch: 1, Round: 1}, Kind: beacon.KindLastRound, Successor: 99}}
		}}, 50*time.Millisecond)
	}
	first := w.startEpoch(w.nodes[5:], time.Second)
	w.announceCertifiedEpoch(w.Now().Add(time.Hour))
	require.NoError(t, w.run(10*time.Second))
	w.requireDelay(t, first, 10, first.members, time.Second)
}

// requireEndAtMissedClockPacedEpoch is requireEndAtMissedChainPacedEpoch for a clock-paced inserted epoch.
func (w *world) requireEndAtMissedClockPacedEpoch(t *testing.T, first *chainEpoch, returning []*node) (inserted, successor *chainEpoch) {
	t.Helper()
	successor = w.announceEpoch(2, w.nodes[:4], w.Now().Add(2*time.Minute), time.Second)
	w.certifyEpoch(successor, chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(returning, (*node).crash, nil)
	inserted = w.announceEpoch(3, w.nodes[:4], w.Now().Add(30*time.Second), time.Second)
	w.certifyEpoch(inserted, chain.OutcomeSuccess)
	require.NoError(t, w.run(3*time.Minute))
	startWithoutEpoch(returning, inserted)
	require.NoError(t, w.run(2*time.Minute))
	w.requireLastRound(t, first, first.countDueRounds(inserted.Start.Add(-time.Nanosecond)))
	return inserted, successor
}

// More than f members have skipped the cancelled epoch, so they keep stating its start as the end.
func TestMembersThatSkippedCancelledEpochSpreadNoOldEnd(t *testing.T) {
	for _, test := range []struct{ nodeCount, memberCount, returningCount int }{{8, 4, 2}, {8, 4, 3}, {16, 10, 6}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			w, members := newLinkedWorld(test.nodeCount, test.memberCount)
			first, returning := w.startEpoch(members, time.Second), members[:test.returningCount]
			for _, n := range returning {
				for _, peer := range filterNodes(w.nodes, func(peer *node) bool { return peer != n }) {
					w.addLink(n, peer, false)
				}
			}
			skipped, successor := w.requireEndAtMissedClockPacedEpoch(t, first, returning)
			w.cancelEpoch(skipped)
			require.NoError(t, w.run(time.Minute))
			w.requireLastRound(t, first, first.countDueRounds(successor.Start.Add(-time.Nanosecond)))
		})
	}
}

func startWithoutEpoch(nodes []*node, skipped *chainEpoch) {
	for _, n := range nodes {
		n.skippedEpoch = skipped
		n.start()
	}
}

// All members miss the replacement of a cancelled epoch, which has the same start. The last two reach only the first two.
func TestEndHoldsIfMembersThatSkippedReplacementStateIt(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first := w.startEpoch(members, time.Second)
	w.linkAllPairs(members)
	cancelled := w.announceCertifiedEpoch(w.Now().Add(time.Minute))
	w.announceCertifiedEpoch(w.Now().Add(2 * time.Minute))
	w.cancelEpoch(cancelled)
	applyToEach(members[:2], (*node).crash, nil)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(members[2:], (*node).crash, nil)
	replacement := w.announceCertifiedEpoch(cancelled.Start)
	require.NoError(t, w.run(3*time.Minute))
	startWithoutEpoch(members[:2], replacement)
	require.NoError(t, w.run(time.Minute))
	applyToEach(w.nodes[:4], (*node).crash, nil)
	startWithoutEpoch(members[2:], replacement)
	require.NoError(t, w.run(time.Minute))
	w.requireLastRound(t, first, first.countDueRounds(replacement.Start.Add(-time.Nanosecond)))
}

// Two members without links to the active committee state the start of a cancelled epoch. The other two hold that cancellation,
// but have missed the next epoch.
func TestEndHoldsIfEpochAfterCancelledCauseIsMissed(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first := w.startEpoch(members, time.Second)
	w.linkAllPairs(members)
	cancelled := w.announceCertifiedEpoch(w.Now().Add(time.Minute))
	w.announceCertifiedEpoch(w.Now().Add(2 * time.Minute))
	applyToEach(members[:2], (*node).crash, nil)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(members[2:], (*node).crash, nil)
	missed := w.announceCertifiedEpoch(cancelled.Start.Add(time.Second))
	require.NoError(t, w.run(3*time.Minute))
	startWithoutEpoch(members[:2], cancelled)
	require.NoError(t, w.run(3*time.Minute))
	w.blockLinksBetween(w.nodes[:6])
	w.blockConnections(w.nodes[:6], func(_, higher int) bool { return higher >= 4 })
	// Three non-members are too few to state an end.
	w.nodes[0].crash()
	require.NoError(t, w.run(10*time.Second))
	w.cancelEpoch(cancelled)
	require.NoError(t, w.run(2*maxReplayDelay))
	startWithoutEpoch(members[2:], missed)
	require.NoError(t, w.run(repairTimeout))
	w.requireLastRound(t, first, first.countDueRounds(missed.Start.Add(-time.Nanosecond)))
}

// The statements from before the cut name the start of the later epoch.
func TestStatementsFromBeforeAnInsertionLeaveNoStatedEnd(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first := w.startEpoch(members, time.Second)
	w.announceCertifiedEpoch(w.Now().Add(time.Hour))
	require.NoError(t, w.run(10*time.Second))
	w.partition(members[:1])
	w.announceCertifiedEpoch(w.Now().Add(20 * time.Second))
	require.NoError(t, w.run(40*time.Second))
	if status, err := members[0].process.service.GetEpochStatus(first.Number); err != nil || status.MissingCount == 0 || status.MaxStatedRound != 0 {
		t.Fatalf("the status is %+v (%v), expected missing rounds and MaxStatedRound 0", status, err)
	}
}

// announceCertifiedEpoch adds a clock-paced epoch of the first four nodes.
func (w *world) announceCertifiedEpoch(start time.Time) *chainEpoch {
	epoch := w.announceEpoch(uint64(len(w.epochs)+1), w.nodes[:4], start, time.Second)
	w.certifyEpoch(epoch, chain.OutcomeSuccess)
	return epoch
}

func (w *world) linkAllPairs(nodes []*node) {
	for index, n := range nodes {
		for _, peer := range nodes[:index] {
			w.addLink(n, peer, false)
		}
	}
}

func TestEndHoldsIfInsertedSuccessorIsChainPaced(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	w.requireEndAtMissedChainPacedEpoch(t, w.startEpoch(members, time.Second), members[:2])
}

// requireEndAtMissedChainPacedEpoch announces a clock-paced successor of first, and runs a chain-paced epoch before it while
// returning are down. It checks that first gets no further round after their return.
func (w *world) requireEndAtMissedChainPacedEpoch(t *testing.T, first *chainEpoch, returning []*node) (inserted, successor *chainEpoch) {
	t.Helper()
	successor = w.announceEpoch(uint64(len(w.epochs)+1), w.nodes[:4], w.Now().Add(2*time.Minute), time.Second)
	w.certifyEpoch(successor, chain.OutcomeSuccess)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(returning, (*node).crash, nil)
	inserted = w.announceEpoch(successor.Number+1, w.nodes[:4], w.Now().Add(30*time.Second), chainPaced)
	w.adopted = inserted
	w.certifyEpoch(inserted, chain.OutcomeSuccess)
	require.NoError(t, w.run(30*time.Second))
	require.NoError(t, w.runBlocks(3, time.Second))
	w.adopted = nil
	require.NoError(t, w.run(3*time.Minute))
	lastRound := w.nodes[0].highestRounds[first.Number]
	startWithoutEpoch(returning, inserted)
	require.NoError(t, w.run(2*time.Minute))
	w.requireLastRound(t, first, lastRound)
	return inserted, successor
}

// staggerCancellation sends the cancellation to one node per second.
func (w *world) staggerCancellation(t *testing.T, cancelled *chainEpoch) {
	t.Helper()
	stopChainNodes(w.nodes)
	w.cancelEpoch(cancelled)
	for _, n := range w.nodes {
		n.isChainDown = false
		n.scheduleReplay()
		require.NoError(t, w.run(time.Second))
	}
}

// Nodes that still lack the cancellation state a lower bound, which the others must not take for a missed epoch.
func TestStaggeredCancellationOfChainPacedEpochMovesTheEnd(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first := w.startEpoch(members, time.Second)
	cancelled := w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(20, time.Second))
	w.adopted = nil
	third := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(10*time.Second))
	w.staggerCancellation(t, cancelled)
	require.NoError(t, w.run(time.Minute))
	w.requireLastRound(t, first, first.countDueRounds(third.Start.Add(-time.Nanosecond)))
}

// The returning members hold a cancelled chain-paced epoch, and have missed its retry. The chain later cancels the retry too.
func TestEndHoldsIfRetryOfCancelledChainPacedEpochIsMissed(t *testing.T) {
	for name, test := range map[string]struct{ nodeCount, memberCount, returningCount int }{
		"2 of 4 members":                {8, 4, 2},
		"4 of 10 members":               {30, 10, 4},
		"only non-members know the end": {60, 10, 10},
	} {
		t.Run(name, func(t *testing.T) {
			w, members := newLinkedWorld(test.nodeCount, test.memberCount)
			first := w.startEpoch(members, time.Second)
			cancelled := w.startChainPacedEpoch(w.nodes[:4])
			require.NoError(t, w.runBlocks(3, time.Second))
			w.adopted = nil
			w.cancelEpoch(cancelled)
			retry, successor := w.requireEndAtMissedChainPacedEpoch(t, first, members[:test.returningCount])
			w.staggerCancellation(t, retry)
			require.NoError(t, w.run(repairTimeout))
			w.requireLastRound(t, first, first.countDueRounds(successor.Start.Add(-time.Nanosecond)))
		})
	}
}

// All members have skipped the cancelled epoch, and have no connection to f+1 members of the active one.
func TestCommitteeThatSkippedAnEpochFollowsItsCancellation(t *testing.T) {
	w, members := newLinkedWorld(60, 10)
	first := w.startEpoch(members, time.Second)
	skipped, successor := w.requireEndAtMissedChainPacedEpoch(t, first, members)
	w.cancelEpoch(skipped)
	require.NoError(t, w.run(repairTimeout))
	w.requireLastRound(t, first, first.countDueRounds(successor.Start.Add(-time.Nanosecond)))
}

// runHaltBeforeTwoHandovers stops three of four members before a clock-paced successor, which the first skippingCount of them skip.
// They return after a chain-paced epoch has followed it. lastRound is the scheduled end of first.
func (w *world) runHaltBeforeTwoHandovers(t *testing.T, members []*node, skippingCount int) (first *chainEpoch, lastRound uint64) {
	t.Helper()
	first = w.startEpoch(members, time.Second)
	w.linkAllPairs(w.nodes)
	require.NoError(t, w.run(5*time.Second))
	applyToEach(members[:skippingCount], (*node).crash, nil)
	successor := w.announceCertifiedEpoch(w.Now().Add(20 * time.Second))
	require.NoError(t, w.run(5*time.Second))
	applyToEach(members[skippingCount:3], (*node).crash, nil)
	require.NoError(t, w.run(30*time.Second))
	w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(10, time.Second))
	startWithoutEpoch(members[:skippingCount], successor)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(members[skippingCount:3], (*node).start, nil)
	require.NoError(t, w.run(repairTimeout))
	return first, first.countDueRounds(successor.Start.Add(-time.Nanosecond))
}

func TestChainPacedEpochAfterSuccessorKeepsScheduledEnd(t *testing.T) {
	for _, skippingCount := range []int{0, 2} {
		w, members := newLinkedWorld(8, 4)
		first, lastRound := w.runHaltBeforeTwoHandovers(t, members, skippingCount)
		w.requireLastRound(t, first, lastRound)
	}
}

// The returning node is in no committee, and its only peer cannot dispute the end. It dials the active committee only for a confirmation.
func TestNodeOutsideCommitteesConfirmsEndAfterChainPacedEpoch(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 9)
	returning := w.nodes[8]
	w.linkAllPairs(w.nodes[:8])
	w.addLink(returning, w.nodes[0], false)
	first := w.startEpoch(w.nodes[4:8], time.Second)
	w.announceCertifiedEpoch(w.Now().Add(time.Minute))
	require.NoError(t, w.run(10*time.Second))
	returning.crash()
	inserted := w.announceCertifiedEpoch(w.Now().Add(20 * time.Second))
	require.NoError(t, w.run(time.Minute))
	startWithoutEpoch([]*node{returning}, inserted)
	require.NoError(t, w.run(20*time.Second))
	w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(30, time.Second))
	w.requireLastRound(t, first, first.countDueRounds(inserted.Start.Add(-time.Nanosecond)))
}

func TestUnchangedCommitteeKeepsScheduledEndAfterChainPacedEpoch(t *testing.T) {
	w, members := newLinkedWorld(4, 4)
	first, lastRound := w.runHaltBeforeTwoHandovers(t, members, 0)
	require.KnownBug(t, "ends-13", w.checkProduced(first, lastRound))
}

// Fewer than t members hold the clock-paced successor.
func TestMembersThatReturnInChainPacedEpochSignDueRounds(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first, lastRound := w.runHaltBeforeTwoHandovers(t, members, 3)
	require.KnownBug(t, "ends-14", w.checkProduced(first, lastRound))
}

// Three of four members hold the cancelled epoch as eligible, and their chain nodes no longer send it.
func TestMembersThatMissedCancellationSignDueRounds(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first := w.startEpoch(members, time.Second)
	cancelled := w.announceCertifiedEpoch(w.Now().Add(20 * time.Second))
	require.NoError(t, w.run(5*time.Second))
	applyToEach(members[:3], (*node).crash, nil)
	w.cancelEpoch(cancelled)
	successor := w.announceCertifiedEpoch(w.Now().Add(30 * time.Second))
	require.NoError(t, w.run(time.Minute))
	startWithoutEpoch(members[:3], cancelled)
	require.NoError(t, w.run(repairTimeout))
	lastRound := first.countDueRounds(successor.Start.Add(-time.Nanosecond))
	for _, n := range members[:3] {
		if status, err := n.process.service.GetEpochStatus(first.Number); err != nil || status.MaxStatedRound != lastRound {
			t.Fatalf("node %d has status %+v (%v), expected MaxStatedRound %d", n.index, status, err, lastRound)
		}
	}
	require.KnownBug(t, "ends-12", w.checkProduced(first, lastRound))
}

func (w *world) checkProduced(epoch *chainEpoch, round uint64) error {
	if !w.produced[epoch.getKey(round)] {
		return fmt.Errorf("no node has served round %d of epoch %d", round, epoch.Number)
	}
	return nil
}
