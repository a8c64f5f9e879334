package attestationsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// recoveryTimeout covers the longest retry delay, a late share, and the comparisons that follow on each hop.
const recoveryTimeout = 4 * time.Minute

// corruptNodes leaves each honest node a path through honest nodes that hold every epoch, which G13 assumes.
func (w *world) corruptNodes(malicious []*node, selectStrategy func() strategy) {
	for _, n := range malicious {
		n.strategy = selectStrategy()
	}
	honest := w.listHonest()
	proxy := honest[0]
	proxy.skipsHistory = false
	for _, n := range honest[1:] {
		n.addNeighbour(proxy, false)
		n.updateConnections()
		if !n.skipsHistory {
			proxy = n
		}
	}
}

// drawCommittee returns at least four members, of which fewer than a third are malicious.
func (w *world) drawCommittee() (members []*node) {
	size, maliciousCount := 4+w.Rand.IntN(10), 0
	for _, index := range w.Rand.Perm(len(w.nodes)) {
		n := w.nodes[index]
		if len(members) == size || (n.strategy != nil && maliciousCount == (size-1)/3) {
			continue
		}
		if n.strategy != nil {
			maliciousCount++
		}
		members = append(members, n)
	}
	return members
}

// runRandomEpoch lets the chain decide one epoch.
func (w *world) runRandomEpoch() {
	const startDelay = 4 * time.Second
	period := []chain.BeaconPeriod{chain.ChainPaced, chain.BeaconPeriod(time.Second)}[w.Rand.IntN(2)]
	e := w.announceEpoch(w.drawCommittee(), 6, period, startDelay)
	applyStep := func(change func()) {
		w.RunFor(w.DrawDuration(0, startDelay))
		w.changeChain(change)
	}
	fate := []string{"epoch failed", "epoch cancelled", "epoch undecided", "epoch started", "epoch started", "epoch cancelled after its start"}[w.Rand.IntN(6)]
	if len(w.epochs) == 1 {
		fate = "epoch started"
	}
	w.counters[fate]++
	applyStep(func() { e.hasKey = fate != "epoch failed" })
	switch fate {
	case "epoch failed", "epoch cancelled":
		applyStep(func() { e.isCancelled = true })
	case "epoch started", "epoch cancelled after its start":
		applyStep(func() { e.isIncluded = true })
		applyStep(func() { e.isReleased = e.announcement.IsChainPaced() })
	}
	w.RunFor(startDelay)
	for range w.Rand.IntN(3) {
		// The last epoch but one has often ended.
		if signing := w.epochs[max(0, len(w.epochs)-1-w.Rand.IntN(2))]; signing.isIncluded && !signing.isCancelled {
			first := uint64(len(signing.messages))
			w.releaseMessages(signing, first, first+1, w.Rand.Uint64()|1<<40)
		}
		w.RunFor(w.DrawDuration(0, time.Second))
	}
	if fate == "epoch cancelled after its start" {
		applyStep(func() { e.isCancelled = true })
	}
}

// injectFaults applies one fault after another until isStopped.
func (w *world) injectFaults(isStopped *bool) {
	if *isStopped {
		return
	}
	n, duration := w.nodes[w.Rand.IntN(len(w.nodes))], w.DrawDuration(0, 40*time.Second)
	switch choice := w.Rand.IntN(20); {
	case choice == 0:
		w.counters["all nodes crashed"]++
		for _, n := range w.nodes {
			n.crash()
			w.After(w.DrawDuration(0, duration), n.start)
		}
	case choice <= 2:
		order := w.Rand.Perm(len(w.nodes))
		w.partition(order[:len(order)/3], order[len(order)/3:len(order)*2/3], order[len(order)*2/3:])
		w.After(duration, func() { w.partition() })
	case choice <= 8:
		n.isChainDown = true
		w.After(duration, func() {
			n.isChainDown = false
			n.readChain()
		})
	default:
		n.crash()
		w.After(duration, n.start)
	}
	w.After(w.DrawDuration(0, 4*time.Second), func() { w.injectFaults(isStopped) })
}

func runRandomScenario(seed uint64, counters sim.Counters) (*world, error) {
	w := newWorld(seed, counters, 20)
	w.maxChainLag = w.DrawDuration(0, 2*time.Second)
	var malicious []*node
	for _, index := range w.Rand.Perm(len(w.nodes))[:w.Rand.IntN(7)] {
		malicious = append(malicious, w.nodes[index])
	}
	for _, n := range w.nodes {
		n.skipsHistory, n.defersShares = w.DrawBool(0.2), w.DrawBool(0.5)
	}
	w.corruptNodes(malicious, func() strategy { return strategies[w.Rand.IntN(len(strategies))] })
	isStopped := w.DrawBool(0.1)
	w.injectFaults(&isStopped)
	for range 2 + w.Rand.IntN(6) {
		w.runRandomEpoch()
	}
	isStopped = true
	w.RunFor(40 * time.Second)
	if err := w.runUntil(recoveryTimeout, w.checkComplete); err != nil {
		return w, err
	}
	for key := range w.listHonest()[0].disk {
		if key.Kind == attestation.KindHandover && slices.ContainsFunc(w.epochs[key.Index:key.Epoch-1], w.hasStarted) {
			counters["handover passes a started epoch"]++
		}
	}
	return w, nil
}

func TestRandomScenarios(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 1, Count: seedCount}, func(seed uint64, counters sim.Counters) error {
		_, err := runRandomScenario(seed, counters)
		return err
	})
	t.Log("\n", counters)
	if checksCoverage && !sim.HasSeedOverride() {
		require.NoError(t, counters.RequireCoverage(20, "epoch failed", "epoch cancelled", "epoch undecided", "epoch cancelled after its start",
			"all nodes crashed", "collector dialed", "share requested", "invalid partial found", "peer excluded", "page withheld", "page padded",
			"handover passes a started epoch"))
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{First: 1, Count: 3}, func(seed uint64, _ sim.Counters) error {
		first, _ := runRandomScenario(seed, sim.Counters{})
		second, _ := runRandomScenario(seed, sim.Counters{})
		if first.Fingerprint() != second.Fingerprint() {
			return fmt.Errorf("fingerprints are %x and %x", first.Fingerprint(), second.Fingerprint())
		}
		return nil
	})
}
