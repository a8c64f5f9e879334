//go:build e2e

package ceremonysim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

// interruptBeforeDealing stops a member just before ceremony_start. A restarted one may get its announcement late.
func interruptBeforeDealing(n *node, downtime time.Duration) {
	switch n.Rand.IntN(3) {
	case 0:
		n.At(ceremonyStart.Add(-time.Millisecond), func() { pauseProcess(n, downtime) })
	case 1:
		n.At(ceremonyStart.Add(-time.Millisecond), func() { n.restartAfter(downtime) })
		lateAnnouncement.inject(n, downtime+n.DrawDuration(0, time.Second))
	default:
		n.takeOffline()
		n.At(ceremonyStart.Add(downtime), n.bringOnline)
		lateAnnouncement.inject(n, downtime+n.DrawDuration(0, time.Second))
	}
}

// Without a burn or lead time, up to f dealers return about when the others stop waiting for them.
func TestReturningDealersCostNoHealthyDealer(t *testing.T) {
	var mutex sync.Mutex
	var timesToKey []time.Duration
	counters := sim.RunSeeds(t, sim.SeedRange{Count: 20}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, *excessSizeFlag, counters)
		s.network.Conditions.ExtraDelay = sim.GetRegionDelay
		s.timing.burn = 0
		interrupted, longest := s.listLastProposers(1+s.Rand.IntN(s.faultLimit)), s.DrawDuration(1500*time.Millisecond, 5*time.Second)
		healthy := s.selectNodes(func(n *node) bool { return !slices.Contains(interrupted, n) })
		for _, n := range s.nodes {
			n.burn = 0
		}
		for _, n := range interrupted {
			interruptBeforeDealing(n, s.DrawDuration(longest*6/10, longest))
		}
		for _, n := range healthy {
			lateAnnouncement.inject(n, s.DrawDuration(0, 500*time.Millisecond))
		}
		times, slowest := s.sampleTimes(), time.Duration(0)
		for _, n := range healthy {
			slowest = max(slowest, times[n].timeToKey)
			if s.violation == nil && slices.Contains(n.getReport().Status.Absent, s.getMemberID(n.member)) {
				return fmt.Errorf("healthy dealer %d is absent", n.member)
			}
		}
		counters["past view 0"] += min(1, int(s.ledger.highestView))
		mutex.Lock()
		defer mutex.Unlock()
		timesToKey = append(timesToKey, slowest)
		return s.violation
	})
	if !t.Failed() {
		t.Logf("time to key: p50 %v, p90 %v, p99 %v; %d of %d seeds past view 0", computePercentile(timesToKey, 50),
			computePercentile(timesToKey, 90), computePercentile(timesToKey, 99), counters["past view 0"], len(timesToKey))
	}
}
