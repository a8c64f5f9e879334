package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
	startWarmNetwork(w)
	return w, w.Hosts[9]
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
		"old machine keeps running": func(_ *World, old *Host) (*Host, *Host) { return startSpare(old), old },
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
			spare := startSpare(old)
			old.Stop(true)
			old.Start() // the checker requires standby from the first step
			return spare, old
		},
		"spare restarts": func(w *World, old *Host) (*Host, *Host) {
			spare := startSpare(old)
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
			requireAtMost(t, "count of takeovers", w.Counters["standby left"], 0)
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

func TestLowerNonceYieldsIfBothOrNeitherAnswer(t *testing.T) {
	for _, isFirewalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("firewalled %t", isFirewalled), func(t *testing.T) {
			w := startCheckedNetwork(t)
			old := w.Hosts[9]
			old.IsFirewalled = isFirewalled
			spare := startUnderOneName(w, old, false)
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

func TestSpareReplacesNodeWithoutInboundPorts(t *testing.T) {
	for name, c := range map[string]struct {
		isSpareFirewalled, isOldAutomatic, isSpareAutomatic bool
		timeLimit                                           time.Duration
	}{
		"spare can be dialed":    {false, false, false, 3 * time.Second},
		"neither can be dialed":  {true, false, false, 30 * time.Second},
		"spare has no record":    {true, false, true, 30 * time.Second},
		"neither has a record":   {true, true, true, 30 * time.Second},
		"old node has no record": {false, true, false, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, scenarioSize)
			old := w.Hosts[9]
			old.IsFirewalled = true
			if c.isOldAutomatic {
				advertiseAutomatically(old)
			}
			w.StartHosts(time.Second)
			w.RunFor(time.Minute + w.DrawDuration(0, time.Minute))
			spare := w.AddHost(old.Validator)
			spare.IsFirewalled = c.isSpareFirewalled
			if c.isSpareAutomatic {
				advertiseAutomatically(spare)
			}
			spare.Start()
			startedAt := w.Now()
			if !w.RunUntil(startedAt.Add(c.timeLimit), old.IsStandby) {
				t.Errorf("the old process is active %v after the start of the spare", c.timeLimit)
			}
			t.Logf("both were active for %v", w.Now().Sub(startedAt))
			requireOnlyActive(t, w, spare, old)
			spare.Stop(true)
			if !w.RunUntil(w.Now().Add(G7Timeout), func() bool { return !old.IsStandby() }) {
				t.Errorf("the old process is in standby %v after the spare has stopped", G7Timeout)
			}
		})
	}
}
