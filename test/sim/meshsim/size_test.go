package meshsim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

var sizeMemberCount = flag.Int("mesh.members", 512, "committee size of BenchmarkFullSize")

// BenchmarkFullSize is BenchmarkThreeRegions for a large committee whose handshakes cost CPU time. A dial that is
// refused costs almost none, so it counts the handshakes too. A restart's time counts from the last start.
func BenchmarkFullSize(b *testing.B) {
	runScenario := func(name string, prepare func(*cluster)) {
		b.Run(name, func(b *testing.B) {
			var worstTime time.Duration
			counters := sim.Counters{}
			for seed := uint64(0); b.Loop(); seed++ {
				c := newCluster(seed, *sizeMemberCount, counters)
				c.network.Conditions.ExtraDelay = computeRegionDelay
				c.handshakeStepCost = 400 * time.Microsecond
				prepare(c)
				elapsed, err := c.waitForMesh(meshTimeout)
				if err != nil {
					b.Fatal(err)
				}
				worstTime = max(worstTime, elapsed)
			}
			pairCount := float64(b.N * *sizeMemberCount * (*sizeMemberCount - 1) / 2)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(worstTime.Seconds(), "s-to-mesh")
			b.ReportMetric(float64(counters["dial"])/pairCount, "dials/pair")
			b.ReportMetric(float64(counters["handshake"])/pairCount, "handshakes/pair")
		})
	}
	runScenario("cold", func(c *cluster) {
		c.maxAnnouncementDelay = 200 * time.Millisecond
		c.setCommittees(c.validators)
	})
	// The nodes start with empty address tables, just before the redial that precedes ceremony_start.
	runScenario("cold without addresses", func(c *cluster) {
		c.maxAnnouncementDelay, c.maxGossipDelay = 200*time.Millisecond, 2*time.Second
		c.setCommittees(c.validators)
		for _, v := range c.validators {
			clear(v.process.records)
		}
		c.RunFor(time.Second)
		for _, v := range c.validators {
			v.process.applyOutput(v.process.machine.RedialPeers(c.Elapsed(), v.process.peers))
			for _, owner := range c.validators {
				c.deliverRecord(v.process, owner)
			}
		}
	})
	for _, startSpread := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
		runScenario(fmt.Sprintf("restart over %s", startSpread), func(c *cluster) {
			c.committees = [][]*validator{c.validators}
			for _, v := range c.validators {
				v.process.kill(true)
				c.After(c.DrawDuration(0, startSpread), func() {
					records := v.process.records
					v.process = c.startProcess(v, v.process.host)
					v.process.records = records
					c.deliverAnnouncement(v.process)
				})
			}
			c.RunFor(startSpread)
		})
	}
}
