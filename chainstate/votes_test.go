package chainstate_test

import (
	"testing"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestOnlyTheRegisteredKeyVotesForItsOperator(t *testing.T) {
	c := chaintest.NewChain(t, 7, chaintest.Parameters)
	c.AdvanceToTimeout(chainstate.CeremonyTimeout)
	c.CommitBlock(func() error { return c.ReplaceKey("operator-0", chaintest.SignRegistration(t, 50, "operator-0")) })
	timeout := chainstate.Timeout{Kind: chainstate.CeremonyTimeout, Subject: 1}
	otherVoter := chaintest.SignVote(1, timeout)
	otherVoter.Voter = chaintest.DeriveKey(2).Validator().ID
	otherKind := chaintest.SignVote(1, chainstate.Timeout{Kind: chainstate.ValueTimeout, Subject: 1})
	otherKind.Timeout = timeout
	otherSubject := chaintest.SignVote(1, chainstate.Timeout{Kind: chainstate.CeremonyTimeout, Subject: 2})
	otherSubject.Timeout = timeout
	for _, vote := range []chainstate.SignedVote{otherVoter, otherKind, otherSubject} {
		_, err := c.IncludeVote(vote)
		expectError(t, err, "does not match voter")
	}
	_, err := c.IncludeVote(chaintest.SignVote(0, timeout))
	expectError(t, err, "is not registered")

	for index, keyIndex := range []int{50, 1, 2} {
		c.CommitBlock(func() error {
			operator, err := c.IncludeVote(chaintest.SignVote(keyIndex, timeout))
			if expected := chaintest.FormatOperator(index); operator != expected {
				t.Errorf("the voter is %q, expected %q", operator, expected)
			}
			return err
		})
	}
	if !c.ReadStatus().FindEpoch(1).Cancelled {
		t.Error("epoch 1 is not cancelled after the votes of 3 of 7 validators")
	}
}

func TestIncludedShareProofCreditsItsMemberOnce(t *testing.T) {
	c := newServingChain(t)
	epoch := c.ReadStatus().FindEpoch(1)
	proof := chaintest.SignShareProof(epoch, 2, 1)
	for shareIndex, expected := range map[int]string{0: "expected a member's first", 3: "share index 3", 5: "expected a member's first"} {
		forged := proof
		forged.ShareIndex = shareIndex
		_, err := c.IncludeShareProof(forged)
		expectError(t, err, expected)
	}
	operator, err := c.IncludeShareProof(proof)
	require.NoError(t, err)
	_, err = c.IncludeShareProof(proof)
	expectError(t, err, "already credited")
	if expected := c.ReadCommittee().Members[1].Operator; operator != expected || readCredits(c, expected).ShareCount != 1 {
		t.Errorf("%s has %+v, expected one share for %s", operator, readCredits(c, operator), expected)
	}
}
