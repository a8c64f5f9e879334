package ceremonysim

import (
	"testing"
	"time"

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
