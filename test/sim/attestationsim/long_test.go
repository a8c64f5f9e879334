//go:build e2e

package attestationsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	seedCount      = 500
	checksCoverage = true
)

// requireCompletion logs the simulated time and the highest use of an honest node, and returns the latter.
func (w *world) requireCompletion(t *testing.T, step string, timeout time.Duration) usage {
	t.Helper()
	duration, err := w.measureCompletion(timeout)
	require.NoError(t, err)
	used := w.takeUsage()
	t.Logf("%s: %s; at most %d frames and %s of CPU time on a node", step, duration, used.frameCount, used.cpuTime.Round(time.Millisecond))
	return used
}

func listIndexes(first, count int) (indexes []uint64) {
	for offset := range count {
		indexes = append(indexes, uint64(first+offset))
	}
	return indexes
}

func listEveryThird(nodes []*node) (selected []*node) {
	for index := 2; index < len(nodes)-1; index += 3 {
		selected = append(selected, nodes[index])
	}
	return selected
}

// The committees are disjoint, so the old one has no reason but the handover to stay connected.
func TestLargeCommitteeHandsOverWithoutADial(t *testing.T) {
	for name, test := range map[string]struct {
		strategy strategy
		timeout  time.Duration
	}{"healthy": {nil, time.Second}, "f silent": {staySilent, 2 * time.Second}, "f invalid": {corruptPartials, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, sim.Counters{}, 1100)
			w.corruptNodes(listEveryThird(w.nodes[:1000]), func() strategy { return test.strategy })
			first := w.startEpoch(w.prepareEpoch(w.nodes[:1000], 1))
			second := w.prepareEpoch(w.nodes[1000:], 1)
			w.takeUsage()
			w.releaseMessages(first, 0)
			w.requireCompletion(t, "one message", 10*test.timeout)
			w.startEpoch(second)
			w.requireCompletion(t, "handover", test.timeout)
			w.RunFor(time.Second)
			if w.nodes[0].isConnected[1] {
				t.Error("the old committee is still connected")
			}
			if count := w.counters["collector dialed"]; count > 0 {
				t.Errorf("the members dialed %d collectors, expected none", count)
			}
		})
	}
}

func TestBurstOfMessagesStaysWithinTheCPUShare(t *testing.T) {
	for _, memberCount := range []int{4, 50} {
		w := newWorld(1, sim.Counters{}, memberCount+20)
		e := w.startEpoch(w.prepareEpoch(w.nodes[:memberCount], 6))
		w.takeUsage()
		start := w.Elapsed()
		w.releaseMessages(e, listIndexes(0, attestation.MaxUnsignedMessages+100)...)
		used := w.requireCompletion(t, "burst", time.Minute)
		if limit := (w.Elapsed()-start)/4 + 300*time.Millisecond; used.cpuTime > limit || w.counters["release refused"] == 0 {
			t.Errorf("a node used %s of CPU time, limit %s; counters:\n%s", used.cpuTime, limit, w.counters)
		}
	}
}

// The reserves are empty at first, as after the transfer of a transcript.
func TestHandoverAndMessagesExhaustNoBudget(t *testing.T) {
	const heaviestWeight = (chain.MaxTotalWeight - 1) / 3
	for name, test := range map[string]struct {
		weights      []int
		messageCount int
	}{
		"fewest members": {[]int{heaviestWeight, heaviestWeight, heaviestWeight, 1}, 100},
		"highest rate":   {[]int{1, 1, 1, 1}, attestation.MaxUnsignedMessages},
		"most members":   {append(slices.Repeat([]int{1}, chain.MaxWeightedCommitteeSize-2), heaviestWeight, 733), 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, sim.Counters{}, len(test.weights)+20)
			first := w.announceEpoch(w.nodes[:len(test.weights)], 1, chain.ChainPaced, 0)
			first.announcement.Weights = test.weights
			totalWeight := first.announcement.TotalWeight()
			first.announcement.Threshold = totalWeight - 2*((totalWeight-1)/3)
			w.startEpoch(w.adoptEpoch(first))
			second := w.prepareEpoch(w.nodes[len(test.weights):], 1)
			for _, n := range w.nodes {
				n.process.budgets.Charge(chain.ValidatorID{}, budget.PeerBurst+budget.SharedBurst)
			}
			w.releaseMessages(first, listIndexes(0, test.messageCount)...)
			w.requireCompletion(t, "messages", 5*time.Minute)
			w.startEpoch(second)
			w.requireCompletion(t, "handover", 10*time.Second)
			if count := w.counters["peer throttled"]; count > 0 {
				t.Errorf("%d charges found their peer's budget exhausted, expected none", count)
			}
		})
	}
}

// Fewer than t members have the releases, so all attempts fail until the others' chain nodes return.
func TestStalledMessagesSendFewFramesAndRecover(t *testing.T) {
	const duration = 2 * time.Minute
	w := newWorld(1, sim.Counters{}, 40)
	e := w.startEpoch(w.prepareEpoch(w.nodes, 1))
	w.RunFor(time.Second)
	for _, n := range w.nodes[e.announcement.Threshold-1:] {
		n.isChainDown = true
	}
	w.releaseMessages(e, listIndexes(0, 1000)...)
	w.RunFor(10 * time.Second)
	w.takeUsage()
	w.RunFor(duration)
	if used, limit := w.takeUsage(), 260*int(duration/time.Second); used.frameCount > limit {
		t.Errorf("a node sent %d frames in %s, limit %d", used.frameCount, duration, limit)
	}
	for _, n := range w.nodes {
		n.isChainDown = false
		n.readChain()
	}
	w.requireCompletion(t, "recovery", 30*time.Second)
}

// The peers' budgets, which would slow the flood, are not simulated.
func TestFloodOfForgedHandoversDelaysNoAttestation(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 150)
	malicious := listEveryThird(w.nodes)
	w.corruptNodes(malicious, func() strategy { return staySilent })
	w.startEpoch(w.prepareEpoch(w.nodes, 1))
	second := w.prepareEpoch(w.nodes, 1)
	for _, n := range malicious {
		n.floodHandovers(time.Second)
	}
	w.RunFor(3 * time.Second)
	w.takeUsage()
	start := w.Elapsed()
	w.releaseMessages(w.startEpoch(second), listIndexes(0, 20)...)
	used := w.requireCompletion(t, "handover and 20 messages", 10*time.Second)
	if limit := (w.Elapsed()-start)/4 + 300*time.Millisecond; used.cpuTime > limit {
		t.Errorf("a node used %s of CPU time, limit %s", used.cpuTime, limit)
	}
}

// The node has only the first and the last epoch, no release, and lying neighbours.
func TestSweepObtainsALongHistory(t *testing.T) {
	w := newWorld(1, sim.Counters{}, 12)
	away := w.nodes[11]
	liarCount := 0
	w.corruptNodes([]*node{away.neighbours[0].node, away.neighbours[1].node}, func() strategy {
		liarCount++
		return []strategy{withholdPages, padPages}[liarCount%2]
	})
	members := w.listHonest()[:4]
	last := w.startEpoch(w.prepareEpoch(members, 1))
	away.crash()
	away.skipsHistory = true
	for range 300 {
		last = w.startEpoch(w.prepareEpoch(members, 1))
	}
	w.releaseMessages(last, listIndexes(0, 3000)...)
	w.requireCompletion(t, "production", 2*time.Minute)
	away.start()
	away.process.releaseCounts[last.getNumber()] = len(last.messages)
	w.requireCompletion(t, "catch-up", time.Minute)
}
