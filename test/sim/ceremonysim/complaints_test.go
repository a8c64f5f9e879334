package ceremonysim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// cheatingCase has a dealer that cheats the lightest member, in version 3 and three regions.
type cheatingCase struct {
	burn, victimBurn time.Duration
	workerCount      int
	isDisqualified   bool
}

// The victim gets its share and the evidence in every case, and the dealer stays qualified only if the victim is far behind.
func TestComplaintOfSlowerMemberInVersion3(t *testing.T) {
	burn := defaultTiming.burn
	for name, test := range map[string]cheatingCase{
		"no_burn":           {0, 0, 1, true},
		"lag_without_burn":  {0, time.Second, 1, false},
		"consecutive_burns": {burn, burn * 11 / 10, 1, true},
		"concurrent_burns":  {burn, burn * 11 / 10, 32, true},
	} {
		for _, dealers := range []chain.Dealers{chain.DealersAll, chain.DealersThreshold} {
			t.Run(name+"/"+string(dealers), func(t *testing.T) {
				sim.RunSeeds(t, sim.SeedRange{Count: uint64(weightProfileCount)}, func(seed uint64, counters sim.Counters) error {
					return test.runSeed(seed, dealers, counters)
				})
			})
		}
	}
}

func (c cheatingCase) runSeed(seed uint64, dealers chain.Dealers, counters sim.Counters) error {
	spec := committeeSpec{
		protocolVersion: chain.ProtocolVersion3, memberCount: 22, timeout: fullTimeout,
		weightProfile: weightProfile(seed % uint64(weightProfileCount)), dealers: dealers,
	}
	timing := defaultTiming
	timing.burn, timing.workerCount = c.burn, c.workerCount
	s := newTimedSimulation(seed, spec, timing, counters)
	s.network.Conditions.ExtraDelay = sim.GetRegionDelay
	dealer, victim := s.dealerOrder[0], s.getNode(s.dealerOrder[s.memberCount-1])
	victim.burn = c.victimBurn
	s.getNode(dealer).makeMalicious(strategy{badShareForOne.name, func(a attack) {
		a.corruptShares([]int{victim.member})
		a.withholdKind(ceremony.KindReveal)
	}})
	s.requireSuccess()
	if s.violation != nil {
		return s.violation
	}
	disqualified := s.listPositions(victim.getReport().Status.Disqualified)
	if proofCount := len(victim.getMachine().Evidence()); slices.Contains(disqualified, dealer) != c.isDisqualified || proofCount != 1 {
		return fmt.Errorf("dealers %v are disqualified with %d proofs, expected isDisqualified=%t for dealer %d and 1 proof",
			disqualified, proofCount, c.isDisqualified, dealer)
	}
	return nil
}
