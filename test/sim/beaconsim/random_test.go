package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	leadTime         = 8 * time.Second
	maxFaultDuration = time.Minute
)

// An epochCase decides what happens to an epoch that was just announced with leadTime.
var epochCases = []struct {
	name  string
	apply func(*world, *chainEpoch)
}{
	{"succeeds", func(w *world, e *chainEpoch) { w.certifyAfter(e, 0, leadTime, chain.OutcomeSuccess) }},
	{"fails", func(w *world, e *chainEpoch) { w.certifyAfter(e, leadTime, 2*leadTime, chain.OutcomeFailure) }},
	{"times out", func(*world, *chainEpoch) {}},
	{"gets a late certificate", func(w *world, e *chainEpoch) {
		w.certifyAfter(e, leadTime, leadTime, chain.OutcomeFailure)
		w.certifyAfter(e, 2*leadTime, 6*leadTime, chain.OutcomeSuccess)
	}},
	{"is cancelled", func(w *world, e *chainEpoch) {
		w.certifyAfter(e, 0, 2*leadTime, chain.OutcomeSuccess)
		w.After(w.DrawDuration(0, 6*leadTime), func() { w.cancelEpoch(e) })
	}},
	{"has a retry with the same start", func(w *world, e *chainEpoch) {
		w.certifyAfter(e, 0, 4*leadTime, chain.OutcomeSuccess)
		w.certifyAfter(w.announceRandomEpoch(e.Start), 0, 2*leadTime, w.drawOutcome())
	}},
	{"is followed by one that starts in the past", func(w *world, _ *chainEpoch) {
		w.certifyAfter(w.announceRandomEpoch(w.Now().Add(-w.DrawDuration(0, time.Minute))), 0, leadTime, w.drawOutcome())
	}},
}

// A fault begins on running nodes, and returns the function that ends it.
type fault struct {
	name  string
	begin func(w *world, nodes []*node) (end func())
}

var faults = []fault{
	{"crash", func(_ *world, nodes []*node) func() { return applyToEach(nodes, (*node).crash, (*node).start) }},
	{"empty disk", func(_ *world, nodes []*node) func() {
		return applyToEach(nodes[:1], func(n *node) { n.crash(); n.disk = newDisk() }, (*node).start)
	}},
	{"old disk", func(_ *world, nodes []*node) func() {
		n, backup := nodes[0], nodes[0].disk.clone()
		return func() {
			if n.process != nil {
				n.crash()
				defer n.start()
			}
			n.disk = backup
		}
	}},
	{"stalled disk", func(w *world, nodes []*node) func() {
		return applyToEach(nodes, func(n *node) { n.stallCount++ }, func(n *node) { n.stallCount--; n.stallEndedAt = w.Now() })
	}},
	{"partition", func(w *world, nodes []*node) func() {
		w.partition(nodes)
		return func() { w.partition(nil) }
	}},
	{"wrong clock", func(w *world, nodes []*node) func() {
		delta := []time.Duration{-2 * time.Hour, -3 * time.Second, 700 * time.Millisecond, 20 * time.Second, 2 * time.Hour}[w.Rand.IntN(5)]
		return applyToEach(nodes[:(len(nodes)+1)/2], func(n *node) { n.stepClock(delta) }, func(n *node) { n.stepClock(-delta) })
	}},
	{"chain node down", func(_ *world, nodes []*node) func() {
		return applyToEach(nodes, func(n *node) { n.isChainDown = true }, func(n *node) { n.isChainDown = false; n.scheduleReplay() })
	}},
	{"standby", func(_ *world, nodes []*node) func() {
		return applyToEach(nodes[:1], func(n *node) { n.setStandby(true) }, func(n *node) { n.setStandby(false) })
	}},
	{"lost requests", func(w *world, _ []*node) func() {
		w.backlogRate = 0.5
		return func() { w.backlogRate = 0 }
	}},
	{"client", func(w *world, nodes []*node) func() {
		epoch := w.epochs[w.Rand.IntN(len(w.epochs))]
		nodes[0].process.service.FetchRound(epoch.getKey(1 + w.Rand.Uint64N(epoch.countDueRounds(w.Now())+2)))
		return func() {}
	}},
}

func applyToEach(nodes []*node, begin, end func(*node)) func() {
	for _, n := range nodes {
		begin(n)
	}
	return func() {
		for _, n := range nodes {
			end(n)
		}
	}
}

func (w *world) drawOutcome() chain.Outcome {
	return []chain.Outcome{chain.OutcomeSuccess, chain.OutcomeFailure}[w.Rand.IntN(2)]
}

func (w *world) certifyAfter(epoch *chainEpoch, minDelay, maxDelay time.Duration, outcome chain.Outcome) {
	w.After(w.DrawDuration(minDelay, maxDelay), func() { w.certifyEpoch(epoch, outcome) })
}

