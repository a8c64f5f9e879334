package beaconsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// requireLastRound checks that no round of epoch after lastRound exists, and that every honest node holds all others.
func (w *world) requireLastRound(t *testing.T, epoch *chainEpoch, lastRound uint64) {
	t.Helper()
	for _, n := range w.listHonestRunningNodes() {
		status, err := n.process.service.GetEpochStatus(epoch.Number)
		if err != nil || status.LastRound != lastRound || status.NewestRound != lastRound || status.MissingCount > 0 {
			t.Fatalf("node %d has status %+v (%v), expected all rounds up to the last one, %d", n.index, status, err, lastRound)
		}
	}
}

// newCommitteeWorld returns four members with links to each other, and four non-members that reach only the first of them.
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
	if lastRound := epoch.countRoundsBefore(successor); highest != lastRound {
		return fmt.Errorf("the highest round is %d, expected the last one, %d", highest, lastRound)
	}
	return nil
}

// The disks of stalledCount members stall before a chain-paced successor starts, so they cannot store its start.
func TestMembersWithStalledDisksStopAtChainPacedSuccessor(t *testing.T) {
	for _, c := range []struct {
		stalledCount int
		duration     time.Duration
	}{{2, 5 * time.Second}, {3, 5 * time.Second}, {2, 2 * time.Minute}, {3, 2 * time.Minute}} {
		t.Run(fmt.Sprintf("stalledCount=%d,duration=%s", c.stalledCount, c.duration), func(t *testing.T) {
			w, members := newCommitteeWorld()
			first := w.startEpoch(members, time.Second)
			w.startChainPacedEpoch(w.nodes[:4])
			endStall := w.stallDisks(members[len(members)-c.stalledCount:])
			require.NoError(t, w.runBlocks(1, 3*time.Second))
			lastRound := members[0].highestRounds[first.Number]
			require.NoError(t, w.run(c.duration))
			endStall()
			require.NoError(t, w.run(time.Minute))
			w.requireLastRound(t, first, lastRound)
		})
	}
}

