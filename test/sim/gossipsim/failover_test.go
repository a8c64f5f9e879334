package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

const sharedName = "validator.example:7400"

// requireOnlyActive waits until active is the only one of its validator's processes outside standby, and requires
// that this lasts for ten minutes.
func requireOnlyActive(t *testing.T, w *World, active, other *Host) {
	t.Helper()
	check := func() error {
		if active.IsStandby() || !other.IsStandby() {
			return fmt.Errorf("standby is %t on host %d and %t on host %d, expected false and true", active.IsStandby(), active.Index, other.IsStandby(), other.Index)
		}
		return nil
	}
	waitUntil(t, w, check)
	requireStableStandby(t, w)
}

func requireStableStandby(t *testing.T, w *World) {
	t.Helper()
	countChanges := func() int { return w.Counters["standby entered"] + w.Counters["standby left"] }
	initialCount := countChanges()
	w.RunFor(10 * time.Minute)
	requireAtMost(t, "count of later changes of standby", countChanges()-initialCount, 0)
}

func startFailoverNetwork(t *testing.T) (w *World, old *Host) {
	w = newCheckedWorld(t, 16)
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	return w, w.Hosts[9]
}

func startHostsAtInterval(w *World, interval time.Duration, hosts []*Host) {
	for _, host := range hosts {
		host.Start()
		w.RunFor(interval)
	}
}

// replaceHost cuts the power of old, and returns a machine with an empty disk that has run for a minute.
func replaceHost(old *Host) *Host {
	spare := moveHost(old, nil, 0)
	old.world.RunFor(time.Minute)
	return spare
}

func startConfirmed(host *Host) {
	host.Start()
	host.callProcess((*process).ConfirmTakeover)
}

func restartWithSkew(host *Host, skew time.Duration) {
	host.Stop(false)
	host.ClockSkew = skew
	host.Start()
}

// isolateHosts separates hosts from all others.
func isolateHosts(w *World, hosts ...*Host) {
	others := slices.DeleteFunc(slices.Clone(w.Hosts), func(host *Host) bool { return slices.Contains(hosts, host) })
	w.Network.Partition(listIndexes(hosts), listIndexes(others))
}

// Each order starts a spare with an empty disk, and returns it and the old machine.
func TestSpareWinsEveryFailoverOrder(t *testing.T) {
	startSpare := func(old *Host) *Host {
		spare := old.world.AddHost(old.Validator)
		spare.Start()
		old.world.RunFor(time.Minute)
		return spare
	}
	for name, failOver := range map[string]func(w *World, old *Host) (spare, returned *Host){
		"old machine boots with an empty disk": func(_ *World, old *Host) (*Host, *Host) {
			spare := replaceHost(old)
			return spare, moveHost(old, nil, 0)
		},
		"old machine is paused": func(_ *World, old *Host) (*Host, *Host) {
			old.Pause(time.Minute)
			return startSpare(old), old
		},
		"old machine is cut off and publishes": func(w *World, old *Host) (*Host, *Host) {
			others := append(slices.Delete(listIndexes(w.Hosts), old.Index, old.Index+1), len(w.Hosts))
			w.Network.Partition([]int{old.Index}, others)
			spare := startSpare(old)
			old.ChangeAddress()
			w.Network.Heal()
			return spare, old
		},
		"old disk boots on a new IP": func(_ *World, old *Host) (*Host, *Host) {
			old.Stop(true)
			return startSpare(old), moveHost(old, old.Disk.Snapshot(), 0)
		},
		"old disk boots on a new IP with its clock ahead": func(_ *World, old *Host) (*Host, *Host) {
			old.Stop(true)
			return startSpare(old), moveHost(old, old.Disk.Snapshot(), 5*time.Hour)
		},
		"standby process restarts": func(_ *World, old *Host) (*Host, *Host) {
			spare := replaceHost(old)
			startHostsAtInterval(old.world, time.Minute, []*Host{old})
			old.Stop(true)
			old.Start() // the checker requires standby from the first step
			return spare, old
		},
		"spare restarts": func(w *World, old *Host) (*Host, *Host) {
			spare := replaceHost(old)
			startHostsAtInterval(w, time.Minute, []*Host{old})
			spare.Stop(false)
			w.RunFor(2 * time.Second)
			spare.Start()
			return spare, old
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := startFailoverNetwork(t)
			spare, returned := failOver(w, old)
			requireOnlyActive(t, w, spare, returned)
			requireAtMost(t, "count of takeovers", w.Counters["standby left"], 1)
			waitUntil(t, w, w.CheckActiveInstances)
		})
	}
}

