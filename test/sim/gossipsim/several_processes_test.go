package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// requireOneActive waits until exactly one of machines is active, requires that this lasts, and returns that one.
func requireOneActive(t *testing.T, w *World, machines []*Host) *Host {
	t.Helper()
	w.RunFor(2 * G7Timeout)
	actives := slices.DeleteFunc(slices.Clone(machines), (*Host).IsStandby)
	if len(actives) != 1 {
		t.Fatalf("%d of %d machines are active, expected 1", len(actives), len(machines))
	}
	requireStableStandby(t, w)
	require.NoError(t, w.Err())
	return actives[0]
}

func TestOneOfSeveralWaitingMachinesTakesOver(t *testing.T) {
	for seed := range uint64(18) {
		isFirewalled, hasRecords := seed%3 > 0, seed%3 < 2
		t.Run(fmt.Sprintf("seed %d, firewalled %t, records %t", seed, isFirewalled, hasRecords), func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Config{Seed: seed, ValidatorCount: 6, SeedCount: 2, IsChecked: true, MaxCommitTime: 20 * time.Millisecond})
			machines := []*Host{w.Hosts[5], w.AddHost(5), w.AddHost(5), w.AddHost(5)}
			for _, machine := range machines {
				machine.IsFirewalled = isFirewalled
			}
			if !hasRecords {
				advertiseAutomatically(machines...)
			}
			startHostsAtInterval(w, 2*time.Second, w.Hosts[:6])
			startHostsAtInterval(w, w.DrawDuration(0, 30*time.Millisecond), machines)
			if hasRecords && requireOneActive(t, w, machines) != machines[0] {
				t.Fatal("a later machine has replaced the first")
			}
			for len(machines) > 1 {
				active := requireOneActive(t, w, machines)
				active.Stop(true)
				machines = slices.DeleteFunc(machines, func(machine *Host) bool { return machine == active })
				hasActive := func() bool {
					return slices.ContainsFunc(machines, func(machine *Host) bool { return !machine.IsStandby() })
				}
				if !w.RunUntil(w.Now().Add(maxTakeoverTime), hasActive) {
					t.Fatalf("no machine is active %v after the power loss", maxTakeoverTime)
				}
			}
		})
	}
}

func TestVoterStaysBesideTwoTakeoversInPartition(t *testing.T) {
	for _, isFirstRunning := range []bool{false, true} {
		t.Run(fmt.Sprintf("first machine runs %t", isFirstRunning), func(t *testing.T) {
			w := newCheckedWorld(t, 6)
			machines := []*Host{w.Hosts[5], w.AddHost(5), w.AddHost(5)}
			for _, machine := range machines {
				machine.IsFirewalled = true
			}
			advertiseAutomatically(machines...)
			machines[0].Activity.IsVoting = true
			startHostsAtInterval(w, time.Minute, w.Hosts)
			w.Network.Partition([]int{5}, []int{0, 2, 6}, []int{1, 3, 4, 7})
			requireStandbyWithin(t, machines[1], false, 2*G7Timeout)
			requireStandbyWithin(t, machines[2], false, 2*G7Timeout)
			if !isFirstRunning {
				machines[0].Stop(true)
				machines = machines[1:]
			}
			w.Network.Heal()
			if active := requireOneActive(t, w, machines); isFirstRunning && active != machines[0] {
				t.Errorf("host %d is active, expected the voter", active.Index)
			}
		})
	}
}
