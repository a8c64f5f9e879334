package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// The holders have loaded the retired epoch again, so each must catch up with f+1 members before it reveals its share.
func TestCheatedMemberOfRetiredEpochRecoversWithoutPeriodicSyncs(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, counters sim.Counters) error {
		timing := defaultTiming
		timing.burn = 0
		s := newTimedSimulation(seed, committeeSpec{memberCount: 13, timeout: mediumTimeout}, timing, counters)
		victim := s.getNode(1)
		victim.takeOffline()
		s.getNode(2).makeMalicious(newBadShareForOffline([]*node{victim}))
		s.requireSuccess()
		s.runPastDeadline(0)
		s.setRole(s.epoch, ceremonyrunner.Role{IsRetired: true})
		for _, n := range s.nodes {
			n.restartAfter(0)
		}
		s.RunFor(time.Minute)
		victim.bringOnline()
		s.requireState("recovery", api.StateSucceeded, s.Now().Add(3*time.Second))
		return s.violation
	})
}