// startUnderOneName restarts old under sharedName, and returns a stopped spare that advertises it too.
func startUnderOneName(w *World, old *Host, copiesDisk bool) *Host {
	spare := w.AddHost(old.Validator)
	old.Advertise.Addresses, spare.Advertise.Addresses, w.Names[sharedName] = []string{sharedName}, []string{sharedName}, []*Host{old}
	old.Stop(false)
	old.Start()
	w.RunFor(time.Minute)
	if copiesDisk {
		spare.RestoreDisk(old.Disk.Snapshot())
	}
	return spare
}

func TestProcessThatAnswersAtSharedNameIsActive(t *testing.T) {
	for _, copiesDisk := range []bool{false, true} {
		for _, moveDelay := range []time.Duration{0, 5 * time.Second, 5 * time.Minute} {
			t.Run(fmt.Sprintf("copied disk %t, name moves after %v", copiesDisk, moveDelay), func(t *testing.T) {
				w, old := startFailoverNetwork(t)
				spare := startUnderOneName(w, old, copiesDisk)
				spare.Start()
				w.RunFor(moveDelay)
				w.Names[sharedName] = []*Host{spare}
				requireOnlyActive(t, w, spare, old)
				w.Names[sharedName] = []*Host{old}
				requireOnlyActive(t, w, old, spare)
			})
		}
	}
}

func TestOneProcessYieldsIfBothOrNeitherAnswer(t *testing.T) {
	for _, isFirewalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("firewalled %t", isFirewalled), func(t *testing.T) {
			w := startCheckedNetwork(t)
			old := w.Hosts[9]
			old.IsFirewalled = isFirewalled
			spare := startUnderOneName(w, old, true)
			spare.IsFirewalled, w.Names[sharedName] = isFirewalled, []*Host{old, spare}
			spare.Start()
			w.RunFor(5 * time.Minute)
			if old.IsStandby() == spare.IsStandby() {
				t.Fatalf("standby is %t in both processes", old.IsStandby())
			}
			requireStableStandby(t, w)
		})
	}
}

func TestVoterStaysWhileSharedNameLeadsToSpare(t *testing.T) {
	w, old := startFailoverNetwork(t)
	spare := startUnderOneName(w, old, false)
	old.Activity.IsVoting, w.Names[sharedName] = true, []*Host{spare}
	spare.Start()
	w.RunFor(time.Minute)
	requireOnlyActive(t, w, old, spare)
	old.Activity.IsVoting = false
	requireOnlyActive(t, w, spare, old)
}

func TestLaggingProcessAtSharedNameStaysInStandby(t *testing.T) {
	w, old := startFailoverNetwork(t)
	spare := startUnderOneName(w, old, false)
	spare.Activity.AnnouncedEpoch = 1
	spare.Start()
	w.RunFor(maxTakeoverTime)
	requireOnlyActive(t, w, spare, old)
}

// The validator has no record, so the second directory takes itself for the first too.
func TestProcessesWithoutRecordMeet(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Config{Seed: seed, ValidatorCount: 6, SeedCount: 2, IsChecked: true, MaxCommitTime: 20 * time.Millisecond})
			old, spare := w.Hosts[5], w.AddHost(5)
			old.IsFirewalled, spare.IsFirewalled, old.Activity.IsVoting = true, true, true
			advertiseAutomatically(old, spare)
			startHostsAtInterval(w, time.Minute, w.Hosts[:6])
			spare.Start()
			requireStandbyWithin(t, spare, true, maxTakeoverTime)
			for range 3 {
				restartWithSkew(spare, 0)
				w.RunFor(G7Timeout)
				isolateHosts(w, old)
				requireStandbyWithin(t, spare, false, maxTakeoverTime)
				w.RunFor(time.Duration(seed%2) * time.Minute)
				w.Network.Heal()
				if w.RunUntil(w.Now().Add(3*G7Timeout), old.IsStandby) {
					t.Fatal("the voter entered standby after the partition")
				}
				requireStandbyWithin(t, spare, true, 0)
			}
			require.NoError(t, w.Err())
		})
	}
}
