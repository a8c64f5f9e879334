package gossipsim

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func countDialsDuring(w *World, duration time.Duration) (count int) {
	for _, host := range w.Hosts {
		count -= host.Traffic.DialCount
	}
	w.RunFor(duration)
	for _, host := range w.Hosts {
		count += host.Traffic.DialCount
	}
	return count
}

func TestRefusedNodeBacksOff(t *testing.T) {
	w := startCheckedNetwork(t)
	for _, host := range w.Hosts {
		host.SetValidators(w.IDs[:scenarioSize-1])
	}
	w.RunFor(30 * time.Second)
	// Each of 12 dials is repeated after 2.5 s on average, and other nodes rotate a few links.
	requireAtMost(t, "dials in one minute", countDialsDuring(w, time.Minute), 6*60)
}

func TestShortageOfInboundSlotsLeavesEveryNodeALinkAndFewDials(t *testing.T) {
	require.E2E(t)
	for _, counts := range [][2]int{{5, 75}, {30, 70}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			require.NoError(t, checkShortage(t, counts[0], counts[1], true))
		})
	}
}

func TestShortageAmongValidatorsWithRecordsLeavesEveryNodeALink(t *testing.T) {
	require.E2E(t)
	require.NoError(t, checkShortage(t, 5, 75, false))
}

// checkShortage returns an error if a node stays without a link.
func checkShortage(t *testing.T, publicCount, outboundOnlyCount int, usesAutoAddress bool) error {
	w := newCheckedWorld(t, publicCount+outboundOnlyCount)
	for _, host := range w.Hosts[publicCount:] {
		host.IsFirewalled = true
		if usesAutoAddress {
			host.Advertise = gossip.Advertisement{AutoPort: listenPort}
		}
	}
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	const measuredSeconds = 720
	unlinkedSeconds, dialCount := make([]int, len(w.Hosts)), 0
	for range measuredSeconds {
		dialCount += countDialsDuring(w, time.Second)
		for index, host := range w.Hosts {
			unlinkedSeconds[index]++
			if len(listLinks(host)) > 0 {
				unlinkedSeconds[index] = 0
			}
		}
		if slices.Max(unlinkedSeconds) > 10 {
			return fmt.Errorf("at %s a node has had no link for over 10 s", w.Elapsed())
		}
	}
	requireAtMost(t, "dials per second", dialCount/measuredSeconds, len(w.Hosts))
	return nil
}

func TestSamplesDoNotRepeatAPollThatCannotBeWon(t *testing.T) {
	w := newCheckedWorld(t, scenarioSize)
	subject := w.Hosts[9]
	subject.IsFirewalled = true
	subject.Advertise = gossip.Advertisement{AutoPort: listenPort}
	for _, host := range w.Hosts {
		// Each peer observes another source IP.
		host.Tamper = func(message *gossip.Message) {
			if message.ObservedIP == subject.ip {
				message.ObservedIP = netip.AddrFrom4([4]byte{10, 9, 9, byte(host.Index + 1)})
			}
		}
	}
	w.StartHosts(time.Second)
	w.RunFor(20 * time.Minute)
	resetTraffic(w)
	w.RunFor(10 * time.Minute)
	requireAtMost(t, "dials in 10 minutes", subject.Traffic.DialCount, 4*scenarioSize)
}

func TestStaleAddressesDoNotDelayTheDialOfALiveSeed(t *testing.T) {
	const seedCount, joinerCount = 16, 16
	w := NewWorld(Config{Seed: *worldSeed, ValidatorCount: 600, SeedCount: seedCount, Conditions: RegionConditions()})
	w.FillDisks()
	joiners := w.Hosts[seedCount : seedCount+joinerCount]
	for _, host := range joiners {
		host.IsFirewalled = true
		host.Start()
	}
	w.RunFor(time.Minute)
	w.Hosts[0].Start()
	w.RunFor(30 * time.Second)
	if slices.ContainsFunc(joiners, func(host *Host) bool { return len(listLinks(host)) == 0 }) {
		t.Error("a node has no link 30 s after the seed's start")
	}
}

func TestNodeWithOnlySilentLinksGetsRecordWithinG7(t *testing.T) {
	require.NoError(t, checkRecordPassesSilentLinks(t, true))
}

func TestReachableNodeWithOnlySilentLinksGetsRecordWithinG7(t *testing.T) {
	require.KnownBug(t, "K21", checkRecordPassesSilentLinks(t, false))
}

