package gossipsim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func (h *Host) hasRightState(expected standby.RightState) bool {
	return h.IsRunning() && h.process.GetVotingRight().State == expected
}

// mayVote reports whether the host's process has the voting right, or would have it after a restart.
func (h *Host) mayVote() bool {
	stored, err := gossipservice.LoadRight(diskScanner(h.Disk.Snapshot()))
	h.world.reportViolation(h, err)
	return h.hasRightState(standby.RightHeld) || (stored != nil && stored.State == standby.RightHeld)
}

func requireRightState(t *testing.T, expected standby.RightState, hosts ...*Host) {
	t.Helper()
	for _, host := range hosts {
		if !host.hasRightState(expected) {
			t.Fatalf("at %v host %d has the right %+v, expected state %d", host.world.Elapsed(), host.Index, host.process.GetVotingRight(), expected)
		}
	}
}

// isolateHosts separates hosts from all others.
func isolateHosts(w *World, hosts ...*Host) {
	others := slices.DeleteFunc(slices.Clone(w.Hosts), func(host *Host) bool { return slices.Contains(hosts, host) })
	w.Network.Partition(listIndexes(hosts), listIndexes(others))
}

// Three machines of one validator start, crash, lose their disks and are partitioned in a random order.
func TestAtMostOneDirectoryHasVotingRight(t *testing.T) {
	counters := sim.RunSeeds(t, sim.SeedRange{Count: 40}, func(seed uint64, counters sim.Counters) error {
		const validatorCount = 6
		w := NewWorld(Config{
			Seed: seed, ValidatorCount: validatorCount, SeedCount: 3, IsChecked: true,
			MaxCommitTime: 5 * time.Millisecond << (seed % 9), Conditions: sim.Conditions{MaxDelay: 4 * time.Millisecond << (seed % 5)},
		})
		startWarmNetwork(w)
		machines := []*Host{w.Hosts[validatorCount-1], w.AddHost(validatorCount - 1), w.AddHost(validatorCount - 1)}
		holder := machines[0]
		var violation error
		checkHolders := func() bool {
			for _, machine := range machines {
				switch {
				case machine == holder || !machine.hasRightState(standby.RightHeld):
				case holder.mayVote():
					violation = fmt.Errorf("hosts %d and %d both have the voting right after %v", holder.Index, machine.Index, w.Elapsed())
				default:
					holder = machine
					counters["right moved"]++
				}
			}
			return violation != nil
		}
		for step := 0; step < 30 && violation == nil; step++ {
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
			default:
				machine.Start()
			}
			w.RunUntil(w.Now().Add(w.DrawDuration(0, 30*time.Second>>w.Rand.IntN(6))), checkHolders)
		}
		return violation
	})
	if err := counters.RequireCoverage(10, "right moved"); err != nil && !sim.HasSeedOverride() {
		t.Error(err)
	}
}

func TestSpareObtainsVotingRightFromReleaseOrOperator(t *testing.T) {
	for _, isFirewalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("firewalled %t", isFirewalled), func(t *testing.T) {
			w, old := startFailoverNetwork(t)
			expectState := func(host *Host, expected standby.RightState, delay time.Duration) {
				t.Helper()
				w.RunFor(delay)
				if actual := host.process.GetVotingRight(); actual.State != expected || host.IsStandby() {
					t.Fatalf("host %d has the right %+v and standby %t, expected state %d and false", host.Index, actual, host.IsStandby(), expected)
				}
			}
			spare := w.AddHost(old.Validator)
			spare.IsFirewalled = isFirewalled
			w.Network.Partition(listIndexes(w.Hosts[old.Index:spare.Index]), append(listIndexes(w.Hosts[:old.Index]), spare.Index))
			spare.Start()
			expectState(spare, standby.RightMissing, 10*time.Minute)
			spare.Stop(true)
			spare.Start()
			expectState(spare, standby.RightMissing, time.Minute)
			expectState(old, standby.RightHeld, 0)

			w.Network.Heal()
			expectState(spare, standby.RightHeld, 2*G7Timeout)
			right := spare.process.GetVotingRight()
			spare.Stop(false)
			spare.Start()
			if restored := spare.process.GetVotingRight(); restored.State != right.State || restored.Since.Sub(right.Since).Abs() > time.Microsecond {
				t.Fatalf("the right is %+v after a restart, expected %+v", restored, right)
			}

			spare.Stop(false)
			expectState(old, standby.RightMissing, time.Minute)
			old.callProcess((*process).ConfirmTakeover)
			expectState(old, standby.RightHeld, 0)
		})
	}
}

// startOnLoopback returns a running holder that is bound to a loopback address.
func startOnLoopback(t *testing.T) (*World, *Host) {
	w := newCheckedWorld(t, 16)
	host := w.Hosts[9]
	moveToLoopback(host)
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	return w, host
}

func moveToLoopback(host *Host) {
	host.SetIP(netip.AddrFrom4([4]byte{127, 0, 0, byte(host.Index)}))
	host.Advertise.Addresses = []string{host.formatAddress(listenPort)}
}

func TestEmptyDiskOnSameLoopbackAddressInheritsVotingRight(t *testing.T) {
	w, host := startOnLoopback(t)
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
		if right := host.process.GetVotingRight(); right.State != standby.RightHeld || right.Since.Before(connectedAt) {
			t.Errorf("the right is %+v with %+v, expected that it is held since %v or later", right, c, connectedAt)
		}
	}
}

