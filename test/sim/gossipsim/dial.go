package gossipsim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const (
	// handshakeFlightCount is the number of one-way delays of a dial: TCP, TLS and the transport's greeting.
	handshakeFlightCount = 6
)

// runHandshake calls finish with the process that answers dial, or with nil. A stopped host drops packets, which is
// slower for the dialer than a refusal. elapsed is the time since the first SYN, which is repeated after 1, 3 and 7 s.
func (p *process) runHandshake(dial gossip.Dial, elapsed, timeout time.Duration, finish func(*process)) {
	w := p.host.world
	for _, address := range dial.Addresses {
		target := w.resolveAddress(address)
		if target == nil || !p.canConnect(target) {
			continue
		}
		listener := target.process
		w.After(handshakeFlightCount*w.Network.DrawDelay(p.host.Index, target.Index), func() {
			if !target.registry.Contains(p.host.ID()) || !listener.isAlive() || !p.canConnect(target) || target.ID() != dial.Peer {
				finish(nil)
				return
			}
			listener.Charge(p.host.ID(), budget.ConnectionCost)
			finish(listener)
		})
		return
	}
	if retryAt := 2*elapsed + time.Second; retryAt < timeout {
		w.After(retryAt-elapsed, func() { p.runHandshake(dial, retryAt, timeout, finish) })
	} else {
		w.After(timeout-elapsed, func() { finish(nil) })
	}
}

func (p *process) startHandshake(dial gossip.Dial, timeout time.Duration, finish func(*process)) {
	p.host.Traffic.DialCount++
	p.host.world.After(0, func() { p.runHandshake(dial, 0, timeout, finish) })
}

func (p *process) canConnect(target *Host) bool {
	network := p.host.world.Network
	return p.isAlive() && !p.isPaused && target.IsRunning() && !target.process.isPaused && !target.IsFirewalled &&
		(target != p.host || !target.LacksHairpinNAT) &&
		network.CanReach(p.host.Index, target.Index) && network.CanReach(target.Index, p.host.Index)
}

func (p *process) StartDial(dial gossip.Dial) {
	p.startHandshake(dial, transport.ConnectTimeout, func(listener *process) {
		if listener == nil {
			p.callMachine(func(m *gossip.Machine) { m.HandleDialFailed(dial.Peer) })
			return
		}
		outbound, _ := connectProcesses(p, listener)
		p.handleEvent(func() { _ = outbound.openLink(nil) }) // only a first message can be invalid
	})
}

// exchangeMessage calls finish once, with the first reply to request or with an empty message.
func (p *process) exchangeMessage(dial gossip.Dial, request *gossip.Message, finish func(*gossip.Machine, *gossip.Message)) {
	isFinished := false
	report := func(reply *gossip.Message) {
		if !isFinished {
			isFinished = true
			p.callMachine(func(m *gossip.Machine) { finish(m, reply) })
		}
	}
	p.host.world.After(gossipservice.ProbeTimeout, func() { report(&gossip.Message{}) })
	p.startHandshake(dial, gossipservice.ProbeTimeout, func(listener *process) {
		if listener == nil {
			report(&gossip.Message{})
			return
		}
		outbound, _ := connectProcesses(p, listener)
		outbound.onMessage = report
		outbound.sendUntampered(request)
	})
}

func (p *process) StartProbe(probe gossip.Probe, _ gossipservice.Connection) {
	if p.host.RedirectProbe != nil {
		p.host.RedirectProbe(&probe)
	}
	p.exchangeMessage(probe.Dial, probe.BuildMessage(), func(m *gossip.Machine, reply *gossip.Message) { m.HandleProbeResult(probe, reply.Proof) })
}

func (p *process) StartAddressQuery(query gossip.AddressQuery) {
	p.exchangeMessage(query.Dial, query.BuildMessage(), func(m *gossip.Machine, reply *gossip.Message) { m.HandleAddressAnswer(query, reply.ObservedIP) })
}

func (p *process) StartSelfProbe(probe gossip.SelfProbe) {
	p.startHandshake(probe.Dial, gossipservice.ProbeTimeout, func(listener *process) {
		var result standby.DirectResult
		if listener != nil {
			result = standby.DirectResult{Nonce: listener.nonce, IsAnswered: true}
		}
		p.callMachine(func(m *gossip.Machine) { m.HandleSelfProbeResult(probe, result) })
	})
}

func (p *process) Charge(peer chain.ValidatorID, cost time.Duration) { p.budgets.Charge(peer, cost) }

func (p *process) IsBacklogged(peer chain.ValidatorID) bool {
	return slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return e.peer.unreadSize > backlogSize && e.info.Peer == peer })
}

func (p *process) GetLag() time.Duration { return p.lag.GetPeak(p.host.world.Elapsed()) }
