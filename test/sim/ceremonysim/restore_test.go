package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Members 1 and 2 confirm, and 3 and 4 abort. Member 4 then starts on an empty disk with a clock before ceremony_start.
// It reaches only member 1, which holds none of its messages, and confirms.
func TestRestoredMemberWithSlowClockCausesNoSecondOutcome(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 4, timeout: mediumTimeout}, defaultTiming, counters)
		target := s.getNode(4)
		s.isDropUnnoticed = true
		s.network.Partition([]int{0, 1, 2}, []int{3})
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			return recipient == 3 && message.Kind == ceremony.KindPrecommit && message.Stage == ceremony.StageReports
		})
		s.runPastDeadline(0)
		s.network.Heal()
		s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
			return (recipient == 1 && message.Author == 4 && message.Kind == ceremony.KindAbort) || (recipient == 4 && message.Kind == ceremony.KindPrecommit)
		})
		s.refreshAllConnections()
		s.runPastDeadline(2 * time.Minute)
		if !s.hasSigned(3, ceremony.KindAbort) || !s.hasSigned(4, ceremony.KindAbort) {
			s.reportViolation("members 3 and 4 have not both aborted before the restore")
		}

		s.dropRules = nil
		s.ledger.byzantine[target.member] = true
		target.eraseDisk(0)
		target.stepClock(ceremonyStart.Add(-5 * time.Second).Sub(s.Now()))
		lateAnnouncement.inject(target, s.Now().Sub(ceremonyStart)+7*time.Second)
		s.network.Heal()
		s.network.Partition([]int{0, 3}, []int{1}, []int{2})
		s.refreshAllConnections()
		s.runPastDeadline(4 * time.Minute)
		s.network.Heal()
		s.refreshAllConnections()
		s.requireLateShares(nil)
		if len(s.outcome.certificates) != 1 {
			s.reportViolation("honest members hold %d outcomes, expected 1", len(s.outcome.certificates))
		}
		return s.violation
	})
}

// Each case returns a member whose confirmation the certificate needs.
func TestMemberRestoredBeforeDeadlineConfirms(t *testing.T) {
	for name, planFaults := range map[string]func(s *simulation) *node{
		"offline_members": func(s *simulation) *node {
			for _, n := range s.nodes[s.quorum:] {
				n.takeOffline()
			}
			return s.getNode(1)
		},
		"false_clocks_and_one_honest_link": func(s *simulation) *node { return s.surroundWithFalseClocks(time.Hour, withheldOutcome) },
		"fast_own_clock": func(s *simulation) *node {
			for _, n := range s.nodes[s.quorum:] {
				n.makeMalicious(withheldOutcome)
			}
			s.getNode(1).stepClock(time.Hour)
			return s.getNode(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 3}, func(seed uint64, counters sim.Counters) error {
				s := newTimedSimulation(seed, committeeSpec{memberCount: 4 + 3*int(seed%3), timeout: mediumTimeout}, defaultTiming, counters)
				planFaults(s).activeFrom = ceremonyStart.Add(-time.Minute)
				s.requireSuccess()
				return s.violation
			})
		})
	}
}