func checkRecordPassesSilentLinks(t *testing.T, isFirewalled bool) error {
	w := newCheckedWorld(t, 150)
	subject := w.Hosts[9]
	subject.IsFirewalled = isFirewalled
	startWarmNetwork(w)
	w.RunFor(time.Minute)
	for _, link := range listLinks(subject) {
		w.Hosts[slices.Index(w.IDs, link.Peer)].Tamper = func(message *gossip.Message) {
			hasPing := message.Ping // Without its reply, the peer would close the link.
			dropPayload(message)
			message.Ping = hasPing
		}
	}
	author := w.Hosts[10+slices.IndexFunc(w.Hosts[10:], func(host *Host) bool { return host.Tamper == nil })]
	author.ChangeAddress()
	w.RunFor(G7Timeout)
	if version, expected := subject.GetRecord(author.ID()).Version, author.GetRecord(author.ID()).Version; version != expected {
		return fmt.Errorf("the node has version %d, expected %d", version, expected)
	}
	return nil
}

func TestSeedOutsideTheRegistryKeepsNoLinkOfAJoinedNode(t *testing.T) {
	w := newCheckedWorld(t, 8)
	w.seeds = w.seeds[:1]
	joiner := w.Hosts[7]
	joiner.SetValidators(w.IDs[1:])
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	var peers []chain.ValidatorID
	for _, link := range listLinks(joiner) {
		peers = append(peers, link.Peer)
	}
	if len(peers) == 0 || slices.Contains(peers, w.IDs[0]) {
		t.Errorf("the node has links to %d peers, expected some and none to the seed", len(peers))
	}
}

func TestSeedThatLeavesTheRegistryDuringARandomDialKeepsNoLink(t *testing.T) {
	w := newCheckedWorld(t, 8)
	w.FillDisks()
	seed, dialer := w.Hosts[0], w.Hosts[7]
	for _, host := range w.Hosts[:dialer.Index] {
		host.Start()
	}
	w.RunFor(10 * time.Second)
	dialer.IsFirewalled = true
	dialer.Start()
	w.RunFor(time.Millisecond)
	dialer.SetValidators(w.IDs[1:])
	hasSeedLink := func() bool {
		return slices.ContainsFunc(listLinks(dialer), func(link gossip.LinkInfo) bool { return link.Peer == seed.ID() })
	}
	w.RunFor(time.Second)
	if !hasSeedLink() {
		t.Fatal("the dial of the seed did not complete")
	}
	w.RunFor(30 * time.Second)
	if hasSeedLink() {
		t.Error("the link to the seed is open 30 s after it left the registry")
	}
}

func TestPropagatedRecordsExhaustNoBudget(t *testing.T) {
	require.E2E(t)
	const nodeCount, publisherCount = 4, 300
	w := NewWorld(Config{Seed: *worldSeed, ValidatorCount: nodeCount + publisherCount, SeedCount: nodeCount, Conditions: RegionConditions()})
	nodes, publisher, flooder := w.Hosts[:nodeCount], w.Hosts[nodeCount], w.IDs[nodeCount+1]
	var addresses []string
	for index := range addresstable.MaxAddressCount {
		addresses = append(addresses, fmt.Sprintf("%s.test:%d", strings.Repeat(strings.Repeat("a", 60)+".", 4)+"a", listenPort+index))
		w.Names[addresses[index]] = w.Hosts[nodeCount+1:]
	}
	for _, host := range w.Hosts[:nodeCount+1] {
		host.Start()
	}
	w.RunFor(10 * time.Second)
	for version := range uint64(150) {
		var entries []*addresstable.Entry
		for validator := nodeCount + 1; validator < len(w.IDs); validator++ {
			entries = append(entries, w.SignRecord(validator, version+1, addresses...))
		}
		publisher.Broadcast(&gossip.Message{Pushed: entries})
		w.RunFor(200 * time.Millisecond)
		for _, host := range nodes {
			host.process.Charge(flooder, time.Minute) // This keeps the shared reserve empty.
			if slices.ContainsFunc(nodes, func(peer *Host) bool { return host.process.budgets.GetDelay(peer.ID()) > 0 }) {
				t.Fatalf("at %s, host %d throttles an honest peer", w.Elapsed(), host.Index)
			}
		}
	}
	if version := nodes[0].GetRecord(flooder).Version; version < 140 {
		t.Errorf("the flood reached version %d, expected about 150", version)
	}
}

// listLinks omits the connections of probes.
func listLinks(host *Host) (links []gossip.LinkInfo) {
	for _, e := range host.process.endpoints {
		if e.info.ID != 0 && !e.isClosed {
			links = append(links, e.info)
		}
	}
	return links
}
