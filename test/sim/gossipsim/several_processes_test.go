package gossipsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
			if voters := slices.DeleteFunc(append(spares, old), func(host *Host) bool { return !host.mayVote() }); len(voters) != 1 {
				t.Errorf("%d machines may vote, expected 1", len(voters))
			}
		})
	}
}
