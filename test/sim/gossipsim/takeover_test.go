package gossipsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// maxStandbyExitTime is the runbook's limit from the active process's last answer.
const maxStandbyExitTime = 30 * time.Second

func requireStandbyWithin(t *testing.T, host *Host, expected bool, timeout time.Duration) {
	t.Helper()
	if !host.world.RunUntil(host.world.Now().Add(timeout), func() bool { return host.IsStandby() == expected }) {
		t.Fatalf("standby of host %d is not %t after %v", host.Index, expected, timeout)
	}
}

func TestEveryFailBackEndsStandbyInTime(t *testing.T) {
	for name, failSpare := range map[string]func(*Host){
		"stopped": func(spare *Host) { spare.Stop(false) },
		"hung":    func(spare *Host) { spare.Pause(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 6)
			startWarmNetwork(w)
			old := w.Hosts[5]
			for range 10 {
				spare := w.AddHost(old.Validator)
				spare.Start()
				requireStandbyWithin(t, old, true, G7Timeout)
				w.RunFor(w.DrawDuration(5*time.Second, 15*time.Second))
				failSpare(spare)
				requireStandbyWithin(t, old, false, maxStandbyExitTime)
				spare.Stop(false)
				w.RunFor(5 * time.Second)
			}
		})
	}
}

func TestSpareSupersedesRecordOfClockThatWasAhead(t *testing.T) {
	w := newCheckedWorld(t, 6)
	old := w.Hosts[5]
	old.ClockSkew = 24 * time.Hour
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	spare := w.AddHost(old.Validator)
	spare.Start()
	requireOnlyActive(t, w, spare, old)
}

func TestSpareThatRestartsBeforeItsFirstAddressTakesOver(t *testing.T) {
	w, old := startFailoverNetwork(t)
	spare := w.AddHost(old.Validator)
	advertiseAutomatically(spare)
	spare.IsFirewalled = true
	spare.Start()
	w.RunFor(5 * time.Second)
	spare.Stop(false)
	spare.IsFirewalled = false
	spare.Start()
	requireOnlyActive(t, w, spare, old)
}

func TestReplacedMachineWithoutOwnRecordStandsBy(t *testing.T) {
	w, old := startColdNetwork(t)
	restartWithoutAddress(old)
	old.Stop(true)
	spare := w.AddHost(old.Validator)
	spare.Start()
	w.RunFor(time.Minute)
	old.IsFirewalled = false
	old.Start()
	requireOnlyActive(t, w, spare, old)
}

func TestStandbyWithoutOwnRecordSurvivesRestart(t *testing.T) {
	w, old := startColdNetwork(t)
	restartWithoutAddress(old)
	spare := w.AddHost(old.Validator)
	spare.IsFirewalled = true
	advertiseAutomatically(spare)
	spare.Start()
	requireStandbyWithin(t, old, true, 2*G7Timeout)
	w.RunFor(time.Second)
	old.Stop(true)
	old.Start()
	requireStandbyWithin(t, old, true, 0)
}

// In each case the spare supersedes a record after its lookup, and has no voting right when the old machine boots.
func TestOldMachineDoesNotOverrideUnconfirmedSpare(t *testing.T) {
	for name, failOver := range map[string]func(t *testing.T, w *World, old *Host) *Host{
		"name moves": func(t *testing.T, w *World, old *Host) *Host {
			spare := startUnderOneName(w, old, false)
			spare.Start()
			requireStandbyWithin(t, spare, true, G7Timeout)
			old.Stop(true)
			w.Names[sharedName] = []*Host{spare}
			return spare
		},
		"higher record arrives late": func(_ *testing.T, w *World, old *Host) *Host {
			spare := w.AddHost(old.Validator)
			old.Stop(true)
			spare.Start()
			w.RunFor(10 * time.Second)
			records := []*addresstable.Entry{w.SignRecord(old.Validator, spare.GetRecord(spare.ID()).Version+100, deadAddress)}
			w.Hosts[0].process.checker.recordSynced(records)
			w.Hosts[0].Broadcast(&gossip.Message{Pushed: records})
			return spare
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := startColdNetwork(t)
			spare := failOver(t, w, old)
			w.RunFor(time.Minute)
			requireRightState(t, standby.RightMissing, spare)
			old.Advertise.Addresses = []string{old.formatAddress(listenPort)}
			old.Start()
			requireOnlyActive(t, w, spare, old)
			requireRightState(t, standby.RightHeld, spare)
		})
	}
}

