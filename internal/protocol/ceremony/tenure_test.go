package ceremony

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

func (f *fixture) setTenure(tenure standby.Tenure) {
	f.config.GetTenure = func(announcedAt time.Time) standby.Tenure {
		if !announcedAt.Equal(testStart) {
			f.t.Errorf("announcedAt is %v, expected ceremony_start", announcedAt)
		}
		return tenure
	}
	f.guard.getTenure = f.config.GetTenure
}

func TestTenureLimitsSignatures(t *testing.T) {
	for tenure, isVoter := range map[standby.Tenure]bool{
		standby.TenureActive: true, standby.TenureFirst: true, standby.TenureUnknown: false, standby.TenureLater: false,
	} {
		f := newFixture(t)
		f.setTenure(tenure)
		f.runWithAnswers(testStart.Add(time.Second), 2, 3, 4)
		for kind, expected := range map[Kind]bool{
			KindDealing: true, KindComplaint: true, KindReport: true, KindReveal: true,
			KindProposal: isVoter, KindPrevote: isVoter, KindPrecommit: isVoter, KindViewChange: isVoter, KindConfirmation: isVoter,
		} {
			if f.guard.canSign(kind) != expected {
				t.Errorf("tenure %d: canSign(%s) is %t, expected %t", tenure, kind, !expected, expected)
			}
		}
		if f.IsVoting() != isVoter || f.IsNonVoter() == isVoter {
			t.Errorf("tenure %d: IsVoting is %t and IsNonVoter is %t", tenure, f.IsVoting(), f.IsNonVoter())
		}
		f.runWithAnswers(testDeadline.Add(time.Minute), 2, 3, 4)
		f.requireAbort(isVoter, "after the deadline")
		if f.IsVoting() {
			t.Errorf("tenure %d: IsVoting is true after the deadline", tenure)
		}
	}
}

// IsVoting lets a process in standby replace an active one, so a spare must not claim it.
func TestStandbyIsVotingOnlyWithTenure(t *testing.T) {
	for tenure, expected := range map[standby.Tenure]bool{standby.TenureActive: true, standby.TenureUnknown: false, standby.TenureLater: false} {
		f := newFixture(t)
		f.setTenure(tenure)
		f.guard.setStandby(true)
		f.runWithAnswers(testStart.Add(time.Second), 2, 3, 4)
		if f.IsVoting() != expected || f.guard.canSign(KindPrevote) {
			t.Errorf("tenure %d: IsVoting is %t and canSign(prevote) is %t, expected %t and false", tenure, f.IsVoting(), f.guard.canSign(KindPrevote), expected)
		}
	}
}

func TestActiveDirectoryAdoptsForgottenVote(t *testing.T) {
	f := newFixture(t)
	forgotten := f.signAs(f.self, Message{Kind: KindPrevote, Stage: StageDealings, Subject: chain.Hash{1}})
	f.deliverMessages(forgotten)
	if f.guard.canSign(KindPrecommit) || !f.IsVoting() {
		t.Error("expected that the member catches up before it votes again")
	}
	f.runWithAnswers(testStart.Add(10*time.Second), 2, 3, 4)
	f.deliverFromQuorum(Message{Kind: KindDealing})
	if prevotes := f.transcript.bySlot[forgotten.getSlot()]; len(prevotes) != 1 || !f.guard.canSign(KindPrecommit) {
		t.Errorf("the member has %d prevotes in view 0, expected only the adopted one, and that it may precommit", len(prevotes))
	}
}

// After the restart it syncs with fewer than a quorum, and finds the report of a spare.
func TestFirstDirectoryKeepsItsVoteAcrossRestart(t *testing.T) {
	f := newFixtureOfSize(t, 7)
	f.setTenure(standby.TenureFirst)
	f.runWithAnswers(testStart.Add(time.Second), 2, 3, 4)
	if f.guard.canSign(KindPrevote) {
		t.Error("the member can vote although it forms no quorum with the synced members")
	}
	f.finishSync(5)
	f.restart(testStart.Add(2 * time.Second))
	f.deliverMessages(f.signAs(f.self, Message{Kind: KindReport}))
	if f.runWithAnswers(testStart.Add(3*time.Second), 2, 3, 4); !f.guard.canSign(KindPrevote) {
		t.Error("the member has lost its vote")
	}
}
