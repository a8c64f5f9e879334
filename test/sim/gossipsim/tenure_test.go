package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func requireTenure(t *testing.T, host *Host, announcedAt time.Time, expected standby.Tenure) {
	t.Helper()
	if actual := host.process.GetTenure(announcedAt); actual != expected {
		t.Errorf("host %d has tenure %d for an announcement %v ago, expected %d", host.Index, actual, host.world.Now().Sub(announcedAt), expected)
	}
}

func requireVotes(t *testing.T, host *Host, announcedAt time.Time, expected bool) {
	t.Helper()
	requireTenure(t, host, announcedAt, map[bool]standby.Tenure{true: standby.TenureActive, false: standby.TenureLater}[expected])
}

// Three machines of one validator start, crash, lose their disks and are partitioned in a random order.
func TestLaterDirectoryNeverVotes(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{Count: 40}, func(seed uint64, counters sim.Counters) error {
		const validatorCount = 6
		w := NewWorld(Config{
			Seed: seed, ValidatorCount: validatorCount, SeedCount: 3, IsChecked: true,
			MaxCommitTime: 5 * time.Millisecond << (seed % 9), Conditions: sim.Conditions{MaxDelay: 4 * time.Millisecond << (seed % 5)},
		})
		startWarmNetwork(w)
		machines := []*Host{w.Hosts[validatorCount-1], w.AddHost(validatorCount - 1), w.AddHost(validatorCount - 1)}
		// excluded holds the times at which a machine's directory did not exist, or had stored that it was replaced.
		excluded, wasActive, exists := map[*Host][]time.Time{}, map[*Host]bool{machines[0]: true}, map[*Host]bool{machines[0]: true}
		var announcements []time.Time
		var violation error
		checkTenures := func() bool {
			for _, machine := range machines {
				if !machine.IsRunning() {
					continue
				}
				wasActive[machine] = wasActive[machine] || machine.process.getRole() == roleVoter
				for _, announcedAt := range excluded[machine] {
					if tenure := machine.process.GetTenure(announcedAt); tenure == standby.TenureActive || tenure == standby.TenureFirst {
						violation = fmt.Errorf("at %v host %d has tenure %d for an announcement from before its takeover", w.Elapsed(), machine.Index, tenure)
					}
				}
			}
			return violation != nil
		}
		for step := 0; step < 30 && violation == nil; step++ {
			announcements = append(announcements, w.Now())
			for _, machine := range machines {
				isReplaced := wasActive[machine] && machine.IsRunning() && machine.IsStandby() && !machine.process.queue.HasWork()
				if isReplaced || !exists[machine] {
					excluded[machine] = append(excluded[machine], w.Now())
				}
			}
			switch machine := machines[w.Rand.IntN(len(machines))]; w.Rand.IntN(8) {
			case 0:
				(&faultRun{World: w}).partition(nil)
			case 1, 2:
				w.Network.Heal()
			case 3:
				machine.Stop(w.DrawBool(0.5))
			case 4:
				machine.Stop(true)
				machine.RestoreDisk(nil)
				excluded[machine], wasActive[machine], exists[machine] = slices.Clone(announcements), false, false
			default:
				machine.Start()
				exists[machine] = true
			}
			w.RunUntil(w.Now().Add(w.DrawDuration(0, 30*time.Second>>w.Rand.IntN(6))), checkTenures)
		}
		counters.Merge(w.Counters)
		if violation != nil {
			return violation
		}
		w.Network.Heal()
		_, err := w.WaitUntil(settleTimeout, w.CheckActiveInstances)
		return err
	})
	if err := counters.RequireCoverage(10, "standby entered", "standby left"); err != nil && !sim.HasSeedOverride() {
		t.Error(err)
	}
}

