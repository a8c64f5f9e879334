package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// maxTakeoverTime is the runbook's limit, from when the active process stops serving the validator.
const maxTakeoverTime = 30 * time.Second

func requireStandbyWithin(t *testing.T, host *Host, expected bool, timeout time.Duration) {
	t.Helper()
	if !host.world.RunUntil(host.world.Now().Add(timeout), func() bool { return host.IsStandby() == expected }) {
		t.Fatalf("standby of host %d is not %t after %v", host.Index, expected, timeout)
	}
}

// reachabilities configure a first and a second machine of one validator.
var reachabilities = map[string]func(first, second *Host){
	"both can be dialed":      func(_, _ *Host) {},
	"first cannot be dialed":  func(first, _ *Host) { first.IsFirewalled = true },
	"second cannot be dialed": func(_, second *Host) { second.IsFirewalled = true },
	"neither can be dialed":   func(first, second *Host) { first.IsFirewalled, second.IsFirewalled = true, true },
	"second has no record": func(_, second *Host) {
		second.IsFirewalled = true
		advertiseAutomatically(second)
	},
	"no dial, and second has no record": func(first, second *Host) {
		first.IsFirewalled, second.IsFirewalled = true, true
		advertiseAutomatically(second)
	},
}

// runPairs runs check for each of reachabilities, with the first machine running and the second one stopped.
func runPairs(t *testing.T, check func(t *testing.T, w *World, first, second *Host)) {
	for name, configure := range reachabilities {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 16)
			first, second := w.Hosts[9], w.AddHost(9)
			configure(first, second)
			startHostsAtInterval(w, 50*time.Millisecond, w.Hosts[:16])
			w.RunFor(time.Minute + w.DrawDuration(0, time.Minute))
			check(t, w, first, second)
		})
	}
}

func TestSecondProcessWaitsWithoutDisturbingFirst(t *testing.T) {
	runPairs(t, func(t *testing.T, w *World, first, second *Host) {
		expected := first.GetRecord(first.ID())
		second.Start()
		requireStandbyWithin(t, second, true, 5*time.Second)
		for range 600 { // the first machine's chain node lags by 3 s
			second.Activity.ReleasedRound++
			w.After(3*time.Second, func() { first.Activity.ReleasedRound++ })
			w.RunFor(time.Second)
		}
		requireAtMost(t, "count of changes of standby", w.Counters["standby entered"]+w.Counters["standby left"], 0)
		for _, host := range w.Hosts {
			if shown := host.GetRecord(first.ID()); shown.Version != expected.Version {
				t.Errorf("host %d shows the record %+v, expected %+v", host.Index, shown, expected)
			}
		}
	})
}

