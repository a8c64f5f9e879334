package meshsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const benchmarkMemberCount = 150

var regionRoundTripMilliseconds = [3][3]int{{1, 90, 160}, {90, 1, 240}, {160, 240, 1}}

func computeRegionDelay(from, to int) time.Duration {
	return time.Duration(regionRoundTripMilliseconds[from%3][to%3]) * time.Millisecond / 2
}

// BenchmarkThreeRegions reports the worst simulated time to mesh, and the mean dials per new connection, of 150
// members. CPU time is not simulated.
func BenchmarkThreeRegions(b *testing.B) {
	const pairCount = benchmarkMemberCount * (benchmarkMemberCount - 1) / 2
	runRegionScenario(b, "cold", pairCount, func(c *cluster) {
		c.setCommittees()
		c.RunFor(time.Minute)
		c.setCommittees(c.validators[:benchmarkMemberCount])
	})
	runRegionScenario(b, "rotation", 6225, func(c *cluster) { c.setCommittees(c.validators[benchmarkMemberCount/3:]) })
	runRegionScenario(b, "restart of one", benchmarkMemberCount-1, func(c *cluster) { c.restartAfter(c.validators[0], time.Minute) })
	runRegionScenario(b, "restart of one with 49 offline", 100, func(c *cluster) {
		c.killMembers(49)
		c.restartAfter(c.validators[0], 5*time.Minute)
	})
	for _, offlineCount := range []int{6, 49} {
		runningCount := benchmarkMemberCount - offlineCount
		runRegionScenario(b, fmt.Sprintf("400s with %d offline", offlineCount), runningCount*(runningCount-1)/2, func(c *cluster) {
			c.runCeremonyWithout(offlineCount)
		})
	}
	for _, duration := range []time.Duration{25 * time.Second, 45 * time.Second, 4 * time.Minute} {
		for _, cutCount := range []int{1, 40, 75} {
			name := fmt.Sprintf("%d cut off for %s", cutCount, duration)
			runRegionScenario(b, name, cutCount*(benchmarkMemberCount-cutCount), func(c *cluster) { c.runPartition(cutCount, duration) })
		}
	}
	for _, duration := range []time.Duration{15 * time.Second, 40 * time.Second, 4 * time.Minute} {
		runRegionScenario(b, fmt.Sprintf("50 restarted and cut off for %s", duration), 50*100+50*49/2, func(c *cluster) { c.runPartitionWithRestart(50, duration) })
	}
	for _, startSpread := range []time.Duration{0, time.Second, 3 * time.Second, 10 * time.Second} {
		runRegionScenario(b, fmt.Sprintf("restart over %s", startSpread), pairCount, func(c *cluster) {
			for index, v := range c.validators[:benchmarkMemberCount] {
				v.process.kill(true)
				c.After(c.DrawDuration(0, startSpread), func() {
					host := v.process.host
					if index < benchmarkMemberCount/3 {
						host = c.addHost()
					}
					c.restartValidator(v, host, v.process.records)
				})
			}
			c.RunFor(startSpread)
		})
	}
}

