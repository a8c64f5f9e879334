package ceremonysim

import (
	"cmp"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// makeCoalition makes f random members malicious.
func (s *simulation) makeCoalition(selected ...strategy) {
	for _, member := range s.drawMembers(s.faultLimit) {
		s.getNode(member).makeMalicious(selected...)
	}
}

func TestDependentMessagesDoNotPreventKey(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, _ sim.Counters) error {
		s := newRegionalSimulation(seed)
		s.makeCoalition(dependentMessages)
		s.getNode(s.getVictim()).version = 2 - int(seed%2)
		s.requireSuccess()
		t.Logf("seed %d: key after %v", seed, s.Now().Sub(ceremonyStart))
		return s.violation
	})
}

func TestDependentMessagesDoNotPreventLateShare(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, _ sim.Counters) error {
		s := newRegionalSimulation(seed)
		var broadcasts []func()
		s.makeCoalition(strategy{dependentMessages.name, func(a attack) {
			buildBatch := a.forgeFillerDealings(0)
			broadcasts = append(broadcasts, func() { a.broadcastMessages(buildBatch()...) })
		}})
		late := s.getNode(s.getVictim())
		late.version = 2 - int(seed%2)
		late.takeOffline()
		s.requireSuccess()
		for _, broadcast := range broadcasts {
			broadcast()
		}
		s.RunFor(time.Second)
		s.requireLateShares([]*node{late})
		return s.violation
	})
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
				s.requireState("time to key", ceremony.StateSucceeded, ceremonyStart.Add(2*time.Duration(s.memberCount)*s.timing.burn))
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
