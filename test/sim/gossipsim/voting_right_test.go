package gossipsim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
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

func TestEmptyDiskOnSameAddressInheritsVotingRight(t *testing.T) {
	w := newCheckedWorld(t, 16)
	w.StartHosts(time.Second) // the records of a warm network have no versions from the clock
	w.RunFor(time.Minute)
	host := w.Hosts[9]
	host.Stop(true)
	host.RestoreDisk(nil)
	host.Start()
	startedAt := w.Now()
	w.RunFor(5 * time.Second)
	if right := host.process.GetVotingRight(); right.State != standby.RightHeld || !right.Since.Equal(startedAt) {
		t.Errorf("the right is %+v, expected that it is held since %v", right, startedAt)
	}
}

func TestSpareOfValidatorWithoutRecordLacksVotingRight(t *testing.T) {
	w := newCheckedWorld(t, 6)
	old := w.Hosts[5]
	old.IsFirewalled = true
	advertiseAutomatically(old)
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	spare := w.AddHost(old.Validator)
	w.Network.Partition([]int{old.Index}, append(listIndexes(w.Hosts[:old.Index]), spare.Index))
	spare.Start()
	w.RunFor(time.Minute)
	var violation error
	if old.mayVote() && spare.mayVote() {
		violation = errors.New("both directories have the voting right")
	}
	require.KnownBug(t, "K3", violation)
}
