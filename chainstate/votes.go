package chainstate

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
)

const voteDomain = "tuvara/chainstate/timeout-vote/v1\x00"

// SignedVote is a vote that the voter's registered key authenticates, for a chain node without a key of its own. A block's
// proposer field cannot replace the signature: CometBFT accepts any validator's address there.
type SignedVote struct {
	Timeout
	Voter     chain.ValidatorID `json:"voter"`
	Signature chain.Signature   `json:"signature"`
}

// EncodeMessage returns the message of the statement that a voter signs.
func (t Timeout) EncodeMessage() []byte {
	return append(binary.BigEndian.AppendUint64([]byte(voteDomain), t.Subject), t.Kind...)
}

// IncludeVote is [Machine.VoteForTimeout] for the operator that has registered vote.Voter, which it returns.
func (m *Machine) IncludeVote(vote SignedVote) (operator string, err error) {
	status, err := m.GetStatus()
	if err != nil {
		return "", err
	}
	owner, err := findRecord[string](m.store, ownerPrefix+vote.Voter.String())
	switch {
	case err != nil:
		return "", err
	case owner == nil:
		return "", fmt.Errorf("voter %s is not registered", vote.Voter)
	case !ed25519.Verify(vote.Voter[:], chain.StatementSigningBytes(status.ChainID, vote.EncodeMessage()), vote.Signature[:]):
		return "", fmt.Errorf("the vote's signature does not match voter %s", vote.Voter)
	}
	return *owner, m.VoteForTimeout(*owner, vote.Timeout)
}
