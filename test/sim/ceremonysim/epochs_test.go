package ceremonysim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// With f members down, another returns just before a ceremony and has missed seven epochs. The verification takes a
// fifth of the timeout, as in production, so the ceremony fails if it shares the worker equally.
func TestRunningCeremonyPrecedesLateShares(t *testing.T) {
	const memberCount, missedCount, activeIndex = 7, 7, 3
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		timing := defaultTiming
		timing.leadTime, timing.burn = missedCount*mediumTimeout+time.Minute, mediumTimeout/5/memberCount
		s := newTimedSimulation(seed, committeeSpec{memberCount: memberCount, timeout: mediumTimeout}, timing, counters)
		for age := 1; age <= missedCount; age++ {
			s.addEpoch(-time.Duration(age)*mediumTimeout, mediumTimeout)
		}
		members := s.drawMembers(s.faultLimit + 1)
		late := s.getNode(members[0])
		late.takeOffline()
		s.At(ceremonyStart.Add(-10*time.Second), func() {
			for _, member := range members[1:] {
				s.getNode(member).takeOffline()
			}
			for _, missed := range s.epochs[1:] {
				s.setRole(missed, ceremonyrunner.Role{IsActive: missed.epochIndex == activeIndex, IsRetired: missed.epochIndex != activeIndex})
			}
			late.bringOnline()
		})
		var order []int
		s.runUntil(ceremonyStart.Add(fullTimeout), func() bool {
			for index, announced := range s.epochs {
				if late.getEpochReport(announced).Status.State == api.StateSucceeded && !slices.Contains(order, index) {
					order = append(order, index)
				}
			}
			return len(order) == len(s.epochs)
		})
		if expected := []int{0, activeIndex, 1, 2, 4, 5, 6, 7}; !slices.Equal(order, expected) {
			s.reportViolation("member %d got the shares of the epochs with ages %v, expected %v", late.member, order, expected)
		}
		return s.violation
	})
}
