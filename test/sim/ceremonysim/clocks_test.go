package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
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

// Exactly q members are honest and running, so the key needs the one with the wrong clock.
func TestWrongClockDoesNotCountAgainstFaultLimit(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 8}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, 7, counters)
		members := s.drawMembers(s.faultLimit + 1)
		for _, member := range members[1:] {
			s.getNode(member).takeOffline()
		}
		step := func() { s.getNode(members[0]).stepClock([]time.Duration{time.Hour, -time.Hour}[seed%2]) }
		if seed%4 < 2 {
			step()
		} else {
			s.At(ceremonyStart.Add(s.DrawDuration(0, 5*time.Second)), step)
		}
		s.requireSuccess()
		s.requireNoHonestAbort()
		return s.violation
	})
}

// The target's clock is behind. It finishes its burns after the deadline, and then loses every connection. Its
// late confirmation completes the only certificate.
func TestSlowClockCausesNoSecondOutcome(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 4, timeout: mediumTimeout}, defaultTiming, counters)
		s.getNode(1).makeMalicious(withheldOutcome)
		target := s.getNode(4)
		target.burn = (mediumTimeout + 20*time.Second) / 4
		target.stepClock(-10 * time.Minute)
		s.runPastDeadline(time.Minute)
		s.network.Partition([]int{0, 1, 2}, []int{target.address})
		s.refreshAllConnections()
		if seed%2 == 1 {
			target.restartAfter(time.Second)
		}
		s.runPastDeadline(2 * time.Minute)
		s.network.Heal()
		s.refreshAllConnections()
		s.runPastDeadline(3 * time.Minute)
		s.requireLateShares(nil)
		s.requireNoHonestAbort()
		return s.violation
	})
}

// surroundWithFalseClocks returns an honest member whose only links are to f members with a false clock, and to one honest member.
func (s *simulation) surroundWithFalseClocks(claimedError time.Duration, selected ...strategy) *node {
	members := s.drawMembers(s.memberCount)
	for _, member := range members[:s.faultLimit] {
		s.getNode(member).makeMalicious(selected...)
		s.getNode(member).attacker.clockError = claimedError
	}
	target := s.getNode(members[s.faultLimit])
	for _, member := range members[s.faultLimit+2:] {
		s.network.BlockLink(target.address, s.getNode(member).address)
	}
	return target
}

// The malicious members do not vote, so every quorum needs the target.
func TestFalseClocksDoNotStopMemberWithOneHonestLink(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 10, timeout: mediumTimeout}, defaultTiming, counters)
		s.surroundWithFalseClocks(time.Hour, []strategy{silence, withheldVotes}[seed%2])
		s.requireSuccess()
		s.requireNoHonestAbort()
		return s.violation
	})
}

// The malicious members claim an earlier time. The target finishes its burns after the deadline.
func TestFalseClocksDoNotLetSlowMemberConfirmLate(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 2}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 10, timeout: mediumTimeout}, defaultTiming, counters)
		members := s.drawMembers(s.faultLimit + 1)
		for _, member := range members[1:] {
			s.getNode(member).makeMalicious(withheldOutcome)
			s.getNode(member).attacker.clockError = -10 * time.Minute
		}
		target := s.getNode(members[0])
		target.burn = (mediumTimeout + 5*time.Second) / 10
		s.runPastDeadline(3 * time.Minute)
		if status := target.getMachine().Status(); status.VerifiedCount != s.memberCount || s.hasSigned(target.member, ceremony.KindConfirmation) {
			s.reportViolation("member %d has verified %d dealings, expected all and no confirmation", target.member, status.VerifiedCount)
		}
		return s.violation
	})
}

// hideRightClocks lets f members claim a time past the deadline. The first pathLength of the others form a path, so most
// of member 1's peers have false clocks.
func hideRightClocks(memberCount, pathLength int) *simulation {
	s := newTimedSimulation(0, committeeSpec{memberCount: memberCount, timeout: mediumTimeout}, defaultTiming, sim.Counters{})
	for _, n := range s.nodes[s.quorum:] {
		n.makeMalicious(withheldOutcome)
		n.attacker.clockError = time.Hour
	}
	s.connectAsPath(pathLength)
	return s
}

func TestFalseClocksDoNotStopMemberThreeLinksAway(t *testing.T) {
	s := hideRightClocks(13, 2)
	s.requireSuccess()
	require.NoError(t, s.violation)
}

func TestFalseClocksDoNotStopMemberSixLinksAway(t *testing.T) {
	s := hideRightClocks(22, 5)
	s.requireSuccess()
	require.NoError(t, s.violation)
}

// The target takes its process for a late one, and cannot sync with f+1 peers. Every quorum needs it.
func TestFastClockDoesNotStopMemberWithOneLink(t *testing.T) {
	s := newTimedSimulation(0, committeeSpec{memberCount: 10, timeout: mediumTimeout}, defaultTiming, sim.Counters{})
	target := s.getNode(1)
	for _, n := range s.nodes[s.quorum:] {
		n.takeOffline()
	}
	s.connectAsPath(1)
	s.At(ceremonyStart, func() { target.stepClock(time.Hour) })
	s.requireSuccess()
	s.requireNoHonestAbort()
	require.NoError(t, s.violation)
}
