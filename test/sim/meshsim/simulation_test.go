package meshsim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	meshTimeout = 3 * time.Minute
	faultPeriod = 5 * time.Minute
	// stablePeriod exceeds every timeout and backoff.
	stablePeriod  = 2 * time.Minute
	histogramStep = 20 * time.Second
)

// selectCommitteeSize returns 150 for one seed in 1,000, 31 for one in 50, and otherwise 4 to 13.
func selectCommitteeSize(seed uint64) int {
	switch {
	case seed%1000 == 999:
		return 150
	case seed%50 == 0:
		return 31
	}
	return 4 + int(seed%10)
}

// simulateFaults runs three committees under random faults, and then checks G8.
func simulateFaults(seed uint64, counters sim.Counters) (fingerprint uint64, err error) {
	size := selectCommitteeSize(seed)
	replacedCount := size / 3
	c := newCluster(seed, size+2*replacedCount, counters)
	getCommittee := func(epoch int) []*validator { return c.validators[epoch*replacedCount:][:size] }
	c.network.Conditions.MaxDelay = c.drawScaledDuration(1500 * time.Millisecond)
	c.maxGossipDelay = c.drawScaledDuration(time.Minute)
	c.maxAnnouncementDelay = c.drawScaledDuration(time.Minute)
	for _, v := range c.validators {
		v.isDialOutOnly = c.DrawBool(0.1)
	}

	c.setCommittees(getCommittee(0))
	c.After(faultPeriod/4, func() { c.setCommittees(getCommittee(0), getCommittee(1)) })
	c.After(faultPeriod/2, func() { c.setCommittees(getCommittee(1)) })
	c.After(faultPeriod-c.drawScaledDuration(faultPeriod/3), func() { c.setCommittees(getCommittee(1), getCommittee(2)) })
	for range 1 + c.Rand.IntN(20) {
		selected := faults[c.Rand.IntN(len(faults))]
		remaining := c.DrawDuration(0, faultPeriod)
		c.After(faultPeriod-remaining, func() {
			counters["fault: "+selected.name]++
			selected.inject(c, c.drawValidator(), min(remaining, c.drawScaledDuration(faultPeriod)))
		})
	}
	c.RunFor(faultPeriod + time.Nanosecond)
	c.injectPermanentFaults()

	elapsed, err := c.waitForMesh(meshTimeout)
	if err != nil {
		return 0, err
	}
	counters[fmt.Sprintf("time to mesh below %3.0f s", (elapsed.Truncate(histogramStep)+histogramStep).Seconds())]++
	c.RunFor(meshTimeout - elapsed)
	deadline := c.Now()
	c.RunFor(stablePeriod)
	return c.Fingerprint(), errors.Join(c.violation, c.checkMesh(deadline))
}

// drawScaledDuration covers several orders of magnitude below limit.
func (c *cluster) drawScaledDuration(limit time.Duration) time.Duration {
	return c.DrawDuration(0, limit>>(2*c.Rand.IntN(4)))
}

func TestMeshFormsAfterFaults(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{First: 1, Count: 400}, func(seed uint64, counters sim.Counters) error {
		_, err := simulateFaults(seed, counters)
		return err
	})
	t.Logf("\n%s", counters)
	if sim.HasSeedOverride() {
		return
	}
	paths := []string{
		"crossed dials resolved", "connection of another process replaced", "abandoned connection replaced",
		"cancelled dial succeeded", "held connection activated", "hold expired", "departed connection closed",
		"acknowledgement timeout", "receive timeout", "connection reset", "dial timeout", "handshake failed", "no address",
		"transient connection activated", "fault: empty disk", "fault: old disk", "fault: address of another validator",
	}
	for _, f := range faults {
		paths = append(paths, "fault: "+f.name)
	}
	if err := counters.RequireCoverage(10, paths...); err != nil {
		t.Error(err)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{First: 1, Count: 20}, func(seed uint64, counters sim.Counters) error {
		first, firstErr := simulateFaults(seed, counters)
		second, secondErr := simulateFaults(seed, counters)
		if first != second {
			return fmt.Errorf("fingerprints %x and %x differ", first, second)
		}
		return errors.Join(firstErr, secondErr)
	})
}
