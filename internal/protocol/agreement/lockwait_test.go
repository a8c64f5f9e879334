package agreement

import "testing"

// The proposer of round 0 sends its value only to the proposer of round 2, so only that one expects a lock.
func TestLockWaitEndsBeforeOtherMembersShortTimeout(t *testing.T) {
	proposer, voter := newTestMember(3, 13), newTestMember(13, 13)
	proposer.observeAll(StepProposal, Ballot{0, valueA}, 1)
	proposer.observeAll(StepRoundChange, Ballot{Round: 2}, 13)
	voter.observeAll(StepPrevote, Ballot{0, valueA}, 3)
	proposer.timeOutRounds(2)
	proposer.expectSigned(t)
	proposalTime, _ := proposer.WakeAt(proposer.conditions.Now)
	if lockWait, timeout := proposalTime-proposer.conditions.Now, voter.timeOutRounds(3)[2]; proposer.Round() != 2 || lockWait > timeout/2 {
		t.Errorf("the proposer waits %v for locks in round %d, expected at most half of the voter's timeout of %v", lockWait, proposer.Round(), timeout)
	}
}