func TestTenureFollowsFailoverAndFailback(t *testing.T) {
	w, old := startFailoverNetwork(t)
	beforeCreation, beforeFailover := w.Now().Add(-time.Hour), w.Now()
	spare := replaceHost(old)
	whileOff := w.Now().Add(-50 * time.Second) // the spare was still probing
	startHostsAtInterval(w, time.Minute, []*Host{old})
	inStandby := w.Now()
	spare.Stop(true)
	w.RunFor(time.Minute)
	afterFailback := w.Now()
	spare.Start()
	for range 2 {
		w.RunFor(time.Minute)
		requireTenure(t, old, beforeCreation, standby.TenureFirst)
		requireTenure(t, spare, beforeCreation, standby.TenureLater)
		for announcedAt, voter := range map[time.Time]*Host{beforeFailover: old, whileOff: spare, inStandby: spare, afterFailback: old} {
			requireVotes(t, old, announcedAt, voter == old)
			requireVotes(t, spare, announcedAt, voter == spare)
		}
		restartWithSkew(old, 0)
		restartWithSkew(spare, 0)
	}
}

func TestNewDirectoryPublishesNothingBeforeItsLookup(t *testing.T) {
	w := newCheckedWorld(t, 16)
	host := w.Hosts[9]
	startHostsAtInterval(w, time.Second, w.Hosts[:9])
	isolateHosts(w, host)
	startHostsAtInterval(w, time.Hour, []*Host{host})
	restartWithSkew(host, 0)
	announcedAt := w.Now()
	requireTenure(t, host, announcedAt, standby.TenureUnknown)
	records := collectRecords(w, host.ID())
	w.Network.Heal()
	w.RunFor(G7Timeout)
	requireTenure(t, host, announcedAt, standby.TenureFirst)
	requireVotes(t, host, w.Now(), true)
	if len(records) != 1 {
		t.Errorf("the directory has published %d records, expected 1", len(records))
	}
}

func TestEmptyDiskOnSameAddressVotesInLaterCeremonies(t *testing.T) {
	w, host := startFailoverNetwork(t)
	for _, c := range []struct{ isolation, timeLimit time.Duration }{{0, 5 * time.Second}, {time.Minute, G7Timeout}} {
		host.Stop(true)
		host.RestoreDisk(nil)
		isolateHosts(w, host)
		host.Start()
		if c.isolation > 0 {
			w.RunFor(c.isolation)
		}
		w.Network.Heal()
		connectedAt := w.Now()
		w.RunFor(c.timeLimit)
		requireVotes(t, host, connectedAt, false)
		requireVotes(t, host, w.Now(), true)
	}
}

func TestConfirmedBackupVotesOnlyInLaterCeremonies(t *testing.T) {
	w, host := startFailoverNetwork(t)
	backup, announcedAt := host.Disk.Snapshot(), w.Now()
	w.RunFor(time.Minute)
	host.Stop(true)
	host.RestoreDisk(backup)
	startConfirmed(host)
	for range 2 {
		w.RunFor(time.Second)
		requireVotes(t, host, announcedAt.Add(-time.Hour), false)
		requireVotes(t, host, announcedAt, false)
		requireVotes(t, host, w.Now(), true)
		restartWithSkew(host, 0)
	}
}

