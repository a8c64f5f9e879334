package ceremonysim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// Member 4 reaches only the malicious member 3, which hides the confirmations from it.
func TestDoubleSignerCompletesOnlyOneCertificate(t *testing.T) {
	s := newTimedSimulation(1, committeeSpec{memberCount: 4, timeout: mediumTimeout}, defaultTiming, sim.Counters{})
	s.getNode(3).makeMalicious(abortAfterConfirmation)
	for _, member := range []int{1, 2} {
		s.network.BlockLink(s.getNode(member).address, s.getNode(4).address)
	}
	s.isDropUnnoticed = true
	s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
		return recipient == 4 && message.Kind != ceremony.KindAbort
	})
	s.runPastDeadline(2 * time.Minute)
	require.NoError(t, s.violation)
	if len(s.outcome.certificates) > 1 {
		t.Error("honest members hold a success and a failure certificate")
	}
}

// Their disks could be backups that lack a confirmation.
func TestMembersThatStartAfterCeremonyStartTimeOut(t *testing.T) {
	s := newPartialSimulation(7, 0)
	for _, n := range s.nodes[:4] {
		s.At(ceremonyStart.Add(time.Second), n.bringOnline)
	}
	s.requireFailure(api.StateTimedOut)
	s.requireNoHonestAbort()
	require.NoError(t, s.violation)
}

// Member 4 is loaded before ceremony_start, and runs only after it.
func TestProcessThatRunsLateNeverAborts(t *testing.T) {
	s := newPartialSimulation(7, 4)
	late := s.getNode(4)
	late.lacksAnnouncements = true
	s.At(ceremonyStart.Add(time.Second), func() {
		late.process.runtime.MarkRunning()
		late.lacksAnnouncements = false
		late.loadEpochs()
	})
	s.runPastDeadline(2 * time.Minute)
	require.NoError(t, s.violation)
	if !s.hasSigned(1, ceremony.KindAbort) || s.hasSigned(late.member, ceremony.KindAbort) {
		t.Error("expected an abort of member 1, and none of member 4")
	}
}

// A member confirms, loses its disk, and starts beside the f members that were cut off. It once has no connection.
func TestNewDiskWithSlowClockNeverAborts(t *testing.T) {
	for _, memberCount := range []int{4, 7} {
		s := newTimedSimulation(1, committeeSpec{memberCount: memberCount, timeout: mediumTimeout}, defaultTiming, sim.Counters{})
		target := s.getNode(s.quorum)
		splitAt := func(offset time.Duration, firstEnd, secondEnd int) {
			s.At(ceremonyStart.Add(offset), func() {
				addresses := []int{0, 1, 2, 3, 4, 5, 6}[:memberCount]
				s.network.Heal()
				s.network.Partition(addresses[:firstEnd], addresses[firstEnd:secondEnd], addresses[secondEnd:])
				s.refreshAllConnections()
			})
		}
		splitAt(-time.Second/2, s.quorum, s.quorum)
		splitAt(40*time.Second, target.address, target.address)
		s.At(ceremonyStart.Add(40*time.Second), func() {
			target.rollBackDisk(nil, 0)
			target.stepClock(-time.Minute)
		})
		splitAt(50*time.Second, target.address, s.quorum)
		splitAt(90*time.Second, target.address, target.address)
		s.runPastDeadline(3 * time.Minute)
		require.NoError(t, s.violation)
		if !s.hasSigned(target.member, ceremony.KindConfirmation) || s.hasSigned(target.member, ceremony.KindAbort) {
			t.Errorf("expected a confirmation and no abort of member %d of %d", target.member, memberCount)
		}
	}
}

func TestMajorityDeclaresFailureAfterRestart(t *testing.T) {
	s := newPartialSimulation(7, 4)
	s.At(ceremonyStart.Add(10*time.Second), func() { s.getNode(1).restartAfter(0) })
	s.requireFailure(api.StateFailed)
	require.NoError(t, s.violation)
}

func TestOnlyMajorityDeclaresFailure(t *testing.T) {
	for memberCount := 4; memberCount <= 10; memberCount++ {
		for runningCount := 1; runningCount < memberCount-(memberCount-1)/3; runningCount++ {
			s := newPartialSimulation(memberCount, runningCount)
			if 2*runningCount > memberCount {
				s.requireFailure(api.StateFailed)
			} else {
				s.requireFailure(api.StateTimedOut)
				s.requireNoHonestAbort()
			}
			require.NoError(t, s.violation)
		}
	}
}

// newPartialSimulation starts only the first runningCount members.
func newPartialSimulation(memberCount, runningCount int) *simulation {
	s := newTimedSimulation(1, committeeSpec{memberCount: memberCount, timeout: mediumTimeout}, defaultTiming, sim.Counters{})
	for _, n := range s.nodes[runningCount:] {
		n.takeOffline()
	}
	return s
}

// requireFailure requires that the running members end in the expected state, and name exactly the others as missing.
func (s *simulation) requireFailure(expected api.State) {
	s.runPastDeadline(2 * time.Minute)
	s.requireState("G4 declaration", expected, s.Now())
	for _, n := range s.selectNodes(func(n *node) bool { return !n.isOffline }) {
		isNamed := func(progress api.MemberProgress, other *node) bool { return progress.Dealt != other.isOffline }
		if progress := n.getReport().Status.ProgressAtEnd; !slices.EqualFunc(progress, s.nodes, isNamed) {
			s.reportViolation("member %d recorded the progress %+v, expected the dealings of the running members", n.member, progress)
		}
	}
}
