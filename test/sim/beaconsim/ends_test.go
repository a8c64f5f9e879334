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
		for _, n := range members[:3] {
			w.corruptNode(n, strategy{"false end", func(*node, *chainEpoch, uint64) []beacon.Message {
				return []beacon.Message{{Key: first.getKey(falseEnd), Kind: beacon.KindLastRound}}
			}}, 50*time.Millisecond)
		}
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
	if highest, lastRound := w.nodes[0].highestRounds[first.Number], first.countDueRounds(third.Start.Add(-time.Nanosecond)); highest != lastRound {
		t.Fatalf("the highest round is %d, expected the last one, %d", highest, lastRound)
	}

	applyToEach(informed, (*node).crash, nil)
	w.cancelEpoch(third)
	require.NoError(t, w.run(40*time.Second))
	w.requireDelay(t, first, 5, stale, deliveryTimeout)
}

// No member knows the end, and statements of non-members do not count.
func TestCommitteeWithoutChainNodesStopsAtTheEnd(t *testing.T) {
	w, members := newLinkedWorld(12, 4)
	first := w.startEpoch(members, time.Second)
	for _, n := range members {
		n.isChainDown = true
	}
	second := w.startEpoch(w.nodes[:4], time.Second)
	require.NoError(t, w.run(time.Minute))
	var violation error
	if highest, lastRound := w.nodes[0].highestRounds[first.Number], first.countDueRounds(second.Start.Add(-time.Nanosecond)); highest > lastRound {
		violation = fmt.Errorf("the highest round is %d, expected the last one, %d", highest, lastRound)
	}
	require.KnownBug(t, "retention-1", violation)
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
