package gossipsim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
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
	startConfirmed(spare)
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

func TestAddressIsReplacedWhileOldConnectionsSurvive(t *testing.T) {
	for name, c := range map[string]struct {
		isMember      bool
		configurePeer func(*Host)
		peerCount     int
		timeLimit     time.Duration
	}{
		"member":                    {true, nil, 0, time.Minute},
		"non-member":                {false, nil, 0, 10 * time.Minute},
		"member, a third lies":      {true, makeLiar, 5, time.Minute},
		"member, a third is silent": {true, func(h *Host) { h.Tamper = dropPayload }, 5, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 16)
			host := w.Hosts[15]
			host.IsMember = c.isMember
			advertiseAutomatically(host)
			for _, peer := range w.Hosts[:c.peerCount] {
				c.configurePeer(peer)
			}
			counts := countPublications(t, w)
			startWarmNetwork(w)
			w.RunFor(10*time.Minute + w.DrawDuration(0, 4*time.Minute))
			host.MoveNewConnections(netip.MustParseAddr("10.200.0.1"))
			elapsed, err := w.WaitUntil(c.timeLimit, w.CheckActiveInstances)
			require.NoError(t, err)
			t.Logf("the new record was durable everywhere after %v", elapsed)
			w.RunFor(5 * time.Minute)
			requireAtMost(t, "record count", counts[host.Index], 1)
		})
	}
}

func TestFirstAddressIsPublishedOnlyWhenItAnswers(t *testing.T) {
	w := newCheckedWorld(t, 16)
	host := w.Hosts[9]
	advertiseAutomatically(host)
	host.IsFirewalled = true
	counts := countPublications(t, w)
	w.StartHosts(time.Second)
	w.RunFor(5 * time.Minute)
	requireAtMost(t, "record count while the IP drops dials", counts[host.Index], 0)
	if status, _ := host.process.GetAutoStatus(); status.FailureCount == 0 || len(status.Candidates) != 1 ||
		status.Candidates[0].Address != host.formatAddress(listenPort) || status.Candidates[0].FailedCount == 0 {
		t.Errorf("the status is %+v, expected failed probes of %s", status, host.formatAddress(listenPort))
	}
	host.IsFirewalled = false
	waitUntil(t, w, w.CheckActiveInstances)
}

// Each peer reports another IP.
func TestPollWithoutWinnerBacksOff(t *testing.T) {
	w := newCheckedWorld(t, 40)
	host := w.Hosts[39]
	advertiseAutomatically(host)
	for _, peer := range w.Hosts[:39] {
		peer.Tamper = func(message *gossip.Message) { message.ObservedIP = peer.ip }
	}
	w.StartHosts(time.Second)
	w.RunFor(20 * time.Minute)
	resetTraffic(w)
	w.RunFor(10 * time.Minute)
	requireAtMost(t, "dial count in 10 minutes", host.Traffic.DialCount, 10*len(w.Hosts))
}

func TestLyingSeedsCannotChooseFirstAddress(t *testing.T) {
	w := newCheckedWorld(t, 16)
	host := w.Hosts[15]
	advertiseAutomatically(host)
	for _, liar := range w.Hosts[:5] {
		makeLiar(liar)
		liar.Start()
	}
	counts := countPublications(t, w)
	host.Start()
	w.RunFor(2 * time.Minute)
	requireAtMost(t, "record count while only liars run", counts[host.Index], 0)
	w.StartHosts(time.Second)
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestNodesWithoutHairpinNATGetFirstAddressesFromAPoll(t *testing.T) {
	w := newCheckedWorld(t, 16)
	advertiseAutomatically(w.Hosts...)
	for _, host := range w.Hosts[6:] { // The first six are over a third of the registry.
		host.LacksHairpinNAT = true
	}
	countPublications(t, w)
	w.StartHosts(time.Second)
	waitUntil(t, w, w.CheckActiveInstances)
}
