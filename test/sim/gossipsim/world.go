// Package gossipsim runs the production gossip runtime, with the real budgets, on simulated hosts, connections and disks.
//
// A run is a function of its seed. With Config.IsChecked, every step is checked against the safety half of G7 and the
// invariants of package gossip. Only tests and benchmarks import this package.
package gossipsim

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	listenPort = 7400
	// filledVersion is that of the records of FillDisks. Version 1 is the placeholder of a new directory.
	filledVersion = 2
)

var rules = addresstable.Rules{ChainID: "gossipsim", AllowPrivateAddresses: true}

// Config describes a World.
type Config struct {
	Seed           uint64
	ValidatorCount int
	// SeedCount is the number of first validators that are seeds.
	SeedCount  int
	Conditions sim.Conditions
	// MaxCommitTime bounds the uniformly distributed duration of a commit.
	MaxCommitTime time.Duration
	// VerifyTime is the time for which the signature check of a record delays the next event of its process.
	VerifyTime time.Duration
	// IsChecked enables the checks after each step, whose cost is proportional to ValidatorCount.
	IsChecked bool
}

// World is a network of hosts. Initially host i belongs to validator i, has an empty disk and is stopped.
type World struct {
	*sim.Scheduler
	Network  *sim.Network
	Hosts    []*Host
	IDs      []chain.ValidatorID
	Counters sim.Counters
	// OnReceived and OnVisible, if not nil, observe the records that a host verifies and syncs.
	OnReceived, OnVisible func(*Host, *addresstable.Entry)
	// Names maps an address with a DNS name to the hosts of which each dial reaches a random one.
	Names map[string][]*Host

	config    Config
	keys      []ed25519.PrivateKey
	registry  addresstable.Registry
	seeds     []chain.Seed
	hostsByIP map[netip.Addr]*Host
	verified  map[*addresstable.Entry]error
	entries   map[addresstable.Stamp]*addresstable.Entry
	err       error
}

// NewWorld returns a world in which no host runs.
func NewWorld(config Config) *World {
	w := &World{
		Scheduler: sim.NewScheduler(config.Seed), Counters: sim.Counters{}, config: config,
		hostsByIP: map[netip.Addr]*Host{}, verified: map[*addresstable.Entry]error{},
		Names: map[string][]*Host{}, entries: map[addresstable.Stamp]*addresstable.Entry{},
	}
	w.Network = sim.NewNetwork(w.Scheduler, config.Conditions)
	for range config.ValidatorCount {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), w.Rand.Uint64()))
		w.keys, w.IDs = append(w.keys, key), append(w.IDs, chain.ValidatorID(key[ed25519.SeedSize:]))
	}
	w.registry = addresstable.NewRegistry(w.IDs)
	for validator, id := range w.IDs {
		if host := w.AddHost(validator); validator < config.SeedCount {
			w.seeds = append(w.seeds, chain.Seed{ID: id, Address: host.formatAddress(listenPort)})
		}
	}
	return w
}

// AddHost adds a stopped host for validator, with a new IP and an empty disk.
func (w *World) AddHost(validator int) *Host {
	index := len(w.Hosts)
	host := &Host{
		Index: index, Validator: validator, Disk: sim.NewDisk[store.Record](w.Scheduler), Outcomes: map[uint64]chain.Outcome{},
		world: w, registry: w.registry, ip: netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}),
	}
	host.Advertise.Addresses = []string{host.formatAddress(listenPort)}
	w.Hosts, w.hostsByIP[host.ip] = append(w.Hosts, host), host
	return host
}

// SignRecord returns a valid record of validator.
func (w *World) SignRecord(validator int, version uint64, addresses ...string) *addresstable.Entry {
	return rules.Sign(w.keys[validator], version, addresses)
}

// FillDisks stores every validator's record on every disk, as an earlier run of the network would have.
func (w *World) FillDisks() {
	entries := make([]*addresstable.Entry, len(w.IDs))
	for validator := range entries {
		entries[validator] = w.SignRecord(validator, filledVersion, w.Hosts[validator].formatAddress(listenPort))
	}
	var sharedLog gossipservice.RecordLog
	table := addresstable.NewTable(w.registry, entries)
	sharedWrites := sharedLog.EncodeCommit(&gossip.Commit{Entries: entries}, table)
	for _, host := range w.Hosts {
		log := sharedLog
		host.Disk.Restore(slices.Concat(sharedWrites, log.EncodeCommit(&gossip.Commit{Own: entries[host.Validator]}, table)))
	}
}

// internEntry makes all hosts share one copy of a loaded entry.
func (w *World) internEntry(entry *addresstable.Entry) *addresstable.Entry {
	if shared := w.entries[entry.Stamp()]; shared != nil {
		return shared
	}
	w.entries[entry.Stamp()] = entry
	return entry
}

// resolveAddress returns the host that a dial of address reaches, or nil.
func (w *World) resolveAddress(address string) *Host {
	if hosts := w.Names[address]; len(hosts) > 0 {
		return hosts[w.Rand.IntN(len(hosts))]
	}
	return w.hostsByIP[netip.MustParseAddrPort(address).Addr()]
}

// StartHosts starts all hosts at random times within window, and runs until its end.
func (w *World) StartHosts(window time.Duration) {
	for _, host := range w.Hosts {
		w.After(w.DrawDuration(0, window), host.Start)
	}
	w.RunFor(window)
}

// ListRunningHosts returns the hosts that have a process.
func (w *World) ListRunningHosts() (hosts []*Host) {
	for _, host := range w.Hosts {
		if host.IsRunning() {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// Err returns the first violated invariant.
func (w *World) Err() error { return w.err }

func (w *World) reportViolation(host *Host, err error) {
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("at %v, host %d of validator %d: %w", w.Elapsed(), host.Index, host.Validator, err)
	}
}

// RegionConditions places host i in region i%3. Round trips are 1 ms within a region and 90, 160 and 240 ms between.
func RegionConditions() sim.Conditions {
	roundTripsMs := [3][3]int{{0, 90, 160}, {90, 0, 240}, {160, 240, 0}}
	return sim.Conditions{
		MinDelay: 400 * time.Microsecond, MaxDelay: 600 * time.Microsecond,
		ExtraDelay: func(from, to int) time.Duration {
			return time.Duration(roundTripsMs[from%3][to%3]) * time.Millisecond / 2
		},
	}
}