// Each case returns an event that involves no other voter.
func TestVoterKeepsTenureInRunningCeremony(t *testing.T) {
	for name, prepare := range map[string]func(w *World, host *Host) func(){
		"restart with a slow clock": func(w *World, host *Host) func() {
			return func() {
				restartWithSkew(host, -time.Hour)
				w.RunFor(15 * time.Second)
				host.process.wallClock.Step(time.Hour)
			}
		},
		"spare stands by": func(w *World, host *Host) func() { return startUnderOneName(w, host, false).Start },
		"copy starts on another address": func(w *World, host *Host) func() {
			duplicate := w.AddHost(host.Validator)
			duplicate.RestoreDisk(host.Disk.Snapshot())
			return duplicate.Start
		},
		"machine in standby is cut off": func(w *World, host *Host) func() {
			spare := w.AddHost(host.Validator)
			startHostsAtInterval(w, time.Minute, []*Host{spare})
			return func() {
				isolateHosts(w, spare, w.Hosts[0])
				w.RunFor(2 * time.Minute)
				w.Network.Heal()
			}
		},
		"repeated pauses beside a spare": func(w *World, host *Host) func() {
			startHostsAtInterval(w, time.Minute, []*Host{w.AddHost(host.Validator)})
			return func() {
				for range 6 {
					host.Pause(40 * time.Second)
					w.RunFor(2 * time.Minute)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, host := startFailoverNetwork(t)
			host.Activity.IsVoting = true
			runEvent := prepare(w, host)
			announcedAt := w.Now()
			runEvent()
			if w.RunUntil(w.Now().Add(2*G7Timeout), host.IsStandby) {
				t.Error("the voter has entered standby")
			}
			requireVotes(t, host, announcedAt, true)
			require.NoError(t, w.CheckActiveInstances())
		})
	}
}

func TestTakeoverWithFastClockCountsFromRestart(t *testing.T) {
	w, old := startFailoverNetwork(t)
	spare := moveHost(old, nil, time.Hour)
	w.RunFor(time.Minute)
	beforeRestart := w.Now()
	restartWithSkew(spare, 0)
	w.RunFor(time.Second)
	announcedAt := w.Now()
	w.RunFor(time.Minute)
	restartWithSkew(spare, 0)
	requireVotes(t, spare, beforeRestart, false)
	requireVotes(t, spare, announcedAt, true)
}

// checkReplacedDirectory gives a directory its first record under initialSkew. All clocks are right when it is replaced.
func checkReplacedDirectory(t *testing.T, initialSkew time.Duration) error {
	w, first := startFailoverNetwork(t)
	old := moveHost(first, nil, initialSkew)
	w.RunFor(time.Minute)
	restartWithSkew(old, 0)
	w.RunFor(time.Minute)
	spare := replaceHost(old)
	announcedAt := w.Now()
	w.RunFor(time.Minute)
	startHostsAtInterval(w, time.Minute, []*Host{old})
	requireVotes(t, spare, announcedAt, true)
	if tenure := old.process.GetTenure(announcedAt); tenure != standby.TenureLater {
		return fmt.Errorf("the replaced directory has tenure %d in its successor's ceremony, expected %d", tenure, standby.TenureLater)
	}
	return nil
}

func TestReplacedDirectoryDoesNotVoteAfterItsClockWasAhead(t *testing.T) {
	t.Run("right clock", func(t *testing.T) { require.NoError(t, checkReplacedDirectory(t, 0)) })
	t.Run("a day ahead", func(t *testing.T) { require.KnownBug(t, "failover-28", checkReplacedDirectory(t, 24*time.Hour)) })
}

// The addresses of the seeds move together, so their spares learn of no record. The ceremony's sync with a quorum covers that.
func TestSparesThatTakeThemselvesForFirstYieldToVoters(t *testing.T) {
	w, _ := startFailoverNetwork(t)
	seeds, announcedAt := slices.Clone(w.Hosts[:scenarioSeedCount]), w.Now()
	var spares []*Host
	for _, seed := range seeds {
		seed.Activity.IsVoting = true
		spare := w.AddHost(seed.Validator)
		w.hostsByIP[seed.ip], spares = spare, append(spares, spare)
	}
	isolateHosts(w, spares...)
	startHostsAtInterval(w, time.Minute, spares)
	for _, spare := range spares {
		requireTenure(t, spare, announcedAt, standby.TenureFirst)
	}
	w.Network.Heal()
	for _, host := range w.Hosts[len(seeds):16] {
		restartWithSkew(host, 0) // only a new dial of a seed joins the spares to the others
	}
	w.RunFor(G7Timeout)
	for index, seed := range seeds {
		requireOnlyActive(t, w, seed, spares[index])
		requireVotes(t, seed, announcedAt, true)
	}
	requireAtMost(t, "count of entries into standby", w.Counters["standby entered"], len(spares))
}

// The seeds lose their disks together, and answer each other's lookups before any other node does.
func TestNewDirectoryLearnsOfEarlierRecordAfterEmptyLookup(t *testing.T) {
	w, _ := startFailoverNetwork(t)
	seeds, announcedAt := w.Hosts[:scenarioSeedCount], w.Now()
	for _, seed := range seeds {
		seed.Stop(true)
		seed.RestoreDisk(nil)
	}
	isolateHosts(w, seeds...)
	startHostsAtInterval(w, time.Second, seeds)
	w.Network.Heal()
	for _, host := range w.Hosts[len(seeds):] {
		restartWithSkew(host, 0) // dials the seeds again
	}
	w.RunFor(G7Timeout)
	requireTenure(t, seeds[0], announcedAt, standby.TenureFirst)
	member := w.Hosts[len(seeds)]
	restartWithSkew(member, 0)
	restartWithSkew(seeds[0], 0)
	deliverInventory(t, member, seeds[0])
	for range 2 {
		requireTenure(t, seeds[0], announcedAt, standby.TenureLater)
		requireVotes(t, seeds[0], w.Now(), true)
		w.RunFor(G7Timeout)
		restartWithSkew(seeds[0], 0)
	}
	require.NoError(t, w.CheckActiveInstances())
}

// deliverInventory does what the mesh does with the reply in a ceremony's sync.
func deliverInventory(t *testing.T, sender, receiver *Host) {
	t.Helper()
	inventory := &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{}}}
	payload := wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: inventory}})
	var frame wire.MeshFrame
	require.NoError(t, wire.Unmarshal(sender.process.AttachEarliestRecord(receiver.ID(), payload), &frame))
	if frame.EarliestRecord == nil {
		t.Fatalf("host %d has attached no record of host %d", sender.Index, receiver.Index)
	}
	receiver.callProcess(func(p *process) { require.NoError(t, p.HandleEarliestRecord(sender.ID(), frame.EarliestRecord)) })
}

