package chainstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

const shareProofDomain = "tuvara/chainstate/share-proof/v1\x00"

// Credits counts an operator's provable work in adopted epochs, by weight. The chain pays rewards for it.
type Credits struct {
	// DealingCount grows by a member's weight for each key that includes its dealing.
	DealingCount uint64 `json:"dealing_count"`
	// ShareCount grows by a member's weight for each challenge that it answers.
	ShareCount uint64 `json:"share_count"`
}

// Challenge asks the members of an epoch to prove that they still hold their shares. Its value is a recent block's, so a
// member cannot answer in advance.
type Challenge struct {
	// Height is the block that included Value.
	Height int64      `json:"height"`
	Value  chain.Hash `json:"value"`
	// ProvenShareIndexes has the first share index of each member that has answered.
	ProvenShareIndexes []int `json:"proven_share_indexes,omitempty"`
}

// ShareProof is one member's answer to the current challenge of an epoch.
type ShareProof struct {
	Epoch           uint64 `json:"epoch"`
	ChallengeHeight int64  `json:"challenge_height"`
	// ShareIndex is the member's first.
	ShareIndex int `json:"share_index"`
	// Signatures has one partial signature on [Challenge.EncodeMessage] for each of the member's shares.
	Signatures []beacon.Signature `json:"signatures"`
}

// EncodeMessage returns what the member with that first share index signs. It differs for each member: from threshold
// partial signatures on one message, anyone can interpolate those of all other members. The sidecar signs it as a
// beacon.UserMessage, which is never a round's message, so a proof reveals nothing about any round.
func (c *Challenge) EncodeMessage(shareIndex int) []byte {
	return binary.BigEndian.AppendUint16(append([]byte(shareProofDomain), c.Value[:]...), uint16(shareIndex))
}

func (e *Epoch) renewChallenge(randomness BlockRandomness, parameters Parameters) {
	if e.Challenge == nil || randomness.InclusionHeight-e.Challenge.Height >= parameters.getProofBlockCount() {
		e.Challenge = &Challenge{Height: randomness.InclusionHeight, Value: randomness.Value}
	}
}

// creditDealers uses the qualified list, which is equal in all success certificates of an epoch. The signatures are not:
// whoever assembles a certificate picks any quorum of them.
func (m *Machine) creditDealers(committee *Committee) error {
	shareIndexes := committee.ListShareIndexes()
	for position, member := range committee.Members {
		if _, isQualified := slices.BinarySearch(committee.Certificate.Qualified, shareIndexes[position]); !isQualified {
			continue
		}
		account, err := m.GetAccount(member.Operator)
		if err != nil {
			return err
		}
		account.Credits.DealingCount += uint64(member.Weight)
		if err := m.saveAccount(account); err != nil {
			return err
		}
	}
	return nil
}

// GetOpenChallenge returns the challenge that proof names, if it is current and the member has not answered it. A mempool
// can so drop repeated proofs without a pairing.
func (s *Status) GetOpenChallenge(proof ShareProof) (*Challenge, error) {
	switch epoch := s.FindEpoch(proof.Epoch); {
	case epoch == nil || epoch.Challenge == nil:
		return nil, fmt.Errorf("epoch %d has no value yet, or has ended", proof.Epoch)
	case proof.ChallengeHeight != epoch.Challenge.Height:
		return nil, fmt.Errorf("challenge height is %d, expected %d in epoch %d", proof.ChallengeHeight, epoch.Challenge.Height, proof.Epoch)
	case slices.Contains(epoch.Challenge.ProvenShareIndexes, proof.ShareIndex):
		return nil, fmt.Errorf("share index %d of epoch %d is already credited for the challenge of block %d", proof.ShareIndex, proof.Epoch, proof.ChallengeHeight)
	default:
		return epoch.Challenge, nil
	}
}

// ProveShares credits the authenticated operator once per challenge. Only a member's own operator can cause the pairings.
func (m *Machine) ProveShares(operator string, proof ShareProof) error {
	_, err := m.creditShareProof(proof, &operator)
	return err
}

// IncludeShareProof is [Machine.ProveShares] for the member that has proof.ShareIndex, whose operator it returns. Anyone may
// supply the proof. The check ends at the first invalid signature, so only a member can cause more than one pairing.
func (m *Machine) IncludeShareProof(proof ShareProof) (operator string, err error) {
	return m.creditShareProof(proof, nil)
}

// creditShareProof accepts any member if requiredOperator is nil.
func (m *Machine) creditShareProof(proof ShareProof, requiredOperator *string) (operator string, err error) {
	err = m.updateStatus(func(status *Status) error {
		challenge, err := status.GetOpenChallenge(proof)
		if err != nil {
			return err
		}
		committee, err := m.GetCommittee(proof.Epoch)
		if err != nil {
			return err
		}
		position := slices.Index(committee.ListShareIndexes()[:len(committee.Members)], proof.ShareIndex)
		if position < 0 {
			return fmt.Errorf("share index is %d, expected a member's first in epoch %d", proof.ShareIndex, proof.Epoch)
		}
		operator = committee.Members[position].Operator
		if requiredOperator != nil && operator != *requiredOperator {
			return fmt.Errorf("share index is %d, expected that of operator %s in epoch %d", proof.ShareIndex, *requiredOperator, proof.Epoch)
		}
		if err := committee.verifyShareProof(position, challenge, proof); err != nil {
			return err
		}
		account, err := m.GetAccount(operator)
		if err != nil {
			return err
		}
		challenge.ProvenShareIndexes = append(challenge.ProvenShareIndexes, proof.ShareIndex)
		account.Credits.ShareCount += uint64(len(proof.Signatures))
		return m.saveAccount(account)
	})
	return operator, err
}

func (c *Committee) verifyShareProof(position int, challenge *Challenge, proof ShareProof) error {
	if weight := c.Members[position].Weight; len(proof.Signatures) != weight {
		return fmt.Errorf("share proof has %d signatures, expected the member's weight %d", len(proof.Signatures), weight)
	}
	key, err := verifier.NewThresholdKey(c.Certificate.Commitments, c.ListShareIndexes()[len(c.Members)]-1)
	if err != nil {
		return err
	}
	message := beacon.UserMessage(challenge.EncodeMessage(proof.ShareIndex))
	for offset, signature := range proof.Signatures {
		if err := key.VerifyPartial(message, beacon.Partial{ShareIndex: proof.ShareIndex + offset, Signature: signature}); err != nil {
			return err
		}
	}
	return nil
}
