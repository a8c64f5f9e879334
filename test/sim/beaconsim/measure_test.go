package beaconsim

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/seats"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const defaultPeriod = 30 * time.Second

var (
	validatorCount = flag.Int("beaconsim.validators", 2000, "number of validators in BenchmarkRounds")
	committeeSize  = flag.Int("beaconsim.committee", 150, "committee size in BenchmarkRounds")
	blockInterval  = flag.Duration("beaconsim.block-interval", time.Second, "time between the blocks in BenchmarkRounds; 0 selects a clock-paced epoch")
	roundCount     = flag.Uint64("beaconsim.rounds", 20, "number of rounds per seed in BenchmarkRounds")
	topology       = flag.String("beaconsim.topology", "", "uniform, cities or percentages such as 60:30:10, in place of three equal regions in BenchmarkRounds")
	lossRate       = flag.Float64("beaconsim.loss", 0, "probability that a frame is retransmitted in BenchmarkRounds")
	stakesPath     = flag.String("beaconsim.stakes", "", "file of stakes from which BenchmarkRounds draws beaconsim.committee seats")
)

// startEpoch announces an epoch that succeeds, and runs until its start.
func (w *world) startEpoch(members []*node, period time.Duration) *chainEpoch {
	epoch := w.announceEpoch(uint64(len(w.epochs)+1), members, w.Now().Add(leadTime), period)
	w.certifyEpoch(epoch, chain.OutcomeSuccess)
	w.RunFor(leadTime - 2*maxClockError)
	return epoch
}

// newMeasuredWorld returns a world with the benchmark's flags and protocol version 3, and its members, the heaviest first.
func newMeasuredWorld(b *testing.B, seed uint64) (w *world, members []*node) {
	w = newWorld(seed, sim.Counters{}, *validatorCount)
	w.lossRate = *lossRate
	w.aggregatePartialTime = uncompressedAggregateTime
	if *topology != "" {
		require.NoError(b, w.setTopology(*topology))
	}
	w.fixedWeights = slices.Repeat([]int{1}, *committeeSize)
	if *stakesPath != "" {
		data, err := os.ReadFile(*stakesPath)
		require.NoError(b, err)
		stakes, err := seats.ReadStakes(bytes.NewReader(data))
		require.NoError(b, err)
		weights, err := chain.DrawSeats(stakes, chain.Hash{byte(seed)}, *committeeSize)
		require.NoError(b, err)
		w.fixedWeights = slices.DeleteFunc(weights, func(weight int) bool { return weight == 0 })
		slices.SortFunc(w.fixedWeights, func(first, second int) int { return second - first })
	}
	members = w.drawNodes(len(w.fixedWeights))
	w.drawLinks(randomLinkCount, members)
	return w, members
}

// countFaultyMembers returns how many of the first weights sum to at most f.
func countFaultyMembers(weights []int) (count int) {
	for remaining := (*committeeSize - 1) / 3; weights[count] <= remaining; count++ {
		remaining -= weights[count]
	}
	return count
}

// group collects the figures of the honest members or the honest non-members.
type group struct {
	delays []time.Duration
	total  usage
}

func (g *group) reportMetrics(b *testing.B, name string) {
	slices.Sort(g.delays)
	for _, percent := range []int{50, 99, 100} {
		b.ReportMetric(float64(g.delays[(len(g.delays)*percent-1)/100].Milliseconds()), fmt.Sprintf("%s-p%d-ms", name, percent))
	}
	count := float64(len(g.delays))
	b.ReportMetric(float64(g.total.frameCount)/count, name+"-frames")
	b.ReportMetric(float64(g.total.wireBytes)/count, name+"-bytes")
	b.ReportMetric(g.total.cpuTime.Seconds()*1000/count, name+"-cpu-ms")
}

// BenchmarkRounds reports the simulated delay of a round across three regions, and its mean cost per node in both
// directions. Each iteration has its own seed.
func BenchmarkRounds(b *testing.B) {
	period := cmp.Or(*blockInterval, 5*time.Second)
	corruptEach := func(w *world, nodes []*node, s strategy) {
		for _, n := range nodes {
			w.corruptNode(n, s, period)
		}
	}
	for _, scenario := range []struct {
		name string
		// faulty holds members of weight f.
		prepare func(w *world, faulty, nonMembers []*node)
	}{
		{"healthy", func(*world, []*node, []*node) {}},
		{"members_down", func(_ *world, faulty, _ []*node) { applyToEach(faulty, (*node).crash, nil) }},
		{"invalid_partials", func(w *world, faulty, _ []*node) { corruptEach(w, faulty, invalidPartials) }},
		{"silent_members", func(w *world, faulty, _ []*node) { corruptEach(w, faulty, silence) }},
		{"silent_third", func(w *world, faulty, nonMembers []*node) {
			corruptEach(w, slices.Concat(faulty, filterNodes(nonMembers, func(*node) bool { return w.DrawBool(1.0 / 3) })), silence)
		}},
		{"silent_tree", func(w *world, _, nonMembers []*node) {
			corruptEach(w, filterNodes(nonMembers, func(n *node) bool { return n.index <= len(w.nodes)/4 }), silence)
		}},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			groups := map[bool]*group{true: {}, false: {}}
			for seed := uint64(1); b.Loop(); seed++ {
				w, members := newMeasuredWorld(b, seed)
				scenario.prepare(w, members[:countFaultyMembers(w.fixedWeights)], filterNodes(w.nodes, func(n *node) bool { return !slices.Contains(members, n) }))
				var epoch *chainEpoch
				if *blockInterval == 0 {
					epoch = w.startEpoch(members, period)
					require.NoError(b, w.run(time.Duration(*roundCount)*period))
				} else {
					epoch = w.startChainPacedEpoch(members)
					for _, n := range w.nodes {
						n.usage = usage{}
					}
					require.NoError(b, w.runBlocks(int(*roundCount), period))
					require.NoError(b, w.waitForAllRounds(deliveryTimeout))
				}
				for _, n := range w.listHonestRunningNodes() {
					g := groups[slices.Contains(members, n)]
					for key, servedAt := range n.served {
						g.delays = append(g.delays, servedAt.Sub(epoch.getDueTime(key.Round)))
					}
					g.total = usage{g.total.frameCount + n.usage.frameCount, g.total.wireBytes + n.usage.wireBytes, g.total.cpuTime + n.usage.cpuTime}
				}
			}
			b.ReportMetric(0, "ns/op")
			groups[true].reportMetrics(b, "member")
			groups[false].reportMetrics(b, "other")
		})
	}
}
