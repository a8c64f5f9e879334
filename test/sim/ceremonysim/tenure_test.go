package ceremonysim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// replaceTemporarily lets a spare of member 1 deal and report, and then returns to the old machine.
func (s *simulation) replaceTemporarily() {
	old := s.getNode(1)
	s.At(ceremonyStart.Add(time.Second), func() {
		spare := s.addNode(old.member)
		spare.isUndated = true
		old.setStandby(true)
		spare.startProcess()
		s.After(time.Minute, func() {
			spare.takeOffline()
			old.setStandby(false)
		})
	})
}

// Exactly q members run, so the key needs member 1.
func TestActiveDirectoryVotesAfterStandby(t *testing.T) {
	s := newPartialSimulation(7, 5)
	s.replaceTemporarily()
	s.requireSuccess()
	require.NoError(t, s.violation)
}

// Exactly a majority runs, so the failure certificate needs member 1.
func TestActiveDirectoryAbortsAfterStandby(t *testing.T) {
	s := newPartialSimulation(7, 4)
	s.replaceTemporarily()
	s.requireState("G4 declaration", api.StateFailed, s.announcement.CeremonyDeadline.Add(time.Second))
	require.NoError(t, s.violation)
}

// startNewDirectory keeps the node off until after ceremony_start.
func (n *node) startNewDirectory(isFirst bool) {
	n.takeOffline()
	n.tenureState = tenureState{isUndated: true, isFirst: isFirst}
	n.At(ceremonyStart.Add(time.Second), n.bringOnline)
}

func TestLaterDirectoryDealsAndGetsItsShareWithoutVoting(t *testing.T) {
	s := newPartialSimulation(4, 4)
	later := s.getNode(1)
	later.startNewDirectory(false)
	s.RunFor(ceremonyStart.Add(2 * time.Second).Sub(s.Now()))
	if !later.getReport().Status.IsNonVoter || later.process.runtime.IsVoting() || !s.getNode(2).process.runtime.IsVoting() {
		t.Error("expected that member 1 reports that it does not vote, and that member 2 votes")
	}
	s.requireSuccess()
	require.NoError(t, s.violation)
	if !slices.Contains(s.outcome.qualified, s.getMemberID(1)) || s.hasSigned(1, ceremony.KindPrevote) || s.getNode(2).process.runtime.IsVoting() {
		t.Error("expected that member 1 is qualified without a vote, and that member 2 no longer votes")
	}
}

// A new network starts during its first ceremony, with f members down.
func TestQuorumOfFirstDirectoriesGetsKey(t *testing.T) {
	for _, memberCount := range []int{4, 7} {
		s := newPartialSimulation(memberCount, 0)
		for _, n := range s.nodes[:s.quorum] {
			n.startNewDirectory(true)
		}
		s.requireSuccess()
		require.NoError(t, s.violation)
	}
}

// Member 1 gets all messages through its q-2 links, and every quorum needs it.
func TestFirstDirectoryVotesOnlyAfterSyncWithQuorum(t *testing.T) {
	s := newPartialSimulation(7, 5)
	first, distant := s.getNode(1), s.getNode(s.quorum)
	first.startNewDirectory(true)
	s.network.BlockLink(first.address, distant.address)
	s.runPastDeadline(-30 * time.Second)
	if s.hasSigned(1, ceremony.KindPrevote) || !first.getReport().Status.IsNonVoter {
		t.Error("member 1 has voted, or does not report that it casts no vote")
	}
	s.network.Heal()
	s.refreshAllConnections()
	s.requireSuccess()
	require.NoError(t, s.violation)
}

// The earlier directory has only dealt. The new one misses its address record, and restarts after it has stored that dealing.
func TestEarlierDealingRefutesFirstDirectory(t *testing.T) {
	s := newPartialSimulation(7, 5)
	target := s.getNode(1)
	s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
		if author == target && message.Kind == ceremony.KindDealing {
			s.After(0, func() { eraseDiskAndMissRecord(target, time.Second) })
			s.After(time.Minute, func() { target.restartAfter(0) })
		}
	})
	s.runPastDeadline(-time.Second)
	require.NoError(t, s.violation)
	if s.hasSigned(1, ceremony.KindPrevote) || !target.getReport().Status.IsNonVoter {
		t.Error("member 1 has voted, or does not report that it casts no vote")
	}
}

// One of four members is down, and another does not vote.
func TestFailureNamesNonVoter(t *testing.T) {
	s := newPartialSimulation(4, 3)
	s.getNode(3).startNewDirectory(false)
	s.runPastDeadline(time.Minute)
	s.requireState("G4 declaration", api.StateTimedOut, s.Now())
	require.NoError(t, s.violation)
	progress := s.getNode(1).getReport().Status.ProgressAtEnd
	if !slices.EqualFunc(progress, []bool{true, true, false, false}, func(member api.MemberProgress, isPresent bool) bool { return member.Connected == isPresent }) {
		t.Errorf("the progress is %+v, expected that only members 1 and 2 were present", progress)
	}
}
