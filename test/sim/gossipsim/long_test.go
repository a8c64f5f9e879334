//go:build e2e

package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	randomSeedCount = 150
	checksCoverage  = true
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

func TestEvictionFloodEclipsesNobody(t *testing.T) {
	w := newCheckedWorld(t, 90)
	startWarmNetwork(w)
	honest, malicious := w.Hosts[:60], w.Hosts[60:]
	for range 10 {
		for _, attacker := range malicious {
			attacker.Tamper = dropPayload
			for _, victim := range honest {
				outbound, inbound := connectProcesses(attacker.process, victim.process)
				outbound.onMessage = func(*gossip.Message) {} // discards all frames
				require.NoError(t, inbound.openLink(nil))
			}
			w.RunFor(100 * time.Millisecond)
		}
	}
	scheduleChurn(w, time.Second)
	w.RunFor(time.Second)
	requireRecords(t, w)
}

func TestUndialableInstancesBackOff(t *testing.T) {
	w := startCheckedNetwork(t)
	second := w.AddHost(9)
	second.IsFirewalled, w.Hosts[9].IsFirewalled = true, true
	records := collectRecords(w, second.ID())
	second.Start()
	w.RunFor(time.Hour)
	requireAtMost(t, "record count in one hour", len(records), 30)
}

func TestLyingThirdCausesNoWrongAddressAndNoFlapping(t *testing.T) {
	for _, size := range []int{4, 7, 31, 100} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w := newCheckedWorld(t, size)
			honestCount := size - (size-1)/3
			advertiseAutomatically(w.Hosts[:honestCount]...) // at first only the liars have records
			for _, liar := range w.Hosts[honestCount:] {
				makeLiar(liar)
			}
			counts := countPublications(t, w)
			w.StartHosts(time.Second)
			waitUntil(t, w, w.CheckActiveInstances)
			moved := w.Hosts[honestCount-max(1, size/7) : honestCount]
			for _, host := range moved {
				moveToUnusedIP(host)
				counts[host.Index]--
			}
			waitUntil(t, w, w.CheckActiveInstances)
			w.RunFor(15 * time.Minute)
			requireAtMost(t, "highest count of records beside those for a move", slices.Max(counts), 1)
		})
	}
}

func TestOldMachineThatBootsLaterYieldsToSpareWithoutInboundPorts(t *testing.T) {
	for delay := time.Minute; delay < 90*time.Second; delay += 6 * time.Second { // covers the phases of the routine check
		t.Run(delay.String(), func(t *testing.T) {
			w, old := startFailoverNetwork(t)
			old.Stop(true)
			spare := w.AddHost(old.Validator)
			old.IsFirewalled, spare.IsFirewalled = true, true
			spare.Start()
			w.RunFor(delay)
			old.Start()
			requireOnlyActive(t, w, spare, old)
			requireAtMost(t, "count of takeovers", w.Counters["standby left"], 1)
		})
	}
}
