//go:build e2e

package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestSustainedEvictionPreservesG7(t *testing.T) {
	t.Parallel()
	w := NewWorld(Config{Seed: *worldSeed, ValidatorCount: 200, SeedCount: 2, Conditions: RegionConditions(), MaxCommitTime: 50 * time.Millisecond})
	startWarmNetwork(w)
	t.Logf("durable everywhere in %v", measureDeliveryUnderEviction(t, w))
}

func TestPartitionHealsWithoutSeeds(t *testing.T) {
	for _, isolatedCount := range []int{1, 3, 12, scenarioSize / 2} {
		for _, duration := range []time.Duration{20 * time.Second, 30 * time.Minute} {
			t.Run(fmt.Sprintf("%d nodes for %v", isolatedCount, duration), func(t *testing.T) {
				w := startCheckedNetwork(t)
				for _, seed := range w.Hosts[:scenarioSeedCount] {
					seed.Stop(true)
				}
				runPartition(w, isolatedCount, duration)
				requireRecords(t, w)
			})
		}
	}
}

func TestSilentThirdDelaysNoRecordPastG7(t *testing.T) {
	for _, adversary := range adversaries[:2] {
		t.Run(adversary.name, func(t *testing.T) {
			w := newCheckedWorld(t, 150)
			startWarmNetwork(w)
			for _, host := range w.Hosts { // the lowest ranks include every inner node of the push tree
				if rank, _ := w.registry.Rank(host.ID()); rank < len(w.Hosts)/3 {
					host.Tamper = adversary.newTamper(w)
				}
			}
			// The changes last long enough for each node to replace its parent more often than it has links.
			for range 120 {
				w.drawHost().ChangeAddress()
				w.RunFor(500 * time.Millisecond)
			}
			requireRecords(t, w)
		})
	}
}

func TestSeedsAdmitEveryoneWithinLinkBound(t *testing.T) {
	w := newCheckedWorld(t, 200) // the checker enforces gossip.MaxLinkCount
	w.StartHosts(0)
	w.RunFor(time.Second)
	requireRecords(t, w)
	waitUntil(t, w, w.CheckActiveInstances)
	w.RunFor(time.Minute)
	resetTraffic(w)
	w.RunFor(time.Minute)
	busiest := slices.MaxFunc(w.Hosts, func(a, b *Host) int { return a.Traffic.DialCount - b.Traffic.DialCount })
	requireAtMost(t, "dial count of one host in the second minute", busiest.Traffic.DialCount, 0)
}
