package meshsim

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// dial models Transport.Dial: a round trip for TCP and one for TLS, after which it cannot be cancelled.
type dial struct {
	dialer      *process
	peer        chain.ValidatorID
	host        int
	deadline    time.Time
	isTransient bool
}

func (p *process) startDial(peer chain.ValidatorID) {
	c := p.cluster
	record, hasAddress := p.records[peer]
	d := &dial{dialer: p, peer: peer, host: record.host, deadline: c.Now().Add(transport.ConnectTimeout)}
	p.dials[peer], d.isTransient = d, !p.machine.IsExpected(peer)
	if !hasAddress {
		p.scheduleTask(0, func() { d.fail("no address") })
		return
	}
	p.checkDialBudget(peer)
	c.counters["dial"]++
	d.runRoundTrip(0, func(server *process) {
		if !server.isRunning {
			d.fail("connection refused")
			return
		}
		c.counters["handshake"]++
		d.runRoundTrip(server.queueHandshakeStep()+p.queueHandshakeStep(), d.finishHandshake)
	})
}

// runRoundTrip calls next with the process on the target host once packets pass in both directions.
func (d *dial) runRoundTrip(computeTime time.Duration, next func(server *process)) {
	p, c := d.dialer, d.dialer.cluster
	p.scheduleTask(computeTime+c.network.DrawDelay(p.host, d.host)+c.network.DrawDelay(d.host, p.host), func() {
		server := c.processByHost[d.host]
		isSilent := server.validator.isDialOutOnly || server.pausedUntil.After(c.Now())
		switch {
		case p.dials[d.peer] != d: // cancelled
		case c.Now().After(d.deadline):
			d.fail("dial timeout")
		case isSilent || !c.canExchange(p.host, d.host) || c.DrawBool(c.lossRate):
			c.After(retransmissionInterval, func() { d.runRoundTrip(0, next) })
		default:
			next(server)
		}
	})
}

func (d *dial) finishHandshake(server *process) {
	p := d.dialer
	if !server.isRunning || server.validator.id != d.peer {
		d.fail("handshake failed")
		return
	}
	outbound := &socket{owner: p, connection: mesh.Connection{Outbound: true, IsTransient: d.isTransient}}
	inbound := &socket{owner: server, remote: outbound, connection: mesh.Connection{IsTransient: d.isTransient}}
	outbound.remote = inbound
	outbound.sendSegment(func() {
		server.scheduleTask(server.queueHandshakeStep()+server.drawSchedulingDelay(), func() { server.reportSocket(inbound) })
	})
	p.scheduleTask(p.drawSchedulingDelay(), func() {
		if p.dials[d.peer] != d {
			p.cluster.counters["cancelled dial succeeded"]++
		}
		p.reportSocket(outbound)
	})
}

func (d *dial) fail(reason string) {
	if p := d.dialer; p.dials[d.peer] == d {
		p.cluster.counters[reason]++
		delete(p.dials, d.peer)
		if reason == "no address" {
			p.applyOutput(p.machine.HandleMissingAddress(p.cluster.Elapsed(), d.peer))
			return
		}
		p.applyOutput(p.machine.HandleDialFailure(p.cluster.Elapsed(), d.peer, reason != "connection refused"))
	}
}
