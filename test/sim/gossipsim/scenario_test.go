package gossipsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	scenarioSize      = 48
	scenarioSeedCount = 2
)

func newCheckedWorld(t *testing.T, validatorCount int) *World {
	t.Parallel()
	w := NewWorld(Config{
		Seed: *worldSeed, ValidatorCount: validatorCount, SeedCount: scenarioSeedCount, IsChecked: true,
		Conditions: RegionConditions(), MaxCommitTime: 50 * time.Millisecond,
	})
	t.Cleanup(func() {
		if err := w.Err(); err != nil {
			t.Error(err)
		}
	})
	return w
}

func startCheckedNetwork(t *testing.T) *World {
	w := newCheckedWorld(t, scenarioSize)
	startWarmNetwork(w)
	return w
}

func waitUntil(t *testing.T, w *World, check func() error) {
	t.Helper()
	if _, err := w.WaitUntil(G7Timeout, check); err != nil {
		t.Fatal(err)
	}
}

func requireAtMost(t *testing.T, name string, value, limit int) {
	t.Helper()
	if value > limit {
		t.Errorf("%s is %d, expected at most %d", name, value, limit)
	}
}

// collectRecords returns a set that gains each record of owners that any host accepts from now on.
func collectRecords(w *World, owners ...chain.ValidatorID) map[*addresstable.Entry]bool {
	entries := map[*addresstable.Entry]bool{}
	w.OnReceived = func(_ *Host, entry *addresstable.Entry) {
		if slices.Contains(owners, entry.Validator) {
			entries[entry] = true
		}
	}
	return entries
}

func TestMovedValidatorWins(t *testing.T) {
	cases := map[string]struct {
		hasBackup        bool
		oldSkew, newSkew time.Duration
	}{
		"empty disk":                   {},
		"old backup":                   {hasBackup: true},
		"empty disk, clock behind":     {newSkew: -5 * time.Hour},
		"old backup, clock behind":     {hasBackup: true, newSkew: -5 * time.Hour},
		"empty disk, clock once ahead": {oldSkew: 100 * 365 * 24 * time.Hour},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			w := startCheckedNetwork(t)
			var backup []store.Record
			if c.hasBackup {
				backup = w.Hosts[9].Disk.Snapshot()
			}
			previous := moveHost(w.Hosts[9], nil, c.oldSkew)
			waitUntil(t, w, w.CheckActiveInstances)
			moveHost(previous, backup, c.newSkew)
			waitUntil(t, w, w.CheckActiveInstances)
			requireAtMost(t, "standby count", w.Counters["standby entered"], 0)
		})
	}
}

func TestReplacedMachineStandsByAndTakesOver(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		t.Run(fmt.Sprintf("instances blocked from each other %t", isBlocked), func(t *testing.T) {
			w := startCheckedNetwork(t)
			old := w.Hosts[9]
			old.ChangeAddress() // the first reboot signs one record to revert this
			w.RunFor(time.Second)
			replacement := moveHost(old, nil, 0)
			if isBlocked {
				w.Network.Partition([]int{old.Index}, []int{replacement.Index})
			}
			waitUntil(t, w, w.CheckActiveInstances)
			records := collectRecords(w, old.ID())
			for range 2 { // the second reboot finds the replacement's record on disk
				old.Stop(true)
				old.Start()
				w.RunFor(2 * time.Minute)
				if !old.IsStandby() || replacement.IsStandby() {
					t.Fatalf("standby is %t on the old machine and %t on its replacement", old.IsStandby(), replacement.IsStandby())
				}
			}
			requireAtMost(t, "distinct record count", len(records), 2)
			replacement.Stop(true)
			waitUntil(t, w, w.CheckActiveInstances)
		})
	}
}