// The chain cancels a chain-paced successor whose round t members lack, and the other members miss the cancellation.
func TestMembersThatLackACancellationStopNoOtherMember(t *testing.T) {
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

// Exactly t members run.
func TestMemberWhoseClockIsPastTheSuccessorsStartKeepsSigning(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	first, ahead := w.startEpoch(members, time.Second), members[0]
	applyToEach(slices.Concat(members[2:], w.nodes[:4]), (*node).crash, nil)
	ahead.stepClock(time.Hour)
	second := w.announceEpoch(2, w.nodes[:4], w.Now().Add(10*time.Minute), time.Second)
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

func (e *chainEpoch) countRoundsBefore(successor *chainEpoch) uint64 {
	return e.countDueRounds(successor.Start.Add(-time.Nanosecond))
}

// The threshold is 4 of 10. In each case the checker requires that no member signs after the end in its own plan.
func TestOnlyThresholdMembersWithStalePlansExtendAnEpoch(t *testing.T) {
	for _, staleCount := range []int{3, 4, 10} {
		w, members := newLinkedWorld(30, 10)
		first, stale := w.startEpoch(members, time.Second), members[:staleCount]
		stopChainNodes(stale)
		second := w.startEpoch(w.nodes[:10], time.Second)
		require.NoError(t, w.run(time.Minute))
		w.requireDelay(t, second, 5, w.nodes[:20], 2*time.Second)
		if staleCount < first.announcement.Threshold {
			require.NoError(t, w.checkHighestRound(first, second))
		} else {
			w.requireDelay(t, first, 5, stale, 2*time.Second)
		}

		applyToEach(stale, func(n *node) { n.isChainDown = false }, nil)
		w.publishChain()
		require.NoError(t, w.run(deliveryTimeout))
		highest := stale[0].highestRounds[first.Number]
		require.NoError(t, w.waitForAllRounds(time.Minute))
		require.NoError(t, w.run(time.Minute))
		for _, n := range w.nodes {
			status, err := n.process.service.GetEpochStatus(first.Number)
			if err != nil || status.LastRound != first.countRoundsBefore(second) || status.NewestRound != highest {
				t.Fatalf("%d stale members: node %d has status %+v (%v), expected the scheduled end and NewestRound %d", staleCount, n.index, status, err, highest)
			}
		}
	}
}

// The chain nodes of the returning members never send the successor, so their plans end the epoch at the next one.
func TestMembersThatSkipAnEpochSignUpToTheEndInTheirPlans(t *testing.T) {
	for _, returningCount := range []int{3, 7} {
		w, members := newLinkedWorld(60, 10)
		first, returning := w.startEpoch(members, time.Second), members[:returningCount]
		require.NoError(t, w.run(10*time.Second))
		applyToEach(returning, (*node).crash, nil)
		second := w.startEpoch(w.nodes[:10], time.Second)
		require.NoError(t, w.run(time.Minute))
		third := w.startEpoch(w.nodes[10:20], time.Second)
		for _, n := range returning {
			n.skippedEpoch = second
			n.start()
			// Until its chain node has called, the first epoch is the active one on n.
			require.NoError(t, w.run(maxReplayDelay))
		}
		require.NoError(t, w.run(2*time.Minute))
		if returningCount < first.announcement.Threshold {
			require.NoError(t, w.checkHighestRound(first, second))
		} else {
			require.NoError(t, w.checkHighestRound(first, third))
		}
		for round := uint64(1); round <= first.countRoundsBefore(second); round++ {
			w.checkSpread(first.getKey(round), 2*time.Minute, w.nodes, nil)
		}
		require.NoError(t, w.err)
	}
}

// A later epoch is active on every node when the chain releases further rounds of the first.
func TestReleasedRoundsAreSignedAfterASuccessorHasStarted(t *testing.T) {
	for _, period := range []time.Duration{chainPaced, time.Second} {
		w, members := newLinkedWorld(8, 4)
		first := w.startChainPacedEpoch(members)
		require.NoError(t, w.runBlocks(1, time.Second))
		if second := w.startEpoch(w.nodes[:4], period); period == chainPaced {
			w.adopted = second
			require.NoError(t, w.runBlocks(1, time.Second))
		}
		require.NoError(t, w.run(time.Minute))
		w.adopted = first
		w.requireBlockDelay(t, 3, time.Second, w.nodes, deliveryTimeout)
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
	w.requireLastRound(t, first, first.countRoundsBefore(third))
}

// runHaltBeforeTwoHandovers stops three of four members before a clock-paced successor. They return after a chain-paced epoch
// has followed it.
func (w *world) runHaltBeforeTwoHandovers(t *testing.T, members []*node) (first, successor *chainEpoch) {
	t.Helper()
	first = w.startEpoch(members, time.Second)
	w.linkAllPairs(w.nodes)
	require.NoError(t, w.run(5*time.Second))
	successor = w.announceCertifiedEpoch(w.Now().Add(20 * time.Second))
	require.NoError(t, w.run(5*time.Second))
	restart := applyToEach(members[:3], (*node).crash, (*node).start)
	require.NoError(t, w.run(30*time.Second))
	w.startChainPacedEpoch(w.nodes[:4])
	require.NoError(t, w.runBlocks(10, time.Second))
	require.NoError(t, w.run(10*time.Second))
	restart()
	require.NoError(t, w.run(repairTimeout))
	return first, successor
}

func TestChainPacedEpochAfterSuccessorKeepsScheduledEnd(t *testing.T) {
	w, members := newLinkedWorld(8, 4)
	first, successor := w.runHaltBeforeTwoHandovers(t, members)
	w.requireLastRound(t, first, first.countRoundsBefore(successor))
}

// The halt also leaves both later epochs without a round, so the members return before any proof of an earlier end.
func TestUnchangedCommitteeKeepsScheduledEndAfterChainPacedEpoch(t *testing.T) {
	w, members := newLinkedWorld(4, 4)
	first, successor := w.runHaltBeforeTwoHandovers(t, members)
	w.requireLastRound(t, first, first.countRoundsBefore(successor))
}

// With a few of these seeds the chain-paced epoch gets a round before the clock-paced one does, and so stops both earlier
// epochs. Which ones depends on the timing of every frame.
func TestScheduledEndDoesNotDependOnWhichSuccessorSignsFirst(t *testing.T) {
	var violation error
	for seed := uint64(1); seed <= 100 && violation == nil; seed++ {
		w := newWorld(seed, sim.Counters{}, 4)
		w.drawLinks(randomLinkCount, w.nodes)
		first, successor := w.runHaltBeforeTwoHandovers(t, w.nodes)
		status, err := w.nodes[0].process.service.GetEpochStatus(first.Number)
		require.NoError(t, err)
		if expected := first.countRoundsBefore(successor); status.NewestRound != expected {
			violation = fmt.Errorf("with seed %d the newest round is %d, expected %d", seed, status.NewestRound, expected)
		}
	}
	require.KnownBug(t, "ends-16", violation)
}
