package gossipsim

import (
	"net/netip"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// handshakeFlightCount is the number of one-way delays of a dial: TCP, TLS and the transport's greeting.
const handshakeFlightCount = 6

// runHandshake calls finish with the process that answers dial, or with nil. A stopped host drops packets, which is
// slower for the dialer than a refusal. elapsed is the time since the first SYN, which is repeated after 1, 3 and 7 s.
func (p *process) runHandshake(dial gossip.Dial, elapsed time.Duration, finish func(*process)) {
	w := p.host.world
	for _, address := range dial.Addresses {
		target := w.hostsByIP[netip.MustParseAddrPort(address).Addr()]
		if target == nil || !p.canConnect(target) {
			continue
		}
		listener := target.process
		w.After(handshakeFlightCount*w.Network.DrawDelay(p.host.Index, target.Index), func() {
			_, isAdmitted := target.registry.Rank(p.host.ID())
			if !isAdmitted || !listener.isAlive() || !p.canConnect(target) || target.ID() != dial.Peer {
				listener = nil
			}
			finish(listener)
		})
		return
	}
	if retryAt := 2*elapsed + time.Second; retryAt < transport.HandshakeTimeout {
		w.After(retryAt-elapsed, func() { p.runHandshake(dial, retryAt, finish) })
	} else {
		w.After(transport.HandshakeTimeout-elapsed, func() { finish(nil) })
	}
}

func (p *process) canConnect(target *Host) bool {
	network := p.host.world.Network
	return p.isAlive() && !p.isPaused && target.IsRunning() && !target.process.isPaused && !target.IsFirewalled &&
		network.CanReach(p.host.Index, target.Index) && network.CanReach(target.Index, p.host.Index)
}

func (p *process) dialPeer(dial gossip.Dial) {
	p.host.Traffic.DialCount++
	p.runHandshake(dial, 0, func(listener *process) {
		if listener == nil {
			p.handleEvent(func(now time.Time) gossip.Output { return p.machine.HandleDialFailed(now, dial.Peer) })
			return
		}
		outbound, inbound := connectProcesses(p, listener)
		inbound.openLink(false)
		outbound.openLink(true)
	})
}

func (p *process) runProbe(probe gossip.Probe) {
	report := func(proof *gossip.Proof) {
		p.handleEvent(func(now time.Time) gossip.Output { return p.machine.HandleProbeResult(now, probe, proof) })
	}
	p.runHandshake(probe.Dial, 0, func(listener *process) {
		switch {
		case listener == nil:
			report(nil)
		case probe.Requester == 0:
			report(&gossip.Proof{Challenge: probe.Challenge, Nonce: listener.nonce})
		default:
			outbound, inbound := connectProcesses(p, listener)
			outbound.onProof = report
			inbound.openLink(false)
			outbound.sendMessage(&gossip.Message{Challenge: probe.Challenge, Goodbye: true})
		}
	})
}