func TestManyInstancesElectOne(t *testing.T) {
	w := newCheckedWorld(t, 4)
	startWarmNetwork(w)
	stopped := moveHost(w.Hosts[3], nil, time.Hour)
	waitUntil(t, w, w.CheckActiveInstances)
	for range 6 { // all are contested, and they evict each other's links
		moveHost(stopped, nil, 0)
	}
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestForgedProofsCauseNoStandby(t *testing.T) {
	w := startCheckedNetwork(t)
	previous := moveHost(w.Hosts[9], nil, 0)
	waitUntil(t, w, w.CheckActiveInstances)
	for _, host := range w.Hosts {
		host.Tamper = forgeProof
	}
	moveHost(previous, nil, -time.Hour)
	w.RunFor(5 * time.Second) // until the new host has seen the higher record
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestRestartSignsNothing(t *testing.T) {
	w := startCheckedNetwork(t)
	records := collectRecords(w, w.IDs...)
	for _, host := range w.Hosts {
		host.Stop(true)
	}
	w.StartHosts(time.Minute)
	requireAtMost(t, "record count", len(records), 0)
}

func TestNodeReturnsAfterMostAddressesChanged(t *testing.T) {
	w := startCheckedNetwork(t)
	absent := w.Hosts[scenarioSize-1]
	absent.Stop(true)
	for _, host := range w.Hosts[:scenarioSize-3] { // the seeds move too
		moveHost(host, host.Disk.Snapshot(), 0)
		w.RunFor(2 * time.Second)
	}
	moveHost(absent, absent.Disk.Snapshot(), 0)
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestAllButSeedsMoveAtOnce(t *testing.T) {
	w := startCheckedNetwork(t)
	for _, seed := range w.Hosts[:scenarioSeedCount] {
		seed.Stop(true)
		w.After(w.DrawDuration(0, 10*time.Second), seed.Start)
	}
	for _, host := range w.Hosts[scenarioSeedCount:] {
		moveHost(host, host.Disk.Snapshot(), 0)
	}
	waitUntil(t, w, w.CheckActiveInstances)
}

func TestUndialableNodeSendsAndReceives(t *testing.T) {
	w := newCheckedWorld(t, scenarioSize)
	w.Hosts[9].IsFirewalled = true
	w.StartHosts(time.Second)
	scheduleChurn(w, 10*time.Second)
	w.After(9*time.Second, w.Hosts[9].ChangeAddress)
	w.RunFor(10 * time.Second)
	requireRecords(t, w)
}

func TestFloodOfRecordsStopsAtFirstHop(t *testing.T) {
	const floodSeconds = 5
	w := startCheckedNetwork(t)
	flooder := w.Hosts[9]
	acceptedCounts := make([]int, scenarioSize)
	w.OnReceived = func(host *Host, entry *addresstable.Entry) {
		if entry.Validator == flooder.ID() {
			acceptedCounts[host.Index]++
		}
	}
	flooder.Tamper = dropPayload
	scheduleChurn(w, floodSeconds*time.Second)
	var last *addresstable.Entry
	for index := range uint64(1000 * floodSeconds) {
		last = w.SignRecord(9, filledVersion+1+index, flooder.formatAddress(listenPort))
		flooder.Broadcast(&gossip.Message{Pushed: []*addresstable.Entry{last}})
		w.RunFor(time.Millisecond)
	}
	requireRecords(t, w)
	waitUntil(t, w, func() error {
		if slices.ContainsFunc(w.Hosts, func(h *Host) bool { return h != flooder && h.GetRecord(flooder.ID()).Version != last.Version }) {
			return errors.New("a host lacks the last record of the flood")
		}
		return nil
	})
	requireAtMost(t, "records of the flooder that one host accepted", slices.Max(acceptedCounts), 20+5*floodSeconds)
}

func TestRegistryChangesArriveAtDifferentTimes(t *testing.T) {
	w := newCheckedWorld(t, scenarioSize)
	joiner := w.Hosts[scenarioSize-1]
	setValidators := func(ids []chain.ValidatorID) {
		for _, host := range w.Hosts {
			w.After(w.DrawDuration(0, 2*time.Minute), func() { host.SetValidators(ids) })
		}
		w.RunFor(2 * time.Minute)
	}
	requireVersion := func(expected uint64) {
		t.Helper()
		w.RunFor(G7Timeout)
		for _, host := range w.Hosts[:joiner.Index] {
			if version := host.GetRecord(joiner.ID()).Version; version != expected {
				t.Fatalf("host %d shows version %d of the unregistered validator, expected %d", host.Index, version, expected)
			}
		}
	}
	setValidators(w.IDs[:joiner.Index])
	w.StartHosts(time.Second)
	requireVersion(0)
	setValidators(w.IDs)
	waitUntil(t, w, w.CheckActiveInstances)

	lastVersion := joiner.GetRecord(joiner.ID()).Version
	setValidators(w.IDs[:joiner.Index])
	joiner.ChangeAddress()
	requireVersion(lastVersion)
	setValidators(w.IDs)
	requireRecords(t, w)
}

func TestCertificatesReachEveryNodeOnce(t *testing.T) {
	w := startCheckedNetwork(t)
	late := w.Hosts[scenarioSize-1]
	for _, host := range w.Hosts[:late.Index] {
		host.StoreOutcome(7, "")
	}
	w.Hosts[9].StoreOutcome(7, chain.OutcomeFailure)
	w.RunFor(G7Timeout)
	requireAtMost(t, "epoch count without an announcement", len(late.Outcomes), 0)
	late.StoreOutcome(7, "")
	waitUntil(t, w, func() error { return w.CheckOutcome(7, chain.OutcomeFailure) })
	w.Hosts[20].StoreOutcome(7, chain.OutcomeSuccess)
	waitUntil(t, w, func() error { return w.CheckOutcome(7, chain.OutcomeSuccess) })
	requireAtMost(t, "certificate verification count", w.Counters["certificate received"], 2*(scenarioSize-1))
}

func TestBusyNodeHandlesFewerFrames(t *testing.T) {
	w := startCheckedNetwork(t)
	runChurn := func() {
		resetTraffic(w)
		scheduleChurn(w, churnLength)
		w.RunFor(churnLength)
	}
	runChurn()
	// The root of the tree is excluded: its lowest child has no other parent.
	candidates := slices.DeleteFunc(slices.Clone(w.Hosts[:scenarioSize/2]), func(h *Host) bool { return h.ID() == w.registry[0] })
	busiest := slices.MaxFunc(candidates, func(a, b *Host) int { return a.Traffic.SentFrameCount - b.Traffic.SentFrameCount })
	idleCount := busiest.Traffic.SentFrameCount
	busiest.SetBusy(true)
	w.RunFor(10 * time.Second)
	runChurn()
	requireAtMost(t, "sent frame count", busiest.Traffic.SentFrameCount, max(idleCount/2, int(churnLength/churnInterval)))
	requireRecords(t, w)
}

func TestNodeWithScheduleFetchesSuccessOutsideItsWindow(t *testing.T) {
	w := startCheckedNetwork(t)
	late := w.Hosts[scenarioSize-1]
	for _, host := range w.Hosts[:late.Index] {
		host.StoreOutcome(7, chain.OutcomeSuccess)
		host.StoreOutcome(8, chain.OutcomeFailure)
	}
	w.RunFor(G7Timeout)
	requireAtMost(t, "epoch count without a schedule", len(late.Outcomes), 0)
	late.HasSchedule = true
	waitUntil(t, w, func() error { return w.CheckOutcome(7, chain.OutcomeSuccess) })
}

// A joiner dials 1, 2, 4 and 8 seeds in its first four seconds.
func TestJoinersTryEverySeedBeforeRepeatingOne(t *testing.T) {
	const seedCount, joinerCount = 16, 60
	w := NewWorld(Config{Seed: *worldSeed, ValidatorCount: seedCount + joinerCount, SeedCount: seedCount, Conditions: RegionConditions()})
	for _, host := range w.Hosts[seedCount-1:] {
		host.Start()
	}
	elapsed, err := w.WaitUntil(15*time.Second, w.CheckActiveInstances)
	require.NoError(t, err)
	t.Logf("full tables after %v", elapsed)
}

// Nodes fill their tables by key only above 512 validators.
func TestLargeColdStartWithASilentThird(t *testing.T) {
	t.Parallel()
	w := NewWorld(Config{Seed: *worldSeed, ValidatorCount: 900, SeedCount: 4, Conditions: RegionConditions(), MaxCommitTime: 10 * time.Millisecond})
	for _, host := range w.Hosts[600:] {
		host.Tamper = dropPayload
	}
	w.StartHosts(time.Second)
	w.RunFor(time.Second)
	t.Logf("durable everywhere in %v", requireRecords(t, w))
}
