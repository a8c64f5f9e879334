package beaconsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// weighting says which members carry the faulty weight. Its value names a coverage counter.
type weighting string

const (
	equalWeights weighting = ""
	// heavyFaults gives the few malicious members as much weight as f allows.
	heavyFaults weighting = "faulty weight on the heaviest"
	// lightFaults gives each the weight 1, and they may be half of the members.
	lightFaults weighting = "faulty weight on the lightest"

	maxDrawnWeight = 12
)

// countMaliciousNodes leaves three honest members, because no weight exceeds f.
func (k weighting) countMaliciousNodes(memberCount int) int {
	if k == lightFaults {
		return min(memberCount/2, memberCount-3)
	}
	return (memberCount - 1) / 3
}

// applyWeights makes the announcement one of version 3, unless the world has equal weights.
func (w *world) applyWeights(announcement *chain.Announcement, members []*node, period time.Duration) {
	switch {
	case w.fixedWeights != nil:
		announcement.Weights = w.fixedWeights
	case w.weighting != equalWeights:
		announcement.Weights = w.drawWeights(members)
	default:
		return
	}
	total := 0
	for _, weight := range announcement.Weights {
		total += weight
	}
	announcement.ProtocolVersion = chain.ProtocolVersion3
	announcement.BeaconPeriod = chain.BeaconPeriod(period)
	announcement.Threshold = total - 2*((total-1)/3)
}

func (w *world) drawWeights(members []*node) []int {
	w.counters[string(w.weighting)]++
	weights := make([]int, len(members))
	var honest, malicious []int
	honestWeight := 0
	for index, n := range members {
		weights[index] = 1
		if n.isMalicious {
			malicious = append(malicious, index)
			continue
		}
		honest = append(honest, index)
		weights[index] += w.Rand.IntN(1 + w.Rand.IntN(maxDrawnWeight))
		honestWeight += weights[index]
	}
	faultyWeight := len(malicious)
	for ; w.weighting == heavyFaults && len(malicious) > 0 && 2*(faultyWeight+1) < honestWeight; faultyWeight++ {
		weights[malicious[faultyWeight%len(malicious)]]++
	}
	total := honestWeight + faultyWeight
	for ; max(faultyWeight, slices.Max(weights)) > (total-1)/3; total++ {
		weights[slices.MinFunc(honest, func(a, b int) int { return weights[a] - weights[b] })]++
	}
	return weights
}

// weighNodes counts a node outside the committee as 1.
func (e *chainEpoch) weighNodes(nodes []*node) (weight int) {
	for _, n := range nodes {
		if index := slices.Index(e.members, n); index >= 0 {
			weight += e.getWeight(index + 1)
		} else {
			weight++
		}
	}
	return weight
}

// weighHeaviest returns the most weight that one of nodes does not count among its peers' clocks.
func (e *chainEpoch) weighHeaviest(nodes []*node) (weight int) {
	for index := range nodes {
		weight = max(weight, e.weighNodes(nodes[index:index+1]))
	}
	return weight
}

func (e *chainEpoch) weighMatching(nodes []*node, matches func(*node) bool) int {
	return e.weighNodes(filterNodes(nodes, matches))
}

func TestRandomWeightedScenarios(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 1, Count: seedCount}, func(seed uint64, counters sim.Counters) error {
		weighting := []weighting{heavyFaults, lightFaults}[seed/2%2]
		if seed%2 == 0 {
			return runClockPacedEpochs(newRandomWorld(seed, counters, strategies, weighting)).err
		}
		return runChainPacedEpochs(newRandomWorld(seed, counters, chainPacedStrategies, weighting)).err
	})
	if checksCoverage && !sim.HasSeedOverride() {
		require.NoError(t, counters.RequireCoverage(3, string(heavyFaults), string(lightFaults), "block delivery checked",
			"delivery checked with exactly the threshold", "invalid partial found", "partial signature proxied", "round signed ahead"))
	}
}

func TestRoundsAreTimelyWithHalfOfTheMembersSilentOrLying(t *testing.T) {
	const blockCount = 200
	for _, s := range []strategy{silence, invalidRounds, invalidPartials} {
		w, members := newLinkedWorld(60, 40)
		w.weighting = lightFaults
		for _, n := range members[20:] {
			w.corruptNode(n, s, time.Second)
		}
		epoch := w.startChainPacedEpoch(members)
		require.NoError(t, w.runBlocks(blockCount, time.Second))
		lateCount := 0
		for round := uint64(1); round <= blockCount; round++ {
			servedAt, isServed := members[0].served[epoch.getKey(round)]
			if !isServed {
				t.Fatalf("with the strategy %q, round %d is missing", s.name, round)
			}
			if servedAt.Sub(epoch.getDueTime(round)) > longestRoundTrip+50*time.Millisecond {
				lateCount++
			}
		}
		t.Logf("%s: %d of %d rounds are late", s.name, lateCount, blockCount)
		if lateCount > blockCount/27 {
			t.Errorf("with the strategy %q, %d of %d rounds are late, expected at most 1 in 27", s.name, lateCount, blockCount)
		}
	}
}
