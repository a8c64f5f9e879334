package beaconsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// A handoverCase decides the pacing of a new epoch, and what the chain does with it.
var handoverCases = []struct {
	name   string
	period time.Duration
	apply  func(*world, *chainEpoch)
}{
	{"is adopted with its certificate", chainPaced, func(w *world, e *chainEpoch) { w.adoptAfter(e, 0) }},
	{"is adopted much later", chainPaced, func(w *world, e *chainEpoch) { w.adoptAfter(e, w.DrawDuration(leadTime, 4*leadTime)) }},
	{"is never adopted", chainPaced, func(w *world, e *chainEpoch) { w.certifyAfter(e, 0, leadTime, chain.OutcomeSuccess) }},
	{"is cancelled before its adoption", chainPaced, func(w *world, e *chainEpoch) {
		w.certifyAfter(e, 0, 2*leadTime, w.drawOutcome())
		w.After(w.DrawDuration(0, 4*leadTime), func() { w.cancelEpoch(e) })
	}},
	{"is cancelled after its adoption", chainPaced, func(w *world, e *chainEpoch) {
		predecessor := w.adopted
		w.adoptAfter(e, 0)
		w.After(w.DrawDuration(leadTime, 4*leadTime), func() {
			w.cancelEpoch(e)
			if w.adopted == e {
				w.adopted = predecessor
			}
		})
	}},
	{"is clock-paced", 2 * time.Second, func(w *world, e *chainEpoch) {
		if w.adopted != nil {
			w.counters["change to clock pacing"]++
		}
		w.adopted = nil
		w.certifyAfter(e, 0, leadTime, chain.OutcomeSuccess)
	}},
}

var chainPacedFaults = slices.Concat(faults, []fault{
	{"lagging chain node", func(w *world, nodes []*node) func() {
		return applyToEach(nodes, func(n *node) { n.chainLag = w.DrawDuration(0, time.Minute) }, func(n *node) {
			n.chainLag = 0
			n.scheduleReplay()
		})
	}},
	{"replaying chain node", func(_ *world, nodes []*node) func() {
		return applyToEach(nodes, func(n *node) {
			n.isChainDown = true
			n.replayBlocks()
		}, func(n *node) {
			n.isChainDown = false
			n.scheduleReplay()
		})
	}},
	{"halt", func(w *world, _ []*node) func() {
		w.haltCount++
		return func() { w.haltCount-- }
	}},
	{"burst of blocks", func(w *world, _ []*node) func() {
		if w.adopted != nil {
			w.finalizeBlocks(1 + w.Rand.IntN(200))
		}
		return func() {}
	}},
	{"mistaken release", func(w *world, nodes []*node) func() {
		if w.adopted != nil {
			w.releaseByMistake(w.adopted, nodes)
		}
		return func() {}
	}},
	{"missing links", func(w *world, _ []*node) func() {
		rate := w.Rand.Float64()
		w.blockConnections(w.nodes, func(_, _ int) bool { return w.DrawBool(rate) })
		return func() { w.blockConnections(w.nodes, func(_, _ int) bool { return false }) }
	}},
})

// adoptAfter certifies epoch within leadTime, and assigns the blocks to it after delay, unless a later epoch has a key.
func (w *world) adoptAfter(epoch *chainEpoch, delay time.Duration) {
	w.After(w.DrawDuration(0, leadTime), func() {
		w.certifyEpoch(epoch, chain.OutcomeSuccess)
		w.After(delay, func() {
			if slices.ContainsFunc(w.epochs, func(other *chainEpoch) bool { return isLater(other.Epoch, epoch.Epoch) && other.HasKey() }) {
				return
			}
			if w.adopted == nil && len(w.produced) > 0 {
				w.counters["change to chain pacing"]++
			}
			w.adopted = epoch
		})
	})
}

// runChainPacedScenario is runRandomScenario for a chain that releases rounds.
func runChainPacedScenario(seed uint64, counters sim.Counters) *world {
	return runChainPacedEpochs(newRandomWorld(seed, counters, chainPacedStrategies, equalWeights))
}

func runChainPacedEpochs(w *world) *world {
	w.maxCommitTime = w.DrawDuration(0, 9500*time.Millisecond)
	w.repeatEvery(w.DrawDuration(200*time.Millisecond, 3*time.Second), func() {
		if w.adopted != nil && w.haltCount == 0 {
			w.finalizeBlocks(1)
			w.watchBlock(w.adopted)
		}
	})
	for index := range 3 + w.Rand.IntN(5) {
		handoverCase := handoverCases[w.Rand.IntN(len(handoverCases))]
		if w.DrawBool(0.3) {
			handoverCase = handoverCases[0]
		}
		w.counters["epoch "+handoverCase.name]++
		handoverCase.apply(w, w.announceEpoch(uint64(index+1), w.drawNodes(len(w.nodes)/2), w.Now().Add(leadTime), handoverCase.period))
		w.runWithFaults(chainPacedFaults)
	}
	// No later round then reveals a missing one.
	if w.DrawBool(0.5) {
		w.haltCount++
	}
	w.checkRepair()
	return w
}

func TestRandomChainPacedScenarios(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 1, Count: seedCount}, func(seed uint64, counters sim.Counters) error {
		return runChainPacedScenario(seed, counters).err
	})
	t.Logf("coverage:\n%s", counters)
	paths := []string{
		"block delivery checked", "change to chain pacing", "change to clock pacing", "partial signature proxied",
		"released round signed after the epoch's end", "released round signed with a wrong clock",
		"round signed below a verified one", "rounds pruned",
	}
	for _, handoverCase := range handoverCases {
		paths = append(paths, "epoch "+handoverCase.name)
	}
	for _, fault := range chainPacedFaults {
		paths = append(paths, "fault "+fault.name)
	}
	for _, s := range chainPacedStrategies {
		paths = append(paths, "strategy "+s.name)
	}
	if checksCoverage && !sim.HasSeedOverride() {
		require.NoError(t, counters.RequireCoverage(3, paths...))
	}
}