func TestErasedSpareInheritsNoVotingRight(t *testing.T) {
	w, old := startColdNetwork(t)
	old.Stop(true)
	spare := w.AddHost(old.Validator)
	moveToLoopback(spare)
	for range 2 {
		spare.Start()
		w.RunFor(time.Minute)
		requireRightState(t, standby.RightMissing, spare)
		spare.Stop(true)
		spare.RestoreDisk(nil)
	}
}

// startColdNetwork returns a network whose records have versions from the clock, and a host that is no seed.
func startColdNetwork(t *testing.T) (*World, *Host) {
	w := newCheckedWorld(t, 16)
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	return w, w.Hosts[9]
}

func (h *Host) copyStoredRight() []store.Record {
	return slices.DeleteFunc(slices.Clone(h.Disk.Snapshot()), func(record store.Record) bool { return record.Bucket != gossipservice.RightBucket })
}

// deleteStoredRight makes the disk of a stopped host that of a release without the voting right.
func (h *Host) deleteStoredRight() {
	h.RestoreDisk(slices.DeleteFunc(slices.Clone(h.Disk.Snapshot()), func(record store.Record) bool { return record.Bucket == gossipservice.RightBucket }))
}

// restartWithoutAddress makes host a holder that has no own record, while that of its earlier disk is the highest.
func restartWithoutAddress(host *Host) {
	host.Stop(false)
	host.RestoreDisk(nil)
	host.IsFirewalled = true
	advertiseAutomatically(host)
	host.Start()
	host.callProcess((*process).ConfirmTakeover)
	host.world.RunFor(30 * time.Second)
}

// Each case returns the holder, and an event that involves no other voter.
func TestHolderKeepsVotingInRunningCeremony(t *testing.T) {
	failOver := func(w *World, old *Host) *Host {
		spare := w.AddHost(old.Validator)
		spare.Start()
		w.RunFor(time.Minute)
		return spare
	}
	for name, prepare := range map[string]func(w *World, host *Host) (*Host, func()){
		"restart without a proven address": func(_ *World, host *Host) (*Host, func()) {
			restartWithoutAddress(host)
			return host, func() {
				host.Stop(false)
				host.Start()
			}
		},
		"restart with a slow clock": func(w *World, old *Host) (*Host, func()) {
			spare := failOver(w, old)
			return spare, func() {
				spare.Stop(false)
				spare.ClockSkew = -time.Hour
				startHostsAtInterval(w, 15*time.Second, []*Host{spare})
				spare.process.wallClock.Step(time.Hour)
			}
		},
		"spare stands by": func(w *World, host *Host) (*Host, func()) {
			return host, startUnderOneName(w, host, false).Start
		},
		"machine in standby is upgraded": func(w *World, old *Host) (*Host, func()) {
			spare := failOver(w, old)
			return spare, func() {
				spare.Stop(false)
				spare.Start()
				old.Stop(false)
				old.deleteStoredRight()
				old.Start()
			}
		},
		"machine in standby is cut off": func(w *World, old *Host) (*Host, func()) {
			return failOver(w, old), func() {
				indexes := listIndexes(w.Hosts)
				w.Network.Partition([]int{old.Index, old.Index + 1}, slices.Delete(indexes, old.Index, old.Index+2))
				w.RunFor(2 * time.Minute)
				w.Network.Heal()
			}
		},
		"earlier release has sent the first record": func(_ *World, host *Host) (*Host, func()) {
			return host, func() {
				host.Stop(false)
				records := slices.Clone(host.Disk.Snapshot())
				undecided := records[slices.IndexFunc(records, func(record store.Record) bool { return record.Bucket == gossipservice.RightBucket })]
				host.RestoreDisk(append(records, undecided))
				host.Start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, host := startColdNetwork(t)
			holder, runEvent := prepare(w, host)
			expected := holder.process.GetVotingRight()
			runEvent()
			w.RunFor(2 * G7Timeout)
			if actual := holder.process.GetVotingRight(); actual.State != standby.RightHeld || actual.Since.Sub(expected.Since).Abs() > time.Microsecond {
				t.Errorf("the right is %+v, expected %+v", actual, expected)
			}
			if holder != host && !host.IsStandby() {
				t.Error("the old machine is active")
			}
		})
	}
}

func TestVotingRightFollowsClockStepAtOnce(t *testing.T) {
	require.NoError(t, checkRightAfterClockCorrection(t, func(spare *Host) { spare.process.wallClock.Step(-spare.ClockSkew) }))
}

func TestVotingRightFollowsClockStepDuringRestart(t *testing.T) {
	require.NoError(t, checkRightAfterClockCorrection(t, func(spare *Host) { restartWithSkew(spare, 0) }))
}

func checkRightAfterClockCorrection(t *testing.T, correctClock func(spare *Host)) error {
	w, old := startColdNetwork(t)
	spare, startedAt := w.AddHost(old.Validator), w.Now()
	spare.ClockSkew = -10 * time.Minute
	startHostsAtInterval(w, time.Minute, []*Host{spare})
	correctClock(spare)
	requireRightState(t, standby.RightHeld, spare)
	if since := spare.process.GetVotingRight().Since; since.Before(startedAt) {
		return fmt.Errorf("the spare has had the right since %v, but the old machine had it until %v", since, startedAt)
	}
	return nil
}

func TestRightFromFastClockCountsFromRestart(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := w.AddHost(old.Validator)
	for _, skew := range []time.Duration{time.Hour, 0} {
		spare.Stop(false)
		spare.ClockSkew = skew
		startHostsAtInterval(w, time.Minute, []*Host{spare})
	}
	if right := spare.process.GetVotingRight(); right.State != standby.RightHeld || right.Since.After(w.Now()) {
		t.Errorf("the right is %+v, expected that it is held since %v or earlier", right, w.Now())
	}
}
