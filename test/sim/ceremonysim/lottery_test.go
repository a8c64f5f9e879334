//go:build e2e

package ceremonysim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// With -sim.size=150 -sim.seeds=0-99 -v the test prints the distribution of the delay at full size.
func TestFirstLotteryWithHonestWinnerDecides(t *testing.T) {
	runSettings(t, []int{1, 16}, func(t *testing.T, base trial) {
		if base.protocolVersion != chain.ProtocolVersion2 {
			t.Skip("version 1 has no lottery")
		}
		var mutex sync.Mutex
		var delays []time.Duration
		sim.RunSeeds(t, sim.SeedRange{Count: 6}, func(seed uint64, counters sim.Counters) error {
			timing := defaultTiming
			timing.workerCount = max(1, (base.workerCount*base.memberCount+fullSize/2)/fullSize)
			// The timeout is part of the ceremony ID, so each seed draws other tickets.
			spec := committeeSpec{protocolVersion: base.protocolVersion, memberCount: base.memberCount, timeout: fullTimeout + time.Duration(seed)*time.Second}
			s := newTimedSimulation(seed, spec, timing, counters)
			s.network.Conditions.ExtraDelay = getRegionDelay
			setup := &planSetup{simulation: s, plan: plan{"missing_links": "2", "split_rounds": "half"}}
			setup.faulty = s.listFirstProposers(ceremony.StageReports)
			setup.installFaults()
			result := s.measureRun()
			t.Logf("seed %d: delay %.2f s, excess %.2f s, rounds %v", seed, result.getDelay().Seconds(), result.excess.Seconds(), s.ledger.prevoteRounds)
			mutex.Lock()
			delays = append(delays, result.getDelay())
			mutex.Unlock()
			if result.extraRoundCount > 0 || result.omittedDealerCount > 0 {
				return fmt.Errorf("%d rounds followed the first with an honest winner, and %d healthy dealers are absent, expected none",
					result.extraRoundCount, result.omittedDealerCount)
			}
			return result.violation
		})
		t.Logf("delay of %d seeds: p50 %v, p99 %v, maximum %v", len(delays), computePercentile(delays, 50), computePercentile(delays, 99), slices.Max(delays))
	})
}
