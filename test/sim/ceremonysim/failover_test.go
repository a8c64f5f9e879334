package ceremonysim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// The runbook's failover starts the identity on an empty disk. The two machines may sign a conflict only if both were
// active at the announcement.
func TestFailoverLeavesNoEvidence(t *testing.T) {
	for _, order := range failoverOrders {
		t.Run(order.name, func(t *testing.T) {
			sim.RunSeeds(t, sim.SeedRange{Count: 18}, func(seed uint64, counters sim.Counters) error {
				s := newFailoverSimulation(seed, counters)
				old := s.planOtherFaultyMembers()
				s.planFailover(old, order, seed%3, seed/3%3)
				s.runPastDeadline(4 * time.Minute)
				if !s.ledger.mayConflict(old.member) && s.hasSigned(old.member, ceremony.KindAbort) && s.hasSigned(old.member, ceremony.KindConfirmation) {
					s.reportViolation("runbook: member %d signed a confirmation and an abort", old.member)
				}
				s.checkTranscripts()
				return s.violation
			})
		})
	}
}

// Up to f members fail over at any time, and a random partition of all machines may outlast the deadline.
func TestRandomFailoversGiveOneOutcome(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 200}, func(seed uint64, counters sim.Counters) error {
		s := newFailoverSimulation(seed, counters)
		s.isStable = false
		drawTime := func() time.Time { return ceremonyStart.Add(s.DrawDuration(-30*time.Second, 10*time.Second)) }
		for _, member := range s.drawMembers(1 + s.Rand.IntN(s.faultLimit)) {
			s.ledger.byzantine[member], s.ledger.followsRunbook[member] = true, true
			s.At(drawTime(), func() {
				restore := s.getNode(member).failOver(unreachableMachine, s.DrawDuration(0, time.Second))
				s.After(s.DrawDuration(0, drawElement(s.Scheduler, time.Second, time.Hour)), restore)
			})
		}
		s.At(drawTime(), func() { partitionNetwork(s.getNode(1), s.DrawDuration(mediumTimeout/2, 2*mediumTimeout)) })
		s.runPastDeadline(mediumTimeout + time.Minute)
		s.checkTranscripts()
		return s.violation
	})
}

// Any number of members, up to all, get a spare after the announcement, while their old machines keep running. In every
// second run the spares form one side of the partition.
func TestRandomFailoversOfAllMembersGiveOneKeyAndOutcome(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 200}, func(seed uint64, counters sim.Counters) error {
		s := newFailoverSimulation(seed, counters)
		s.isStable = false
		for _, member := range s.drawMembers(s.drawMember()) {
			s.At(ceremonyStart.Add(s.DrawDuration(0, 10*time.Second)), func() { s.getNode(member).failOver(unreachableMachine, 0) })
		}
		s.At(ceremonyStart.Add(s.DrawDuration(0, 10*time.Second)), func() {
			if seed/4%2 == 0 {
				partitionNetwork(s.getNode(1), s.DrawDuration(mediumTimeout/2, 2*mediumTimeout))
				return
			}
			for _, old := range s.nodes[:s.memberCount] {
				for spare := s.memberCount; spare < 2*s.memberCount; spare++ {
					s.network.BlockLink(old.address, spare)
				}
			}
			s.scheduleHeal(s.DrawDuration(mediumTimeout/2, 2*mediumTimeout))
		})
		s.runPastDeadline(mediumTimeout + time.Minute)
		s.checkTranscripts()
		if len(s.outcome.certificates) > 1 {
			s.reportViolation("honest members hold a success and a failure certificate")
		}
		return s.violation
	})
}

// unreachableMachine keeps running, and only its operator cannot reach it.
var unreachableMachine = failoverOrder{"unreachable", func(*node) {}, func(_, _ *node) {}}

func newFailoverSimulation(seed uint64, counters sim.Counters) *simulation {
	timing := defaultTiming
	timing.leadTime, timing.burn = time.Minute, time.Second
	s := newTimedSimulation(seed, committeeSpec{memberCount: 4 + int(seed%4), timeout: mediumTimeout}, timing, counters)
	return s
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
	s.ledger.followsRunbook[old.member] = true
	failureOffsets := []time.Duration{-30 * time.Second, s.DrawDuration(0, time.Duration(s.memberCount)*s.timing.burn), time.Minute}
	returnOffsets := []time.Duration{time.Hour, 2 * time.Minute, mediumTimeout + s.DrawDuration(0, time.Minute)}
	s.At(ceremonyStart.Add(failureOffsets[failureIndex]), func() {
		s.At(ceremonyStart.Add(returnOffsets[returnIndex]), old.failOver(order, s.DrawDuration(time.Second, 10*time.Second)))
	})
}
