//go:build e2e

package ceremonysim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

// Every message takes longer than the initial view timeout of 2 s, which doubles only in view f+1.
func TestDelayAboveViewTimeoutCostsFewViews(t *testing.T) {
	const memberCount = 19
	for _, delay := range []time.Duration{2500 * time.Millisecond, 4 * time.Second, 7 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 3}, func(seed uint64, counters sim.Counters) error {
				s := newStableSimulation(seed, memberCount, counters)
				s.network.Conditions = sim.Conditions{MinDelay: delay, MaxDelay: delay + delay/4}
				s.requireSuccess()
				t.Logf("seed %d: %.1f s, highest view %d", seed, s.Now().Sub(ceremonyStart).Seconds(), s.ledger.highestView)
				if view := int(s.ledger.highestView); view > s.faultLimit {
					s.reportViolation("an agreement reached view %d, expected at most %d", view, s.faultLimit)
				}
				return s.violation
			})
		})
	}
}
