package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// hasSigned also finds a message that never left its author.
func (e *epoch) hasSigned(member int, kind ceremony.Kind) bool {
	for _, message := range e.ledger.byHash {
		if message.Author == member && message.Kind == kind {
			return true
		}
	}
	return false
}

func (s *simulation) runPastDeadline(duration time.Duration) {
	s.runUntil(s.announcement.CeremonyDeadline.Add(duration), func() bool { return false })
}

func (s *simulation) requireNoHonestAbort() {
	for _, n := range s.selectNodes(func(n *node) bool { return n.isHonest() && s.hasSigned(n.member, ceremony.KindAbort) }) {
		s.reportViolation("honest member %d signed an abort", n.member)
	}
}

func TestClocksAheadBeforeCeremonyCostNothing(t *testing.T) {
	cases := map[string]struct {
		wrongCount int
		duration   time.Duration
	}{
		"4_of_10_briefly": {4, 12 * time.Second}, "all_briefly": {10, 12 * time.Second}, "4_of_10_for_minutes": {4, 2 * time.Minute},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
				timing := defaultTiming
				timing.leadTime = 3 * time.Minute
				s := newTimedSimulation(seed, committeeSpec{memberCount: 10, timeout: fullTimeout}, timing, counters)
				for _, member := range s.drawMembers(test.wrongCount) {
					s.At(ceremonyStart.Add(-20*time.Second-test.duration), func() { s.getNode(member).stepClockAndReturn(clockError, test.duration) })
				}
				s.requireSuccess()
				s.requireNoHonestAbort()
				return s.violation
			})
		})
	}
}

// Confirmations reach nobody, so the ceremony times out and the member cannot learn that it has confirmed. It
// then verifies too slowly to confirm again.
func TestEmptyDiskWithClockBehindNeverAborts(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 7, timeout: mediumTimeout}, defaultTiming, counters)
		target := s.getNode(s.drawMember())
		s.isDropUnnoticed = true
		s.dropRules = append(s.dropRules, func(_ int, message *ceremony.Message) bool { return message.Kind == ceremony.KindConfirmation })
		s.At(ceremonyStart.Add(time.Minute), func() {
			if !s.hasSigned(target.member, ceremony.KindConfirmation) {
				s.reportViolation("member %d has not confirmed", target.member)
			}
			target.burn = mediumTimeout
			target.rollBackDisk(nil, 0)
			target.stepClockAndReturn(-10*time.Minute, []time.Duration{time.Second, time.Minute}[seed%2])
		})
		s.runPastDeadline(2 * time.Minute)
		s.requireNoHonestAbort()
		return s.violation
	})
}

// The f malicious members confirm and also abort, so one honest abort would complete a failure certificate.
func TestMemberAbsentPastDeadlineDoesNotAbort(t *testing.T) {
	for _, absence := range failoverOrders[:3] {
		t.Run(absence.name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
				s := newTimedSimulation(seed, committeeSpec{memberCount: 7, timeout: mediumTimeout}, defaultTiming, counters)
				members := s.drawMembers(s.faultLimit + 1)
				for _, member := range members[1:] {
					s.getNode(member).makeMalicious(abortAfterConfirmation, falseInventories)
				}
				target := s.getNode(members[0])
				s.At(ceremonyStart.Add(time.Second), func() { absence.fail(target) })
				s.runPastDeadline([]time.Duration{time.Second, time.Minute}[seed%2])
				absence.restore(target, nil)
				s.requireLateShares(nil)
				s.requireNoHonestAbort()
				return s.violation
			})
		})
	}
}
