package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestEachSpareTakesOverBesideMachinesInStandby(t *testing.T) {
	for name, firstFirewalledIndex := range map[string]int{"no machine can be dialed": 0, "the first two can be dialed": 2} {
		t.Run(name, func(t *testing.T) {
			w, old := startFailoverNetwork(t)
			old.IsFirewalled = firstFirewalledIndex == 0
			machines := []*Host{old}
			for len(machines) < 4 {
				spare := w.AddHost(old.Validator)
				spare.IsFirewalled = len(machines) >= firstFirewalledIndex
				spare.Start()
				waitUntil(t, w, func() error {
					if spare.IsStandby() || slices.ContainsFunc(machines, func(host *Host) bool { return !host.IsStandby() }) {
						return fmt.Errorf("machine %d is not the only active one", len(machines)+1)
					}
					return nil
				})
				requireStableStandby(t, w)
				w.RunFor(w.DrawDuration(0, time.Minute))
				machines = append(machines, spare)
			}
			requireAtMost(t, "count of takeovers from standby", w.Counters["standby left"], 0)
		})
	}
}

func TestReleaseReachesSpareThatHasEnteredStandby(t *testing.T) {
	for gap := time.Duration(0); gap < 2*time.Second; gap += 100 * time.Millisecond {
		t.Run(fmt.Sprintf("second spare after %v", gap), func(t *testing.T) {
			w, old := startColdNetwork(t)
			spares := []*Host{w.AddHost(old.Validator), w.AddHost(old.Validator)}
			startHostsAtInterval(w, gap, spares)
			w.RunFor(2 * G7Timeout)
			requireOneVoter(t, append(spares, old))
		})
	}
}

// On a fast network, the records of both spares spread during the first round of probes.
func TestReleaseIsNotLostBetweenSimultaneousSpares(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Config{Seed: seed, ValidatorCount: 4, SeedCount: 2, IsChecked: true, MaxCommitTime: 20 * time.Millisecond})
			w.StartHosts(time.Second)
			w.RunFor(10 * time.Second)
			old := w.Hosts[3]
			spares := []*Host{w.AddHost(old.Validator), w.AddHost(old.Validator)}
			startHostsAtInterval(w, w.DrawDuration(0, 30*time.Millisecond), spares)
			w.RunFor(G7Timeout)
			require.NoError(t, w.Err())
			requireStandbyWithin(t, old, true, 0)
			requireAtMost(t, "count of takeovers from standby", w.Counters["standby left"], 0)
			requireOneVoter(t, append(spares, old))
		})
	}
}

func TestFailbackBesideThirdMachineGivesRightToConfirmedOne(t *testing.T) {
	for seed := range uint64(16) {
		hasRecords := seed%2 == 0
		t.Run(fmt.Sprintf("seed %d, records %t", seed, hasRecords), func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Config{Seed: seed, ValidatorCount: 6, SeedCount: 2, IsChecked: true, MaxCommitTime: 20 * time.Millisecond})
			machines := []*Host{w.Hosts[5], w.AddHost(5), w.AddHost(5)}
			for _, machine := range machines {
				machine.IsFirewalled = true
			}
			if !hasRecords {
				advertiseAutomatically(machines...)
			}
			startHostsAtInterval(w, 0, w.Hosts[:5])
			startHostsAtInterval(w, 2*time.Minute, machines)
			confirmFailback(t, machines[0], machines[2])
			require.NoError(t, w.Err())
			requireOneVoter(t, machines[:2])
		})
	}
}

func requireOneVoter(t *testing.T, machines []*Host) {
	t.Helper()
	if voters := slices.DeleteFunc(machines, func(host *Host) bool { return !host.mayVote() }); len(voters) != 1 {
		t.Errorf("%d machines may vote, expected 1", len(voters))
	}
}