func TestSecondProcessTakesOverInTime(t *testing.T) {
	for name, failFirst := range map[string]func(first, second *Host){
		"stopped":            func(first, _ *Host) { first.Stop(false) },
		"power loss":         func(first, _ *Host) { first.Stop(true) },
		"hung":               func(first, _ *Host) { first.Pause(2 * time.Minute) },
		"cut off":            func(first, _ *Host) { isolateHosts(first.world, first) },
		"lacks announcement": func(_, second *Host) { second.Activity.AnnouncedEpoch++ },
		"lacks release":      func(_, second *Host) { second.Activity.ReleasedRound++ },
		"stalled disk": func(first, _ *Host) {
			first.process.isCommitting, first.Activity.IsVoting = true, true // no commit starts
			first.world.After(10*time.Second, func() { first.Activity.HasFailedDisk = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPairs(t, func(t *testing.T, w *World, first, second *Host) {
				second.Start()
				w.RunFor(w.DrawDuration(10*time.Second, time.Minute))
				requireStandbyWithin(t, second, true, 0)
				failedAt := w.Now()
				failFirst(first, second)
				requireStandbyWithin(t, second, false, maxTakeoverTime)
				t.Logf("took over after %v", w.Now().Sub(failedAt).Round(100*time.Millisecond))
				w.RunFor(2 * time.Minute)
				w.Network.Heal()
				first.Start()
				requireOnlyActive(t, w, second, first)
				requireAtMost(t, "count of takeovers", w.Counters["standby left"], 1)
			})
		})
	}
}

func TestNewDirectoryReplacesStoppedMachineInTime(t *testing.T) {
	runPairs(t, func(t *testing.T, w *World, first, second *Host) {
		first.Stop(true)
		startedAt := w.Now()
		second.Start()
		if !w.RunUntil(startedAt.Add(maxTakeoverTime), func() bool { return second.process.getRole() == roleVoter }) {
			t.Fatalf("the new directory is not active after %v", maxTakeoverTime)
		}
		t.Logf("took over after %v", w.Now().Sub(startedAt).Round(100*time.Millisecond))
	})
}

func TestVoterStaysBesideHigherRecord(t *testing.T) {
	runPairs(t, func(t *testing.T, w *World, first, second *Host) {
		announcedAt := w.Now()
		first.Activity.IsVoting = true
		isolateHosts(w, first, w.Hosts[2])
		second.Start()
		w.RunFor(2 * time.Minute)
		requireStandbyWithin(t, second, false, 0)
		w.Network.Heal()
		requireOnlyActive(t, w, first, second)
		requireAtMost(t, "count of entries into standby", w.Counters["standby entered"], 1)
		requireVotes(t, first, announcedAt, true)
		requireVotes(t, first, w.Now(), true)
		requireVotes(t, second, announcedAt, false)
		require.NoError(t, w.CheckActiveInstances())
	})
}

func TestVoterReturnsFromStandbyWhenItsDiskRecovers(t *testing.T) {
	runPairs(t, func(t *testing.T, w *World, first, second *Host) {
		second.Start()
		w.RunFor(time.Minute)
		announcedAt := w.Now()
		first.Activity.IsVoting, first.Activity.HasFailedDisk = true, true
		requireOnlyActive(t, w, second, first)
		first.Activity.HasFailedDisk = false
		requireStandbyWithin(t, first, false, maxTakeoverTime)
		requireOnlyActive(t, w, first, second)
		requireVotes(t, first, announcedAt, true)
		requireVotes(t, second, announcedAt, false)
	})
}

func TestLaggingVoterIsReplacedOnlyAfterItsCeremony(t *testing.T) {
	w, first := startFailoverNetwork(t)
	second := w.AddHost(first.Validator)
	first.Activity.IsVoting, second.Activity.ReleasedRound = true, 1
	second.Start()
	requireOnlyActive(t, w, first, second)
	first.Activity.IsVoting = false
	requireStandbyWithin(t, second, false, maxTakeoverTime)
	requireOnlyActive(t, w, second, first)
}

func TestConfirmationTakesOverAtOnce(t *testing.T) {
	runPairs(t, func(t *testing.T, w *World, first, second *Host) {
		second.Start()
		w.RunFor(time.Minute)
		second.callProcess((*process).ConfirmTakeover)
		requireStandbyWithin(t, second, false, time.Second)
		requireOnlyActive(t, w, second, first)
	})
}

func TestEveryFailoverEndsStandbyInTime(t *testing.T) {
	for name, fail := range map[string]func(*Host){
		"stopped": func(host *Host) { host.Stop(false) },
		"hung":    func(host *Host) { host.Pause(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 6)
			startWarmNetwork(w)
			active, waiting := w.Hosts[5], w.AddHost(5)
			for range 10 {
				waiting.Start()
				requireStandbyWithin(t, waiting, true, G7Timeout)
				w.RunFor(w.DrawDuration(5*time.Second, 15*time.Second))
				fail(active)
				requireStandbyWithin(t, waiting, false, maxTakeoverTime)
				active.Stop(false)
				w.RunFor(5 * time.Second)
				active, waiting = waiting, active
			}
		})
	}
}

func TestIsolatedProcessStaysInStandby(t *testing.T) {
	w, first := startFailoverNetwork(t)
	second := w.AddHost(first.Validator)
	second.Start()
	requireOnlyActive(t, w, first, second)
	isolateHosts(w, second)
	requireStableStandby(t, w)
}