func TestErasedOldMachineDoesNotDisplaceSpare(t *testing.T) {
	w, old := startFailoverNetwork(t)
	old.Stop(true)
	spare := w.AddHost(old.Validator)
	spare.Start()
	w.RunFor(time.Minute)
	old.RestoreDisk(nil)
	old.Start()
	w.RunFor(time.Minute)
	var violation error
	if spare.IsStandby() {
		violation = errors.New("the spare is in standby")
	}
	require.KnownBug(t, "K8", violation)
}

func TestProcessWithStalledDiskStaysInStandby(t *testing.T) {
	w, old := startFailoverNetwork(t)
	old.process.isCommitting = true // no commit starts
	spare := w.AddHost(old.Validator)
	spare.Start()
	requireStandbyWithin(t, old, true, G7Timeout)
	spare.Stop(false)
	w.RunFor(time.Minute)
	spare.Start()
	requireOnlyActive(t, w, spare, old)
}

// Few validators have a link to the spare by chance.
func TestStandbyOutlastsFailureOfActiveProcessAddress(t *testing.T) {
	require.E2E(t)
	w := newCheckedWorld(t, 150)
	startWarmNetwork(w)
	var spares []*Host
	for _, old := range w.Hosts[135:150] {
		spare := w.AddHost(old.Validator)
		spare.Start()
		spares = append(spares, spare)
	}
	w.RunFor(4 * time.Minute)
	for _, spare := range spares {
		spare.IsFirewalled = true
	}
	w.RunFor(time.Minute)
	requireAtMost(t, "count of takeovers", w.Counters["standby left"], 0)
}

// The router keeps the old process's connections, and forwards new ones to a copy of its disk.
func TestCopyBehindMovedPortForwardIsFound(t *testing.T) {
	w, old := startFailoverNetwork(t)
	duplicate := w.AddHost(old.Validator)
	duplicate.RestoreDisk(old.Disk.Snapshot())
	duplicate.Advertise = old.Advertise
	w.hostsByIP[old.ip] = duplicate
	duplicate.Start()
	requireOnlyActive(t, w, duplicate, old)
}

func TestAutomaticNodeSignsOnlyProvenAddresses(t *testing.T) {
	for name, prepareDisk := range map[string]func(w *World, host *Host){
		"stored record has other addresses": func(w *World, host *Host) {
			host.Stop(false)
			host.Advertise.AutoPort = 0
			host.Advertise.Addresses = []string{"10.255.0.2:9000", host.formatAddress(listenPort)}
			host.Start()
			w.RunFor(time.Minute)
			host.Stop(false)
			advertiseAutomatically(host)
		},
		"backup has an earlier IP": func(w *World, host *Host) {
			backup := host.Disk.Snapshot()
			moveToUnusedIP(host)
			w.RunFor(5 * time.Minute)
			host.Stop(false)
			host.RestoreDisk(backup)
		},
		"IP changed in standby": func(w *World, host *Host) {
			spare := w.AddHost(host.Validator)
			spare.Start()
			w.RunFor(time.Minute)
			host.Stop(false)
			spare.Stop(false)
			moveToUnusedIP(host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 16)
			host := w.Hosts[9]
			advertiseAutomatically(host)
			startWarmNetwork(w)
			prepareDisk(w, host)
			countPublications(t, w)
			host.Start()
			w.RunFor(G7Timeout)
			if actual, expected := w.Hosts[0].GetRecord(host.ID()).Addresses, []string{host.formatAddress(listenPort)}; !slices.Equal(actual, expected) {
				t.Errorf("the record lists %v, expected %v", actual, expected)
			}
		})
	}
}

