package meshsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

const benchmarkMemberCount = 150

var regionRoundTripMilliseconds = [3][3]int{{1, 90, 160}, {90, 1, 240}, {160, 240, 1}}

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
			c := newCluster(seed, benchmarkMemberCount*4/3, sim.Counters{})
			c.maxGossipDelay = 3 * time.Second
			c.network.Conditions.ExtraDelay = func(from, to int) time.Duration {
				return time.Duration(regionRoundTripMilliseconds[from%3][to%3]) * time.Millisecond / 2
			}
			c.setCommittees(c.validators[:benchmarkMemberCount])
			c.RunFor(time.Minute)
			clear(c.counters)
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
