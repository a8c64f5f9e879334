//go:build e2e

package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// sharedCoreSlowdown makes a healthy beacon with a period of 1 s use about half of each member's CPU time.
const sharedCoreSlowdown = 120

func sumCPUTime(nodes []*node) (total time.Duration) {
	for _, n := range nodes {
		total += n.usage.cpuTime
	}
	return total
}

// measureCPUTime runs for duration, and returns the CPU time that nodes would have used without a slowdown.
func (w *world) measureCPUTime(t *testing.T, nodes []*node, duration time.Duration) time.Duration {
	t.Helper()
	before := sumCPUTime(nodes)
	require.NoError(t, w.run(duration))
	return (sumCPUTime(nodes) - before) / time.Duration(w.slowdown)
}

func TestSlowMembersRecoverFromAPause(t *testing.T) {
	t.Parallel()
	w, members := newLinkedWorld(70, 70)
	w.startEpoch(members, time.Second)
	w.slowdown = sharedCoreSlowdown
	require.NoError(t, w.run(10*time.Second))
	for _, n := range members[17:] {
		n.pause(15 * time.Second)
	}
	w.overloadedUntil = w.Now().Add(45 * time.Second)
	require.NoError(t, w.run(75*time.Second))
	require.NoError(t, w.waitForAllRounds(5*time.Second))
}

// Other work, such as a ceremony, leaves the beacon less CPU time than it needs. It must not demand more than before.
func TestOverloadDoesNotMultiplyTheWork(t *testing.T) {
	t.Parallel()
	const duration = 40 * time.Second
	w, members := newLinkedWorld(70, 70)
	w.startEpoch(members, time.Second)
	healthy := w.measureCPUTime(t, members, duration)
	w.slowdown = 3 * sharedCoreSlowdown
	w.overloadedUntil = w.Now().Add(2 * duration)
	total := w.measureCPUTime(t, members, duration)
	w.slowdown = sharedCoreSlowdown
	total += w.measureCPUTime(t, members, duration)
	if ratio := float64(total) / float64(2*healthy); ratio > 1.25 {
		t.Errorf("late rounds took %.2f times the CPU time of timely ones, expected at most 1.25", ratio)
	}
	require.NoError(t, w.waitForAllRounds(5*time.Second))
}

func TestBurstOfReleasesCausesFewRequests(t *testing.T) {
	t.Parallel()
	const roundCount, maxRequestsPerRound = 120, 5
	for _, slowdown := range []int{16, 40} {
		w, members := newLinkedWorld(150, 150)
		for _, n := range members[:49] {
			w.corruptNode(n, silence, time.Hour)
		}
		w.startChainPacedEpoch(members)
		w.slowdown = slowdown
		w.finalizeBlocks(roundCount)
		// The timeout is about twice the CPU time that a member needs for that many single rounds.
		require.NoError(t, w.waitForAllRounds(time.Duration(slowdown)*time.Second))
		if count := sumCounters(members[49:]).Requests / 101; count > roundCount*maxRequestsPerRound {
			t.Errorf("at slowdown %d a member sent %d requests, expected at most %d", slowdown, count, roundCount*maxRequestsPerRound)
		}
	}
}

func TestCPUQuotaDoesNotPauseBackfill(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{75 * time.Millisecond, 90 * time.Millisecond} {
		w, members := newLinkedWorld(14, 14)
		throttled := members[13]
		w.startEpoch(members, time.Second)
		throttled.crash()
		require.NoError(t, w.run(250*time.Second))
		throttled.start()
		w.repeatEvery(100*time.Millisecond, func() { throttled.pause(pause) })
		// 250 rounds take 8 s at the highest rate of backfill.
		if err := w.waitForAllRounds(20 * time.Second); err != nil {
			t.Errorf("with a pause of %v in every 100 ms: %v", pause, err)
		}
	}
}
