package gossipsim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// startEvictionFlood makes the attackers accept any number of links, forward nothing, and replace each of their evicted
// links at every honest host, within the transport's connection budget.
func startEvictionFlood(w *World, honest, attackers []*Host) {
	const inboundLimit, connectionInterval, connectionBurst, reactionDelay = 23, 250 * time.Millisecond, 32, 100 * time.Millisecond
	var detached []*endpoint
	detachEndpoint := func(e *endpoint) { e.onMessage, detached = func(*gossip.Message) {}, append(detached, e) }
	for _, attacker := range attackers {
		attacker.Tamper = func(message *gossip.Message) {
			if dropPayload(message); message.IsClosing { // the attacker's machine can no longer close the links of honest nodes
				for _, e := range attacker.process.endpoints {
					detachEndpoint(e)
				}
				attacker.process.endpoints, message.IsClosing = nil, false
			}
		}
	}
	repeatEvery(w, 4*time.Second, func() {
		detached = slices.DeleteFunc(detached, func(e *endpoint) bool { return e.peer.isClosed })
		for _, e := range detached {
			e.sendUntampered(&gossip.Message{Pong: true})
		}
	})
	for _, victim := range honest {
		links, budgetFullAt := make([][]*endpoint, len(attackers)), make([]time.Duration, len(attackers))
		openConnection := func() bool {
			linkCount, selected := 0, -1
			for index := range links {
				links[index] = slices.DeleteFunc(links[index], func(e *endpoint) bool { return e.isClosed })
				if linkCount += len(links[index]); len(links[index]) < 2 && (selected < 0 || budgetFullAt[index] < budgetFullAt[selected]) {
					selected = index
				}
			}
			if linkCount >= inboundLimit || selected < 0 || budgetFullAt[selected]-w.Elapsed() > (connectionBurst-1)*connectionInterval {
				return false
			}
			budgetFullAt[selected] = max(budgetFullAt[selected], w.Elapsed()) + connectionInterval
			outbound, inbound := connectProcesses(attackers[selected].process, victim.process)
			detachEndpoint(outbound)
			victim.process.handleEvent(func() { _ = inbound.openLink(nil) })
			if links[selected] = append(links[selected], inbound); inbound.isClosed {
				// A refusal changes nothing at the victim. Skipping the next ones only saves simulation time.
				budgetFullAt[selected] = w.Elapsed() + connectionBurst*connectionInterval + w.DrawDuration(0, time.Minute)
			}
			return true
		}
		repeatEvery(w, reactionDelay, func() {
			for isOpened := true; isOpened; {
				isOpened = openConnection()
			}
		})
	}
}

func repeatEvery(w *World, interval time.Duration, run func()) {
	run()
	w.After(interval, func() { repeatEvery(w, interval, run) })
}

// measureDeliveryUnderEviction returns the time in which ten records become durable everywhere, after 15% of the
// validators have evicted links for six minutes and while they continue.
func measureDeliveryUnderEviction(t *testing.T, w *World) time.Duration {
	honestCount := len(w.Hosts) * 85 / 100
	startEvictionFlood(w, w.Hosts[:honestCount], w.Hosts[honestCount:])
	w.RunFor(6 * time.Minute)
	for _, host := range w.Hosts[10:20] {
		host.ChangeAddress()
	}
	w.RunFor(time.Second)
	return time.Second + requireRecords(t, w)
}

func TestRequestFloodDelaysNeitherRecordsNorFailover(t *testing.T) {
	w, old := startFailoverNetwork(t)
	spare := w.AddHost(old.Validator)
	spare.Start()
	waitUntil(t, w, w.CheckActiveInstances)
	for _, flooder := range w.Hosts[11:16] {
		flooder.Tamper, flooder.IsFirewalled = dropPayload, true
		repeatEvery(w, 50*time.Millisecond, func() {
			flooder.Broadcast(&gossip.Message{
				ProbeRequest: standby.Request{Challenge: 1}, Challenge: 1, Digests: []addresstable.Digest{{}},
				Certificate: &chain.Certificate{Epoch: 1, Outcome: chain.OutcomeSuccess, Signatures: make([]chain.MemberSignature, 101)},
			})
		})
	}
	for _, host := range w.Hosts {
		host.StoreOutcome(1, "")
	}
	w.RunFor(30 * time.Second)
	spare.Stop(true)
	w.Hosts[0].StoreOutcome(1, chain.OutcomeFailure)
	waitUntil(t, w, func() error { return errors.Join(w.CheckActiveInstances(), w.CheckOutcome(1, chain.OutcomeFailure)) })
	require.NoError(t, w.Counters.RequireCoverage(1, "budget exhausted"))
}
