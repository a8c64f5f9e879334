//go:build e2e

package ceremonysim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/test/sim"
)

// Every message takes longer than the initial round timeout of 2 s, which doubles only in round f+1.
func TestDelayAboveRoundTimeoutCostsFewRounds(t *testing.T) {
	const memberCount = 19
	for _, delay := range []time.Duration{2500 * time.Millisecond, 4 * time.Second, 7 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 3}, func(seed uint64, counters sim.Counters) error {
				s := newStableSimulation(seed, memberCount, counters)
				s.network.Conditions = sim.Conditions{MinDelay: delay, MaxDelay: delay + delay/4}
				s.requireSuccess()
				t.Logf("seed %d: %.1f s, highest round %d", seed, s.Now().Sub(ceremonyStart).Seconds(), s.ledger.highestRound)
				if round := int(s.ledger.highestRound); round > s.faultLimit {
					s.reportViolation("an agreement reached round %d, expected at most %d", round, s.faultLimit)
				}
				return s.violation
			})
		})
	}
}