func TestProcessWithFailedDiskStaysInStandby(t *testing.T) {
	w, first := startFailoverNetwork(t)
	second := w.AddHost(first.Validator)
	second.Start()
	requireOnlyActive(t, w, first, second)
	second.process.isCommitting, second.Activity.HasFailedDisk = true, true
	first.Stop(false)
	w.RunFor(time.Minute)
	first.Start()
	requireOnlyActive(t, w, first, second)
}

func TestSpareSupersedesRecordOfClockThatWasAhead(t *testing.T) {
	w := newCheckedWorld(t, 6)
	old := w.Hosts[5]
	old.ClockSkew = 24 * time.Hour
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	spare := replaceHost(old)
	old.Start()
	requireOnlyActive(t, w, spare, old)
}

func TestSpareThatRestartsBeforeItsFirstAddressStaysActive(t *testing.T) {
	w, old := startFailoverNetwork(t)
	old.Stop(true)
	spare := w.AddHost(old.Validator)
	advertiseAutomatically(spare)
	spare.IsFirewalled = true
	spare.Start()
	w.RunFor(maxTakeoverTime)
	spare.Stop(false)
	spare.IsFirewalled = false
	spare.Start()
	requireStandbyWithin(t, spare, false, 0)
	old.Start()
	requireOnlyActive(t, w, spare, old)
}

func TestReplacedMachineWithoutOwnRecordStandsBy(t *testing.T) {
	w, first := startFailoverNetwork(t)
	first.Stop(false)
	old := w.AddHost(first.Validator)
	old.IsFirewalled = true
	advertiseAutomatically(old)
	startHostsAtInterval(w, time.Minute, []*Host{old})
	spare := replaceHost(old)
	old.IsFirewalled = false
	old.Start()
	requireOnlyActive(t, w, spare, old)
	restartWithSkew(old, 0)
	requireStandbyWithin(t, old, true, 0)
}

// Few validators have a link to the active process by chance.
func TestStandbyOutlastsFailureOfActiveProcessAddress(t *testing.T) {
	require.E2E(t)
	w := newCheckedWorld(t, 150)
	startWarmNetwork(w)
	actives := w.Hosts[135:150]
	for _, active := range actives {
		w.AddHost(active.Validator).Start()
	}
	w.RunFor(4 * time.Minute)
	for _, active := range actives {
		active.IsFirewalled = true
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
			startConfirmed(spare)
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

// dropStatus makes a peer forward proofs like a release that does not know the status.
func dropStatus(message *gossip.Message) {
	if proof := message.Proof; proof != nil {
		stripped := *proof
		stripped.Status = nil
		message.Proof, message.OtherProof = &stripped, nil
	}
}

func TestOneProcessStaysActiveIfPeersDropStatus(t *testing.T) {
	for _, copiesDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("copied disk %t", copiesDisk), func(t *testing.T) {
			w, old := startFailoverNetwork(t)
			for _, host := range w.Hosts {
				host.Tamper = dropStatus
			}
			spare := startUnderOneName(w, old, copiesDisk)
			old.Tamper = nil
			spare.Start()
			requireOnlyActive(t, w, old, spare)
			old.Stop(true)
			w.Names[sharedName] = []*Host{spare}
			requireStandbyWithin(t, spare, false, maxTakeoverTime)
			old.Start()
			requireOnlyActive(t, w, spare, old)
		})
	}
}

func TestVoterStaysIfPeersDropStatus(t *testing.T) {
	for _, isSpareVoting := range []bool{false, true} {
		t.Run(fmt.Sprintf("spare votes too %t", isSpareVoting), func(t *testing.T) {
			w, old := startFailoverNetwork(t)
			for _, host := range w.Hosts {
				host.Tamper = dropStatus
			}
			spare := w.AddHost(old.Validator)
			old.Tamper, old.Activity.IsVoting, spare.Activity.IsVoting = nil, true, isSpareVoting
			startConfirmed(spare)
			w.RunFor(G7Timeout)
			if requireOneActive(t, w, []*Host{old, spare}) != old && !isSpareVoting {
				t.Error("the voter has yielded")
			}
		})
	}
}
