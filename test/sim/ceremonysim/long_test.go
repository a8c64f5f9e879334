//go:build e2e

package ceremonysim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	randomSeedCount   = 60
	replayedSeedCount = 15
)

func TestRandomScenariosSize31(t *testing.T) {
	runRandomScenarios(t, 2, func(uint64) int { return 31 })
}

func TestRandomScenariosSize150(t *testing.T) {
	if !*largeFlag && !sim.HasSeedOverride() {
		t.Skip("needs -sim.large or -sim.seeds")
	}
	runRandomScenarios(t, 2, func(uint64) int { return 150 })
}

// The only limit is the ceremony timeout. With -sim.excess-size=150 -v the test prints the figures of docs/performance.
func TestExcessScenariosSucceed(t *testing.T) {
	for _, machine := range []struct {
		workerCount int
		burn        time.Duration
	}{{1, defaultTiming.burn}, {16, defaultTiming.burn}, {1, defaultTiming.burn / 16}, {1, 0}} {
		for _, scenario := range excessScenarios {
			t.Run(fmt.Sprintf("%s/%dx%v", scenario.name, machine.workerCount, machine.burn), func(t *testing.T) {
				t.Parallel()
				measureExcess(t, scenario, machine.workerCount, machine.burn)
			})
		}
	}
}

// Each flood runs as fast as the victim's budgets allow, and the attackers vote for nothing, so every quorum needs
// the victim.
func TestLastingFloodsDelayNeitherKeyNorHonestFrames(t *testing.T) {
	const maxHonestWait = time.Second
	for _, flood := range lastingFloods {
		t.Run(flood.name, func(t *testing.T) {
			t.Parallel()
			sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, counters sim.Counters) error {
				s := newStableSimulation(seed, 7, counters)
				s.floodRate = floodRate{interval: 100 * time.Millisecond, frameCount: 400, frameSize: 64 << 10}
				s.makeCoalition(flood, withheldVotes)
				s.requireState("time to key", api.StateSucceeded, ceremonyStart.Add(2*time.Duration(s.memberCount)*s.timing.burn))
				s.RunFor(20 * time.Second)
				s.checkTranscripts()
				if s.longestHonestWait > maxHonestWait {
					s.reportViolation("a frame of an honest member waited %v for its budget, expected at most %v", s.longestHonestWait, maxHonestWait)
				}
				paths := []string{strategyPathPrefix + flood.name}
				if flood.name != relayedFlood.name && flood.name != reconnectFlood.name {
					paths = append(paths, pathBudgetExhausted)
				}
				return cmp.Or(s.violation, counters.RequireCoverage(1, paths...))
			})
		})
	}
}
