package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const longestRoundTrip = 240 * time.Millisecond

// newLinkedWorld returns a world whose last memberCount nodes, which are leaves of the tree, form the committee.
func newLinkedWorld(nodeCount, memberCount int) (w *world, members []*node) {
	w = newWorld(1, sim.Counters{}, nodeCount)
	members = w.nodes[nodeCount-memberCount:]
	w.drawLinks(randomLinkCount, members)
	return w, members
}

// requireDelay runs through the next roundCount rounds, and checks that each of nodes serves them within maxDelay.
func (w *world) requireDelay(t *testing.T, epoch *chainEpoch, roundCount uint64, nodes []*node, maxDelay time.Duration) {
	t.Helper()
	firstRound := epoch.countDueRounds(w.Now()) + 1
	for round := firstRound; round < firstRound+roundCount; round++ {
		require.NoError(t, w.run(epoch.getDueTime(round).Add(maxDelay).Sub(w.Now())))
		for _, n := range nodes {
			if !n.hasRound(epoch.getKey(round)) {
				t.Fatalf("node %d lacks round %d after %s", n.index, round, maxDelay)
			}
		}
	}
}

func sumCounters(nodes []*node) (total beacon.Counters) {
	for _, n := range nodes {
		counters := n.process.service.GetCounters()
		total.Aggregated += counters.Aggregated
		total.Requests += counters.Requests
		total.Signed += counters.Signed
	}
	return total
}

func TestHealthyRoundNeedsNoRequest(t *testing.T) {
	const roundCount = 10
	for _, regionCount := range []int{3, 1} {
		w, members := newLinkedWorld(100, 31)
		w.getRegionDelay = func(from, to int) time.Duration { return getThreeRegionDelay(from%regionCount, to%regionCount) }
		epoch := w.startEpoch(members, defaultPeriod)
		w.requireDelay(t, epoch, roundCount/2, members, longestRoundTrip+50*time.Millisecond)
		w.requireDelay(t, epoch, roundCount/2, w.nodes, 500*time.Millisecond)
		if total := sumCounters(w.nodes); total.Requests > 0 || total.Aggregated > uint64(3*regionCount*roundCount) {
			t.Fatalf("with %d regions the counters are %+v, expected no request and at most 3 aggregations per round and region", regionCount, total)
		}
	}
}

func TestReserveCollectorsReplaceSilentOnes(t *testing.T) {
	w, members := newLinkedWorld(60, 40)
	for _, n := range members[27:] {
		w.corruptNode(n, silence, time.Hour)
	}
	w.requireDelay(t, w.startEpoch(members, 2*time.Second), 200, members[:27], 550*time.Millisecond+longestRoundTrip)
}

func TestRoundsPassASilentTree(t *testing.T) {
	w, members := newLinkedWorld(200, 16)
	for _, n := range w.nodes[:51] {
		w.corruptNode(n, invalidRounds, defaultPeriod)
	}
	w.requireDelay(t, w.startEpoch(members, defaultPeriod), 10, w.listHonestRunningNodes(), 5*time.Second)
}

func TestClocksAheadSignOnTime(t *testing.T) {
	w, members := newLinkedWorld(10, 10)
	for _, n := range members[:3] {
		w.corruptNode(n, earlyRequests, time.Second)
	}
	for _, n := range members[3:7] {
		n.stepClock(2 * time.Hour)
	}
	// Three members are below the threshold, so each round needs a signature from a clock that is ahead.
	w.requireDelay(t, w.startEpoch(members, defaultPeriod), 10, members[3:], time.Second)
}

func TestEarlyRoundIsVerifiedAfterTheClockStepsPastIt(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 5)
	reader := w.nodes[0]
	w.addLink(reader, w.nodes[1], true)
	reader.stepClock(-time.Hour)
	w.startEpoch(w.nodes[1:], time.Second)
	require.NoError(t, w.run(2*time.Second))
	reader.stepClock(time.Hour)
	require.NoError(t, w.waitForAllRounds(15*time.Second))
}

func TestHaltedEpochIsCompletedAfterItsEnd(t *testing.T) {
	w, members := newLinkedWorld(30, 12)
	first := w.startEpoch(members, time.Second)
	require.NoError(t, w.run(10*time.Second))
	applyToEach(members[:7], (*node).crash, nil)
	w.startEpoch(w.nodes[:12], time.Second)
	require.NoError(t, w.run(10*time.Minute))
	if n, key := w.findMissingRound(w.Now()); n == nil || key.Epoch != first.Number {
		t.Fatal("five members produced rounds with a threshold of six")
	}
	applyToEach(members[:4], (*node).start, nil)
	require.NoError(t, w.waitForAllRounds(45*time.Second))
	applyToEach(members[4:7], (*node).start, nil)
	require.NoError(t, w.run(time.Minute))
	w.checkMeshConnections()
	require.NoError(t, w.err)
}

func TestServedRoundsSurviveAnEpochThatStartsInThePast(t *testing.T) {
	w, members := newLinkedWorld(12, 7)
	first := w.startEpoch(members, time.Second)
	require.NoError(t, w.run(time.Minute))
	w.certifyEpoch(w.announceEpoch(2, members, first.getDueTime(5), time.Second), chain.OutcomeSuccess)
	reader := w.nodes[0]
	reader.crash()
	reader.disk = newDisk()
	reader.start()
	require.NoError(t, w.run(time.Minute))
	w.checkHeldRounds()
	w.checkLostRounds()
	require.NoError(t, w.err)
	if !reader.hasRound(first.getKey(60)) {
		t.Fatal("round 60 of epoch 1 was not fetched again")
	}
}

// BenchmarkRecovery reports the simulated time until every node has the rounds of a six-hour halt.
func BenchmarkRecovery(b *testing.B) {
	for b.Loop() {
		w, members := newLinkedWorld(*validatorCount, *committeeSize)
		w.certifyEpoch(w.announceEpoch(1, members, w.Now().Add(-6*time.Hour), defaultPeriod), chain.OutcomeSuccess)
		require.NoError(b, w.run(maxReplayDelay))
		require.NoError(b, w.waitForAllRounds(time.Hour))
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(w.Elapsed().Seconds(), "s")
		b.ReportMetric(members[0].usage.cpuTime.Seconds(), "member-cpu-s")
		b.ReportMetric(float64(members[0].usage.frameCount), "member-frames")
	}
}