// runRegionScenario measures from the return of prepare, which starts from a complete mesh.
func runRegionScenario(b *testing.B, name string, connectionCount int, prepare func(*cluster)) {
	b.Run(name, func(b *testing.B) {
		var worstTime time.Duration
		dialCount := 0
		for seed := uint64(0); b.Loop(); seed++ {
			c := newRegionCluster(seed)
			prepare(c)
			elapsed, err := c.waitForMesh(meshTimeout)
			if err != nil {
				b.Fatal(err)
			}
			worstTime = max(worstTime, elapsed)
			dialCount += c.counters["dial"]
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(worstTime.Seconds(), "s-to-mesh")
		b.ReportMetric(float64(dialCount)/float64(b.N*connectionCount), "dials/pair")
	})
}

// newRegionCluster returns a cluster with a complete mesh and empty counters.
func newRegionCluster(seed uint64) *cluster {
	c := newCluster(seed, benchmarkMemberCount*4/3, sim.Counters{})
	c.maxGossipDelay = 3 * time.Second
	c.network.Conditions.ExtraDelay = computeRegionDelay
	c.setCommittees(c.validators[:benchmarkMemberCount])
	c.RunFor(time.Minute + c.DrawDuration(0, transport.HeartbeatInterval))
	clear(c.counters)
	return c
}

// killMembers cuts the power of the last count members.
func (c *cluster) killMembers(count int) {
	for _, v := range c.validators[benchmarkMemberCount-count : benchmarkMemberCount] {
		v.process.kill(true)
	}
}

// restartAfter discards the counters of the downtime.
func (c *cluster) restartAfter(v *validator, downtime time.Duration) {
	v.process.kill(false)
	c.RunFor(downtime)
	clear(c.counters)
	c.restartValidator(v, v.process.host, v.process.records)
}

// runCeremonyWithout forms a new mesh, redials at the start of the ceremony, and returns 400 s later.
func (c *cluster) runCeremonyWithout(offlineCount int) {
	c.setCommittees()
	c.killMembers(offlineCount)
	c.RunFor(time.Minute)
	c.setCommittees(c.validators[:benchmarkMemberCount])
	for _, v := range c.validators {
		p := v.process
		p.scheduleTask(time.Minute, func() { p.applyOutput(p.machine.RedialPeers(c.Elapsed(), p.peers)) })
	}
	c.RunFor(time.Minute + 400*time.Second)
}

// runPartition separates the first cutCount members from the others, and returns at the heal.
func (c *cluster) runPartition(cutCount int, duration time.Duration) {
	var hosts []int
	for _, v := range c.validators {
		hosts = append(hosts, v.process.host)
	}
	c.network.Partition(hosts[:cutCount], hosts[cutCount:])
	c.RunFor(duration)
	c.network.Heal()
}

// runPartitionWithRestart is runPartition, during which the separated members restart at random times.
func (c *cluster) runPartitionWithRestart(cutCount int, duration time.Duration) {
	for _, v := range c.validators[:cutCount] {
		c.After(time.Second, func() { v.process.kill(false) })
		c.After(c.DrawDuration(2*time.Second, duration/2), func() { c.restartValidator(v, v.process.host, v.process.records) })
	}
	c.runPartition(cutCount, duration)
}

func TestMeshHealsSoonAfterSideHasRestarted(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 200}, func(seed uint64, counters sim.Counters) error {
		c := newCluster(seed, 6+int(seed%25), counters)
		c.network.Conditions.ExtraDelay = computeRegionDelay
		c.setCommittees(c.validators)
		c.RunFor(time.Minute)
		if seed%2 == 1 {
			for _, v := range c.validators[len(c.validators)*5/6:] {
				v.process.kill(true)
			}
		}
		c.RunFor(3 * time.Minute)
		c.runPartitionWithRestart(len(c.validators)/3, c.DrawDuration(5*time.Second, 3*time.Minute))
		_, err := c.waitForMesh(10 * time.Second)
		return err
	})
}

func TestOfflineMembersCostFewDials(t *testing.T) {
	const offlineCount, runningCount = 6, benchmarkMemberCount - 6
	c := newRegionCluster(1)
	c.runCeremonyWithout(offlineCount)
	if count, limit := c.counters["dial"], runningCount*(runningCount-1); count > limit {
		t.Errorf("%d dials, expected at most %d", count, limit)
	}
}

func TestCutOffMemberProbesRarelyAndThenRedialsAll(t *testing.T) {
	c := newRegionCluster(1)
	member := c.validators[0].process
	member.dialCount = 0
	c.runPartition(1, 240*time.Second)
	if member.dialCount > 240 {
		t.Errorf("%d dials in 240 s, expected at most one per second", member.dialCount)
	}
	if _, err := c.waitForMesh(10 * time.Second); err != nil {
		t.Error(err)
	}
}