// announceRandomEpoch sometimes uses a stray number, as if a block height was announced.
func (w *world) announceRandomEpoch(start time.Time) *chainEpoch {
	number := uint64(len(w.epochs) + 1)
	if w.DrawBool(0.1) {
		number += 1_000_000
	}
	return w.announceEpoch(number, w.drawNodes(len(w.nodes)/2), start, time.Duration(1+w.Rand.IntN(6))*time.Second)
}

// newRandomWorld returns a sparse network in which nodes of weight f at most follow one of candidates each.
func newRandomWorld(seed uint64, counters sim.Counters, candidates []strategy, weighting weighting) *world {
	w := newWorld(seed, counters, []int{8, 14, 20}[seed%3])
	w.retainCount, w.maxCommitTime = 1+w.Rand.IntN(4), w.DrawDuration(0, 3*time.Second)
	w.drawLinks(1, nil)
	w.weighting = weighting
	faultLimit := weighting.countMaliciousNodes(len(w.nodes) / 2)
	for _, n := range w.drawNodes(w.Rand.IntN(faultLimit + 1)) {
		w.corruptNode(n, candidates[w.Rand.IntN(len(candidates))], time.Second)
		n.clock.Step(time.Duration(w.Rand.IntN(3)-1) * time.Hour)
	}
	// Gossip provides a path between honest nodes.
	honest := w.listHonestRunningNodes()
	for index := 1; index < len(honest); index++ {
		w.addLink(honest[index], honest[w.Rand.IntN(index)], false)
	}
	return w
}

// runRandomScenario runs a sequence of epochs under faults, ends the faults, and checks that everything is repaired.
func runRandomScenario(seed uint64, counters sim.Counters) *world {
	return runClockPacedEpochs(newRandomWorld(seed, counters, strategies, equalWeights))
}

func runClockPacedEpochs(w *world) *world {
	for index := range 3 + w.Rand.IntN(5) {
		epochCase := epochCases[0]
		if index > 0 && w.DrawBool(0.75) {
			epochCase = epochCases[w.Rand.IntN(len(epochCases))]
		}
		w.counters["epoch "+epochCase.name]++
		epochCase.apply(w, w.announceRandomEpoch(w.Now().Add(leadTime)))
		w.runWithFaults(faults)
	}
	w.checkRepair()
	return w
}

// runWithFaults runs for a random time, in which up to three of candidates begin.
func (w *world) runWithFaults(candidates []fault) {
	length := w.DrawDuration(time.Second, 5*leadTime)
	for range w.Rand.IntN(4) {
		w.After(w.DrawDuration(0, length), func() { w.injectFault(candidates) })
	}
	_ = w.run(length)
	w.checkHeldRounds()
}

// checkRepair waits for the end of the faults, and then requires all rounds and only the expected connections.
func (w *world) checkRepair() {
	_ = w.run(maxFaultDuration + maxReplayDelay)
	if w.waitForAllRounds(repairTimeout) == nil {
		w.checkLostRounds()
		_ = w.run(beacon.LeaseDuration + 2*reconcileInterval)
		w.checkHeldRounds()
		w.checkMeshConnections()
	}
}

func (w *world) injectFault(candidates []fault) {
	nodes := filterNodes(w.drawNodes(1+w.Rand.IntN(len(w.nodes)*3/4)), func(n *node) bool { return n.process != nil })
	if len(nodes) > 0 {
		fault := candidates[w.Rand.IntN(len(candidates))]
		w.counters["fault "+fault.name]++
		w.logEvent("fault "+fault.name, nodes)
		duration, end := w.DrawDuration(0, maxFaultDuration), fault.begin(w, nodes)
		w.After(duration, func() {
			end()
			w.logEvent("end of fault "+fault.name, nodes)
		})
	}
}

func TestRandomScenarios(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 1, Count: seedCount}, func(seed uint64, counters sim.Counters) error {
		return runRandomScenario(seed, counters).err
	})
	t.Logf("coverage:\n%s", counters)
	paths := []string{
		"delivery checked with exactly the threshold", "delivery checked after an ineligible epoch's start",
		"invalid partial found", "lost round of an inactive epoch fetched", "round fetched again",
		"round of an inactive epoch received", "round signed after the epoch's end", "round signed with a clock ahead",
		"predecessor resumed", "round forwarded with a stalled disk", "rounds pruned", "short-lived connection",
	}
	for _, epochCase := range epochCases {
		paths = append(paths, "epoch "+epochCase.name)
	}
	for _, fault := range faults {
		paths = append(paths, "fault "+fault.name)
	}
	for _, s := range strategies {
		paths = append(paths, "strategy "+s.name)
	}
	if checksCoverage && !sim.HasSeedOverride() {
		require.NoError(t, counters.RequireCoverage(3, paths...))
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for _, runScenario := range []func(uint64, sim.Counters) *world{runRandomScenario, runChainPacedScenario} {
		for seed := range uint64(replayedSeedCount) {
			first, second := runScenario(seed, sim.Counters{}), runScenario(seed, sim.Counters{})
			if first.Fingerprint() != second.Fingerprint() {
				t.Errorf("two runs of seed %d differ", seed)
			}
		}
	}
}
