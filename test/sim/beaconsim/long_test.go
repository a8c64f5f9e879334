//go:build e2e

package beaconsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

const (
	seedCount         = 150
	replayedSeedCount = 6
	checksCoverage    = true
)

func TestThresholdMembersSufficeWhenTheOthersAreSilent(t *testing.T) {
	w, members := newLinkedWorld(60, 40)
	for _, n := range members[14:] {
		w.corruptNode(n, silence, time.Hour)
	}
	w.requireDelay(t, w.startEpoch(members, 2*time.Second), 1000, members[:14], 1500*time.Millisecond)
}

func TestHealRepairsMissedRoundsWithoutWaitingForTheBackoff(t *testing.T) {
	w, members := newLinkedWorld(100, 16)
	w.startEpoch(members, defaultPeriod)
	w.partition(w.nodes[:50])
	require.NoError(t, w.run(20*time.Minute))
	w.startEpoch(members, defaultPeriod)
	require.NoError(t, w.run(20*time.Minute))
	w.partition(nil)
	require.NoError(t, w.waitForAllRounds(15*time.Second))
}

func TestMemberWithoutTheNextAnnouncementBacksOff(t *testing.T) {
	w, members := newLinkedWorld(150, 150)
	w.startEpoch(members, defaultPeriod)
	members[0].isChainDown = true
	w.startEpoch(members, defaultPeriod)
	for _, maxFrameCount := range []uint64{4000, 1000} {
		before := sumCounters(members[:1]).Requests
		require.NoError(t, w.run(400*time.Second))
		frameCount := sumCounters(members[:1]).Requests - before
		if t.Logf("%d requests in 400 s", frameCount); frameCount > maxFrameCount {
			t.Errorf("expected at most %d requests", maxFrameCount)
		}
	}
}

func TestRequestFloodStaysWithinTheBudgets(t *testing.T) {
	const duration = time.Minute
	w, members := newLinkedWorld(20, 10)
	// The victim is the only running honest member of an earlier epoch, so the rounds of that epoch stay incomplete.
	victim, flooders := members[0], members[1:4]
	applyToEach(w.nodes[4:10], (*node).crash, nil)
	w.certifyEpoch(w.announceEpoch(1, slices.Concat(w.nodes[4:10], members[:4]), w.Now().Add(-6*time.Hour), time.Second), chain.OutcomeSuccess)
	for _, n := range flooders {
		w.corruptNode(n, earlyRequests, 5*time.Millisecond)
	}
	epoch := w.startEpoch(members, 5*time.Second)
	w.requireDelay(t, epoch, uint64(duration/epoch.BeaconPeriod), []*node{victim}, time.Second)

	flooderCount := time.Duration(len(flooders))
	limit := budget.SharedBurst + flooderCount*budget.PeerBurst + (budget.SharedRate+flooderCount*budget.PeerRate)*(w.Elapsed()/time.Second) //nolint:durationcheck // The factors are counts.
	if victim.usage.cpuTime > limit || w.counters["malicious sender throttled"] == 0 {
		t.Errorf("the victim used %s of CPU time, expected at most %s; counters:\n%s", victim.usage.cpuTime, limit, w.counters)
	}
	if count := w.counters["honest sender throttled"]; count > 0 {
		t.Errorf("honest senders were throttled %d times", count)
	}
}

// The members charge each other for signatures, and read nothing from a peer in debt.
func TestBackfillDelaysNoCurrentRoundAndThrottlesNoMember(t *testing.T) {
	for _, memberCount := range []int{7, 40} {
		w, members := newLinkedWorld(60, memberCount)
		epoch := w.startChainPacedEpoch(members)
		w.finalizeBlocks(20_000)
		require.NoError(t, w.run(10*time.Second))
		w.requireBlockDelay(t, 300, 200*time.Millisecond, w.nodes, 600*time.Millisecond)
		status, err := members[0].process.service.GetEpochStatus(epoch.Number)
		require.NoError(t, err)
		if throttledCount := w.counters["honest sender throttled"]; throttledCount > 0 || status.MissingCount > 18_500 {
			t.Errorf("with %d members, %d reads were throttled and %d rounds are missing, expected 0 and at most 18500",
				memberCount, throttledCount, status.MissingCount)
		}
	}
}

// Each timer that fires adds work, so an overload must not sustain itself.
func TestBurstOfReleasesDrainsOnSlowMembers(t *testing.T) {
	w, members := newLinkedWorld(250, 150)
	for _, n := range members[:49] {
		w.corruptNode(n, silence, time.Hour)
	}
	w.startChainPacedEpoch(members)
	w.slowdown = 4
	w.finalizeBlocks(120)
	require.NoError(t, w.runBlocks(15, 200*time.Millisecond))
	w.requireBlockDelay(t, 25, 200*time.Millisecond, members[49:], 600*time.Millisecond)
	require.NoError(t, w.waitForAllRounds(time.Second))
}
