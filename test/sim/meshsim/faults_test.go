package meshsim

import (
	"maps"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
)

// A fault affects victim's current process, and has ended after duration.
type fault struct {
	name   string
	inject func(c *cluster, victim *validator, duration time.Duration)
}

var faults = []fault{
	{"partition", func(c *cluster, _ *validator, duration time.Duration) {
		sides := make([][]int, 2+c.Rand.IntN(3))
		for host := range c.processByHost {
			// A host on no side reaches all sides, which makes the partition non-transitive.
			if side := c.Rand.IntN(len(sides) + 1); side < len(sides) {
				sides[side] = append(sides[side], host)
			}
		}
		c.network.Partition(sides...)
		c.After(duration, func() { c.network.Partition() })
	}},
	{"one-way partition", func(c *cluster, victim *validator, duration time.Duration) {
		source, target := victim.process.host, c.drawValidator().process.host
		c.network.BlockLink(source, target)
		c.After(duration, func() { c.network.UnblockLink(source, target) })
	}},
	{"packet loss", func(c *cluster, _ *validator, duration time.Duration) {
		c.lossRate = c.Rand.Float64()
		c.After(duration, func() { c.lossRate = 0 })
	}},
	{"pause", func(c *cluster, victim *validator, duration time.Duration) {
		// A second pause must not end the first, for whose end tasks are already scheduled.
		victim.process.pausedUntil = c.Now().Add(max(duration, victim.process.pausedUntil.Sub(c.Now())))
	}},
	{"crash", func(c *cluster, victim *validator, duration time.Duration) {
		c.crashValidator(victim, duration, false)
	}},
	{"power loss", func(c *cluster, victim *validator, duration time.Duration) {
		c.crashValidator(victim, duration, true)
	}},
	{"crash of all", func(c *cluster, _ *validator, duration time.Duration) {
		for _, v := range c.validators {
			c.crashValidator(v, c.DrawDuration(0, duration), c.DrawBool(0.5))
		}
	}},
	{"second instance", func(c *cluster, victim *validator, duration time.Duration) {
		first := victim.process
		c.restartValidator(victim, c.addHost(), maps.Clone(first.records))
		first.scheduleTask(duration, func() { first.setPeers(nil) }) // standby
	}},
	{"leases", func(c *cluster, victim *validator, duration time.Duration) {
		// A lease that outlasted the faults would leave connections that checkMesh does not expect.
		p, peers := victim.process, []chain.ValidatorID{c.drawValidator().id, c.drawValidator().id}
		for delay := time.Duration(0); delay+mesh.LeaseDuration < duration; delay += mesh.LeaseDuration / 3 {
			p.scheduleTask(delay, func() { p.requestConnections(peers) })
		}
	}},
	{"address flood", func(c *cluster, victim *validator, duration time.Duration) {
		receiver := c.drawValidator().process
		for range 100 {
			receiver.scheduleTask(c.DrawDuration(0, min(duration, 5*time.Second)), func() {
				receiver.applyOutput(receiver.machine.HandleAddressChange(c.Elapsed(), victim.id))
			})
		}
	}},
}

func (c *cluster) drawValidator() *validator { return c.validators[c.Rand.IntN(len(c.validators))] }

// crashValidator restarts v after downtime, possibly on another host and with an old or empty disk.
func (c *cluster) crashValidator(v *validator, downtime time.Duration, isPowerLoss bool) {
	crashed := v.process
	crashed.kill(isPowerLoss)
	c.After(downtime, func() {
		if v.process != crashed {
			return
		}
		records := maps.Clone(crashed.records)
		switch c.Rand.IntN(4) {
		case 0:
			c.counters["fault: empty disk"]++
			clear(records)
		case 1:
			c.counters["fault: old disk"]++
			for initialHost, other := range c.validators {
				records[other.id] = addressRecord{host: initialHost}
			}
		}
		host := crashed.host
		if c.DrawBool(0.5) {
			host = c.Rand.IntN(len(c.processByHost))
		}
		if previous := c.processByHost[host]; previous.isRunning {
			host = c.addHost()
		} else if previous.validator != v {
			c.counters["fault: address of another validator"]++
		}
		c.restartValidator(v, host, records)
	})
}

// injectPermanentFaults adds faults that never end. The members that they do not separate must still connect.
func (c *cluster) injectPermanentFaults() {
	for range c.Rand.IntN(3) {
		c.drawValidator().process.kill(true)
	}
	for range c.Rand.IntN(3) {
		c.network.BlockLink(c.drawValidator().process.host, c.drawValidator().process.host)
	}
}
