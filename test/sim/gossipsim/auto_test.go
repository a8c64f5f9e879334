package gossipsim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

// falseIP is what all lying validators report.
var falseIP = netip.MustParseAddr("10.255.0.1")

// makeLiar makes host report falseIP, and pass probes of it by dialing the requester's true address.
func makeLiar(host *Host) {
	w := host.world
	host.Tamper = func(message *gossip.Message) {
		if message.ObservedIP.IsValid() {
			message.ObservedIP = falseIP
		}
	}
	host.RedirectProbe = func(probe *gossip.Probe) {
		probe.Addresses = []string{w.Hosts[slices.Index(w.IDs, probe.Peer)].formatAddress(listenPort)}
	}
}

func advertiseAutomatically(hosts ...*Host) {
	for _, host := range hosts {
		host.Advertise = gossip.Advertisement{AutoPort: listenPort}
	}
}

func moveToUnusedIP(host *Host) {
	octets := host.ip.As4()
	octets[1]++
	host.SetIP(netip.AddrFrom4(octets))
}

// countPublications fails the test if a host publishes another IP than its own, and counts the records by host.
func countPublications(t *testing.T, w *World) []int {
	counts := make([]int, len(w.Hosts))
	w.OnReceived = func(host *Host, entry *addresstable.Entry) {
		if entry.Validator == host.ID() {
			counts[host.Index]++
			if expected := []string{host.formatAddress(listenPort)}; !slices.Equal(entry.Addresses, expected) {
				t.Errorf("host %d published %v, expected %v", host.Index, entry.Addresses, expected)
			}
		}
	}
	return counts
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

func TestNodeThatReachesOnlyLiarsKeepsItsAddress(t *testing.T) {
	w := newCheckedWorld(t, scenarioSize)
	victim, liarCount := w.Hosts[scenarioSize-1], (scenarioSize-1)/3
	advertiseAutomatically(victim)
	for _, liar := range w.Hosts[:liarCount] { // the seeds lie too
		makeLiar(liar)
	}
	w.Network.Partition([]int{victim.Index}, listIndexes(w.Hosts[liarCount:victim.Index]))
	counts := countPublications(t, w)
	startWarmNetwork(w)
	w.RunFor(10 * time.Minute)
	requireAtMost(t, "record count", counts[victim.Index], 0)
}

func TestNewIPIsPublishedOnlyWhenItAnswers(t *testing.T) {
	w := newCheckedWorld(t, 16)
	host := w.Hosts[9]
	advertiseAutomatically(host)
	startWarmNetwork(w)
	counts := countPublications(t, w)
	host.IsFirewalled = true
	moveToUnusedIP(host)
	w.RunFor(10 * time.Minute)
	requireAtMost(t, "record count while the new IP drops dials", counts[host.Index], 0)
	host.IsFirewalled = false
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestStandbyProcessDoesNotFollowItsIP(t *testing.T) {
	w := newCheckedWorld(t, 16)
	old := w.Hosts[9]
	advertiseAutomatically(old)
	startWarmNetwork(w)
	spare := w.AddHost(old.Validator)
	advertiseAutomatically(spare)
	spare.Start()
	waitUntil(t, w, w.CheckActiveInstances)
	moveToUnusedIP(old)
	requireOnlyActive(t, w, spare, old)
	spare.Stop(true)
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestPublishEndsAutomaticAddress(t *testing.T) {
	w := newCheckedWorld(t, 16)
	host := w.Hosts[9]
	advertiseAutomatically(host)
	startWarmNetwork(w)
	host.ChangeAddress()
	records := collectRecords(w, host.ID())
	moveToUnusedIP(host)
	w.RunFor(5 * time.Minute)
	requireAtMost(t, "record count", len(records), 1)
}

func TestSpareThatLearnsNoAddressStandsBy(t *testing.T) {
	w := newCheckedWorld(t, 16)
	for _, host := range w.Hosts {
		host.Tamper = func(message *gossip.Message) { message.ObservedIP = netip.Addr{} }
	}
	startWarmNetwork(w)
	old := w.Hosts[9]
	spare := w.AddHost(old.Validator)
	advertiseAutomatically(spare)
	spare.Start()
	w.RunFor(time.Minute)
	requireOnlyActive(t, w, old, spare)
}
