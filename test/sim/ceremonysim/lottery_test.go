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
	runVersions(t, selectProtocolVersions(2, 3), []int{1, 16}, func(t *testing.T, base trial) {
		if base.protocolVersion < chain.ProtocolVersion2 {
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
			setup := &planSetup{simulation: s, plan: plan{"missing_links": "2", "split_views": "half"}}
			setup.faulty = s.listFirstProposers(ceremony.StageReports)
			setup.installFaults()
			result := s.measureRun()
			t.Logf("seed %d: delay %.2f s, excess %.2f s, views %v", seed, result.getDelay().Seconds(), result.excess.Seconds(), s.ledger.prevoteViews)
			mutex.Lock()
			delays = append(delays, result.getDelay())
			mutex.Unlock()
			if result.failedLotteryCount > 0 || result.omittedDealerCount > 0 {
				return fmt.Errorf("%d lotteries with an honest winner failed, and %d healthy dealers are absent, expected none",
					result.failedLotteryCount, result.omittedDealerCount)
			}
			return result.violation
		})
		t.Logf("delay of %d seeds: p50 %v, p99 %v, maximum %v", len(delays), computePercentile(delays, 50), computePercentile(delays, 99), slices.Max(delays))
	})
}

// Every quorum needs the slow members, whose timers start and run differently from the others'.
func TestSlowDisksFailNoLotteryWithHonestWinner(t *testing.T) {
	for _, slow := range []string{"last", "f", "all_but_one"} {
		for _, attack := range []string{"", "views=view_inflation split_views.proposals=valid split_views.delay=200ms"} {
			text := "split_views=half missing_links=2 leading/1=0 leading/2=0 slow_commit=200ms slow_commit.on=" + slow + " " + attack
			base := trial{protocolVersion: chain.ProtocolVersion2, memberCount: 25, workerCount: 16, plan: mustSucceed(parsePlan(text))}
			for _, result := range runPlanSeeds(t, base, sim.SeedRange{First: 3, Count: 6}) {
				if result.failedLotteryCount > 0 {
					t.Errorf("expected no failed lottery: %v", result)
				}
			}
		}
	}
}