func TestEarliestRecordSurvivesCompaction(t *testing.T) {
	const changeCount = 600
	w, host := startFailoverNetwork(t)
	member, expected := w.Hosts[5], host.GetRecord(host.ID()).Version
	for range changeCount {
		host.ChangeAddress()
		w.RunFor(30 * time.Second)
	}
	restartWithSkew(member, 0)
	member.process.Apply(func(m *gossip.Machine) {
		if actual := m.GetEarliestRecord(host.ID()).Version; actual != expected {
			t.Errorf("the earliest record has version %d, expected %d", actual, expected)
		}
	})
}

func TestRecordDuringLookupMakesDirectorySuccessor(t *testing.T) {
	w, _ := startFailoverNetwork(t)
	seeds, announcedAt := w.Hosts[:scenarioSeedCount], w.Now()
	for _, seed := range seeds {
		seed.Stop(true)
		seed.RestoreDisk(nil)
	}
	isolateHosts(w, seeds...)
	startHostsAtInterval(w, time.Second, seeds[:1])
	deliverInventory(t, w.Hosts[len(seeds)], seeds[0])
	requireTenure(t, seeds[0], announcedAt, standby.TenureUnknown)
	startHostsAtInterval(w, time.Minute, seeds[1:])
	requireTenure(t, seeds[0], announcedAt, standby.TenureLater)
	requireVotes(t, seeds[0], w.Now(), true)
}

func TestOwnOrInvalidRecordDoesNotMakeDirectorySuccessor(t *testing.T) {
	w, host := startFailoverNetwork(t)
	member, announcedAt := w.Hosts[0], w.Now().Add(-time.Hour)
	for _, skew := range []time.Duration{time.Hour, -time.Minute, 0} {
		restartWithSkew(host, skew)
		host.ChangeAddress()
		w.RunFor(G7Timeout)
		deliverInventory(t, member, host)
		requireTenure(t, host, announcedAt, standby.TenureFirst)
	}
	forged := host.GetRecord(host.ID())
	forged.Version = 1
	foreign := rules.Sign(w.keys[member.Validator], 1, forged.Addresses)
	for _, record := range gossip.EncodeRecords([]*addresstable.Entry{addresstable.NewEntry(forged), foreign}) {
		if host.process.HandleEarliestRecord(member.ID(), record) == nil {
			t.Errorf("the record of %x with version 1 gives no error", record.Validator)
		}
		requireTenure(t, host, announcedAt, standby.TenureFirst)
	}
}
