package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// The runbook's failover starts the identity on an empty disk. In no order may the two machines sign both a
// confirmation and an abort. They sign no conflict at all, with one limit: a vote or proposal can conflict if the old
// machine was cut off or paused during an agreement, or returns with one that it had stored and not sent.
func TestFailoverLeavesNoEvidence(t *testing.T) {
	for _, order := range failoverOrders {
		t.Run(order.name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 18}, func(seed uint64, counters sim.Counters) error {
				timing := defaultTiming
				timing.leadTime, timing.burn = time.Minute, time.Second
				s := newTimedSimulation(seed, committeeSpec{memberCount: 4 + int(seed%4), timeout: mediumTimeout}, timing, counters)
				s.planVersions()
				old := s.planOtherFaultyMembers()
				s.planFailover(old, order, seed%3, seed/3%3)
				s.runPastDeadline(4 * time.Minute)
				if s.hasSigned(old.member, ceremony.KindAbort) && s.hasSigned(old.member, ceremony.KindConfirmation) {
					s.reportViolation("runbook: member %d signed a confirmation and an abort", old.member)
				}
				s.checkTranscripts()
				return s.violation
			})
		})
	}
}

// planOtherFaultyMembers may make f-1 members malicious, or take f+1 offline. It returns another member's node.
func (s *simulation) planOtherFaultyMembers() *node {
	members := s.drawMembers(s.memberCount)
	switch s.Rand.IntN(4) {
	case 0:
		for _, member := range members[1:s.faultLimit] {
			s.getNode(member).makeMalicious(drawElement(s.Scheduler, confirmationAndAbort, abortAfterConfirmation), falseInventories, lyingClock)
		}
	case 1:
		for _, member := range members[1 : s.faultLimit+2] {
			s.getNode(member).takeOffline()
		}
	}
	return s.getNode(members[0])
}

// planFailover fails over before, during or after the ceremony for a failureIndex of 0, 1 or 2. The old machine
// returns never, before the deadline or after it for a returnIndex of 0, 1 or 2.
func (s *simulation) planFailover(old *node, order failoverOrder, failureIndex, returnIndex uint64) {
	s.ledger.byzantine[old.member] = true
	s.ledger.followsRunbook[old.member] = failureIndex != 1 || (order.name == stoppedMachine.name && returnIndex == 0)
	failureOffsets := []time.Duration{-30 * time.Second, s.DrawDuration(0, time.Duration(s.memberCount)*s.timing.burn), time.Minute}
	returnOffsets := []time.Duration{time.Hour, 2 * time.Minute, mediumTimeout + s.DrawDuration(0, time.Minute)}
	s.At(ceremonyStart.Add(failureOffsets[failureIndex]), func() {
		s.At(ceremonyStart.Add(returnOffsets[returnIndex]), old.failOver(order, s.DrawDuration(time.Second, 10*time.Second)))
	})
}
