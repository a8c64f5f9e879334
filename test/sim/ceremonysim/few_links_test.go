package ceremonysim

import (
	"cmp"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Exactly q members run, and member 1 has links to only f of them.
func TestRestartedMemberWithFewLinksResumes(t *testing.T) {
	s := newPartialSimulation(7, 5)
	for _, n := range s.nodes[3:5] {
		s.network.BlockLink(0, n.address)
	}
	s.At(ceremonyStart.Add(time.Second), func() { s.getNode(1).restartAfter(0) })
	s.requireSuccess()
	require.NoError(t, s.violation)
}

// connectAsPath leaves each of the first pathLength members only the links to its neighbours among the first q.
func (s *simulation) connectAsPath(pathLength int) {
	for index, n := range s.nodes[:pathLength] {
		for _, distant := range s.nodes[index+2 : s.quorum] {
			s.network.BlockLink(n.address, distant.address)
		}
	}
}

// restartOnPath runs exactly q members on a path, and restarts the first restartCount.
func restartOnPath(seed uint64, memberCount, restartCount int, counters sim.Counters) *simulation {
	s := newTimedSimulation(seed, committeeSpec{memberCount: memberCount, timeout: fullTimeout}, defaultTiming, counters)
	for _, n := range s.nodes[s.quorum:] {
		n.takeOffline()
	}
	s.connectAsPath(s.quorum - 2)
	for _, n := range s.nodes[:restartCount] {
		s.At(ceremonyStart.Add(s.DrawDuration(time.Second, 5*time.Second)), func() { n.restartAfter(0) })
	}
	return s
}

func TestRestartedMembersOnPathResume(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 5}, func(seed uint64, counters sim.Counters) error {
		test := []struct{ memberCount, restartCount int }{{7, 1}, {7, 3}, {10, 1}, {10, 5}, {13, 1}}[seed%5]
		s := restartOnPath(seed, test.memberCount, test.restartCount, counters)
		s.requireSuccess()
		return s.violation
	})
}

func TestRestartedMemberResumesOnLongPath(t *testing.T) {
	s := restartOnPath(0, 16, 1, sim.Counters{})
	s.requireSuccess()
	require.NoError(t, s.violation)
}

// The f malicious members are silent, so every quorum needs the restarted member, which has one honest peer.
func TestSilentMembersDoNotStopRestartedMemberOnPath(t *testing.T) {
	for seed := range uint64(2) {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 13, timeout: fullTimeout}, defaultTiming, sim.Counters{})
		for _, n := range s.nodes[s.quorum:] {
			n.makeMalicious(silence)
		}
		s.connectAsPath(2)
		s.At(ceremonyStart.Add(time.Second), func() { s.getNode(1).restartAfter(0) })
		s.runPastDeadline(-time.Second)
		require.NoError(t, s.violation)
		s.requireSuccess()
		require.KnownBug(t, "catch-up-1", s.violation)
	}
}

// restartTwiceBeforeDeadline restarts member 1, which has one link, twice from remainingTime before the deadline. The last of
// the q running members gets the announcement 2 s before the deadline.
func restartTwiceBeforeDeadline(seed uint64, remainingTime time.Duration, counters sim.Counters) *simulation {
	timing := defaultTiming
	timing.dealingWindow, timing.complaintWindow, timing.burn = 100*time.Millisecond, 100*time.Millisecond, time.Millisecond
	s := newTimedSimulation(seed, committeeSpec{memberCount: 13, timeout: mediumTimeout}, timing, counters)
	for _, n := range s.nodes[s.quorum:] {
		n.takeOffline()
	}
	s.connectAsPath(2)
	lateNode := s.getNode(s.quorum)
	lateNode.takeOffline()
	lateNode.lacksAnnouncements = true
	lateNode.bringOnline()
	s.runPastDeadline(-remainingTime)
	s.getNode(1).restartAfter(0)
	s.runPastDeadline(6*time.Second - remainingTime)
	s.getNode(1).restartAfter(0)
	s.runPastDeadline(-2 * time.Second)
	if s.getNode(1).getMachine().Phase() == api.PhaseCatchingUp {
		s.reportViolation("member 1 has not caught up")
	}
	lateNode.lacksAnnouncements = false
	lateNode.loadEpochs()
	return s
}

func TestRestartedMemberWithOneLinkVotesUntilDeadline(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 6}, func(seed uint64, counters sim.Counters) error {
		s := restartTwiceBeforeDeadline(seed, 45*time.Second, counters)
		s.requireSuccess()
		return s.violation
	})
}

// The target forgets its votes. The f malicious members hide them at once, and its one honest link opens later and is slow.
func TestMemberWithFewLinksAdoptsItsVotesFromOneHonestPeer(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newTimedSimulation(seed, committeeSpec{memberCount: 7, timeout: mediumTimeout}, defaultTiming, counters)
		target, peer := s.getNode(1), s.getNode(2)
		for _, n := range s.nodes[s.quorum:] {
			n.makeMalicious(withheldOutcome)
			n.attacker.frameRewriters = append(n.attacker.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
				if inventory := frame.GetInventory(); inventory != nil {
					return s.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Id: inventory.GetId()}}}).frame
				}
				return frame
			})
		}
		s.At(ceremonyStart.Add(2*s.timing.burn), func() {
			for _, n := range s.nodes[1:s.quorum] {
				s.network.BlockLink(target.address, n.address)
			}
			target.rollBackDisk(nil, 0)
			s.After(redialTime-time.Second, func() {
				s.network.Conditions.MinDelay, s.network.Conditions.MaxDelay = 500*time.Millisecond, time.Second
				s.network.UnblockLink(target.address, peer.address)
				s.refreshAllConnections()
			})
		})
		s.requireSuccess()
		return cmp.Or(s.violation, counters.RequireCoverage(1, pathCatchUp))
	})
}

// The partition ends before any connection times out, so no new greeting tells the sides of each other's dealings.
func TestDealingsSpreadAfterAllOffersWereLost(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: 4}, func(seed uint64, counters sim.Counters) error {
		s := newStableSimulation(seed, 7, counters)
		s.At(ceremonyStart.Add(-time.Millisecond), func() { s.network.Partition([]int{0, 1, 2}, []int{3, 4, 5, 6}) })
		s.At(ceremonyStart.Add(3*time.Second), s.network.Heal)
		s.requireSuccess()
		return s.violation
	})
}
