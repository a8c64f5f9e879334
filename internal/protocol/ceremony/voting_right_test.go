package ceremony

import (
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestVotingRightLimitsSignatures(t *testing.T) {
	for name, c := range map[string]struct {
		right               standby.VotingRight
		mayVote, mayConfirm bool
	}{
		"held before the start": {standby.VotingRight{Since: testStart.Add(-time.Second)}, true, true},
		"held from the start":   {standby.VotingRight{Since: testStart}, false, true},
		"undecided":             {standby.VotingRight{State: standby.RightUndecided}, false, false},
		"missing":               {standby.VotingRight{State: standby.RightMissing}, false, false},
	} {
		f := newFixture(t)
		f.guard.getVotingRight = func() standby.VotingRight { return c.right }
		for kind, expected := range map[Kind]bool{
			KindDealing: true, KindReport: true, KindProposal: c.mayVote, KindPrevote: c.mayVote, KindPrecommit: c.mayVote, KindConfirmation: c.mayConfirm,
		} {
			if f.guard.canSign(kind) != expected {
				t.Errorf("%s: canSign(%s) is %t, expected %t", name, kind, !expected, expected)
			}
		}
		f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
		f.requireAbort(c.mayVote, name)
	}
}

func TestForgottenVoteEndsVotingAcrossRestarts(t *testing.T) {
	f := newFixture(t)
	f.deliverMessages(f.signAs(f.self, Message{Kind: KindPrevote, Stage: StageDealings, Subject: chain.Hash{1}}))
	f.restart(testStart.Add(time.Second))
	f.runWithAnswers(testStart.Add(10*time.Second), 2, 3, 4)
	if !f.guard.canSign(KindReport) || f.guard.canSign(KindPrecommit) {
		t.Error("expected that the member may report, and may not precommit")
	}
}

// On the own clock, the right is a minute older than the ceremony. On one that is two minutes ahead, it is newer.
func TestFalseClocksDoNotBackdateVotingRight(t *testing.T) {
	const ahead = 2 * time.Minute
	for _, c := range []struct {
		memberCount int
		offsets     []time.Duration
		mayVote     bool
	}{
		{4, []time.Duration{0}, true},
		{4, []time.Duration{0, ahead}, false},
		{4, []time.Duration{0, ahead, ahead}, false},
		{4, []time.Duration{0, 0, ahead}, true},
		{7, []time.Duration{0, 0, ahead, ahead}, false},
		{7, []time.Duration{0, 0, 0, ahead, ahead}, true},
	} {
		if mayVoteWithOffsets(t, c.memberCount, c.offsets) != c.mayVote {
			t.Errorf("isOnlyVoter is %t with %+v", !c.mayVote, c)
		}
	}
}

func mayVoteWithOffsets(t *testing.T, memberCount int, offsets []time.Duration) bool {
	return newGuardWithOffsets(t, memberCount, offsets).isOnlyVoter()
}

// newGuardWithOffsets returns the guard of a member whose own clock dates its right a minute before ceremony_start.
func newGuardWithOffsets(t *testing.T, memberCount int, offsets []time.Duration) *signingGuard {
	f := newFixtureOfSize(t, memberCount)
	f.guard.getVotingRight = func() standby.VotingRight { return standby.VotingRight{Since: testStart.Add(-time.Minute)} }
	f.guard.memberClocks = newMemberClocks(f.committee, Config{GetClockOffset: func(member int) (time.Duration, bool) { return offsets[member], true }})
	f.guard.memberClocks.readClocks(f.guard.clock, []int{0, 1, 2, 3, 4}[:len(offsets)])
	return f.guard
}

// A clock with the offset late dates the right at the deadline.
func TestConfirmationNeedsRightSinceBeforeDeadline(t *testing.T) {
	late := testDeadline.Sub(testStart) + time.Minute
	for _, c := range []struct {
		memberCount int
		offsets     []time.Duration
		expected    bool
	}{
		{4, []time.Duration{late - time.Second}, true},
		{4, []time.Duration{late}, false},
		{4, []time.Duration{0, late}, false},
		{4, []time.Duration{0, late, late}, false},
		{4, []time.Duration{0, 0, late}, true},
		{7, []time.Duration{0, 0, late, late}, false},
		{7, []time.Duration{0, 0, 0, late, late}, true},
	} {
		if newGuardWithOffsets(t, c.memberCount, c.offsets).hasRightSinceBeforeDeadline() != c.expected {
			t.Errorf("hasRightSinceBeforeDeadline is %t with %+v", !c.expected, c)
		}
	}
}

func TestFastClockOfOneMemberStopsNoVote(t *testing.T) {
	if !mayVoteWithOffsets(t, 4, []time.Duration{0, 0}) {
		t.Fatal("isOnlyVoter is false although all clocks agree")
	}
	var violation error
	if !mayVoteWithOffsets(t, 4, []time.Duration{0, 2 * time.Minute}) {
		violation = errors.New("isOnlyVoter is false with one correct clock, one fast clock and one stopped member")
	}
	require.KnownBug(t, "failover-23", violation)
}