// failOverWithoutRecord returns the two machines of a validator without an address record. spare holds the voting right.
func failOverWithoutRecord(t *testing.T, seed uint64) (w *World, old, spare *Host) {
	t.Helper()
	w = NewWorld(Config{Seed: seed, ValidatorCount: 6, SeedCount: 2, IsChecked: true, MaxCommitTime: 20 * time.Millisecond})
	old, spare = w.Hosts[5], w.AddHost(5)
	spare.Origin = standby.OriginSpare
	for _, host := range []*Host{old, spare} {
		host.IsFirewalled = true
		advertiseAutomatically(host)
	}
	startHostsAtInterval(w, time.Minute, w.Hosts)
	w.RunFor(3 * G7Timeout)
	requireRightState(t, standby.RightHeld, spare)
	return w, old, spare
}

func TestStandbyWithoutRecordSurvivesRestart(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			w, old, spare := failOverWithoutRecord(t, seed)
			since := spare.process.GetVotingRight().Since
			restartWithSkew(old, 0)
			requireStandbyWithin(t, old, true, 0)
			w.RunFor(3 * G7Timeout)
			requireRightSince(t, spare, since)
			requireStandbyWithin(t, old, true, 0)

			spare.Stop(false)
			restartWithSkew(old, 0)
			old.callProcess((*process).ConfirmTakeover)
			requireStandbyWithin(t, old, false, 30*time.Second)
			requireRightState(t, standby.RightHeld, old)
			require.NoError(t, w.Err())
		})
	}
}

func TestHolderWithoutRecordKeepsRightAfterPartition(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			w, old, spare := failOverWithoutRecord(t, seed)
			since := spare.process.GetVotingRight().Since
			restartWithSkew(old, 0) // old now has the higher nonce
			for range 3 {
				w.RunFor(G7Timeout)
				isolateHosts(w, spare)
				requireStandbyWithin(t, old, false, G7Timeout)
				w.RunFor(time.Duration(seed) * time.Minute)
				w.Network.Heal()
				if w.RunUntil(w.Now().Add(3*G7Timeout), spare.IsStandby) {
					t.Fatal("the holder entered standby after the partition")
				}
				requireStandbyWithin(t, old, true, 0)
				requireRightSince(t, spare, since)
			}
			require.NoError(t, w.Err())
		})
	}
}

func failOverToThirdMachine(t *testing.T, w *World, old *Host) (holder *Host) {
	t.Helper()
	holder = w.AddHost(old.Validator)
	holder.Origin, holder.IsFirewalled = standby.OriginSpare, true
	advertiseAutomatically(holder)
	holder.Start()
	w.RunFor(3 * G7Timeout)
	requireRightState(t, standby.RightHeld, holder)
	return holder
}

func TestHolderWithoutRecordKeepsRightBesideTwoMachinesInStandby(t *testing.T) {
	w, old, spare := failOverWithoutRecord(t, 0)
	holder := failOverToThirdMachine(t, w, old)
	restartWithSkew(old, 0)
	restartWithSkew(spare, 0)
	w.RunFor(G7Timeout)
	requireStandbyWithin(t, holder, false, 0)
	isolateHosts(w, holder)
	w.RunFor(3 * G7Timeout)
	w.Network.Heal()
	var violation error
	if w.RunUntil(w.Now().Add(3*G7Timeout), holder.IsStandby) {
		violation = errors.New("the holder entered standby after the partition")
	}
	require.NoError(t, w.Err())
	require.KnownBug(t, "failover-27", violation)
}

func TestOneOfTwoTentativeTakeoversStaysActive(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			w, old, spare := failOverWithoutRecord(t, seed)
			holder := failOverToThirdMachine(t, w, old)
			holder.Stop(false)
			isolateHosts(w, spare, w.Hosts[0], w.Hosts[2])
			requireStandbyWithin(t, old, false, 2*G7Timeout)
			requireStandbyWithin(t, spare, false, 2*G7Timeout)
			w.Network.Heal()
			w.RunFor(5 * G7Timeout)
			if w.RunUntil(w.Now().Add(5*G7Timeout), func() bool { return old.IsStandby() == spare.IsStandby() }) {
				t.Fatalf("standby is %t on both machines, expected exactly one active process", old.IsStandby())
			}
			requireRightState(t, standby.RightMissing, old, spare)
			require.NoError(t, w.Err())
		})
	}
}
