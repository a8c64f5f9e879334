package app

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/verifier"
)

const shareProofDomain = "tuvara-cometbft-example/share-proof/v1\x00"

// Credits counts an operator's provable work in adopted epochs. A real chain pays rewards for it.
type Credits struct {
	// DealingCount counts the keys that include a dealing of the operator.
	DealingCount uint64 `json:"dealing_count"`
	// ShareCount counts the keys of which it has proved to hold a share.
	ShareCount uint64 `json:"share_count"`
}

// shareProof is the signed body of kindShareProof, in big-endian order.
type shareProof struct {
	Epoch      uint64
	ShareIndex uint16
	Signature  beacon.Signature
}

// creditDealers uses the qualified list, which is equal in all success certificates of an epoch. The signatures are not:
// whoever assembles a certificate picks any quorum of them.
func (s *State) creditDealers(epoch *Epoch) {
	for _, shareIndex := range epoch.Certificate.Qualified {
		s.getMemberAccount(epoch, shareIndex).Credits.DealingCount++
	}
}

func (s *State) getMemberAccount(epoch *Epoch, shareIndex int) *Account {
	return s.findAccountByValidatorID(epoch.Announcement.Members[shareIndex-1].ID)
}

// encodeShareChallenge returns the message that a member signs with its share. It differs for each member: from
// threshold partial signatures on one message, anyone can interpolate those of all other members. The sidecar signs it
// as a beacon.UserMessage, which is never a round's message, so a proof reveals nothing about any round.
func (e *Epoch) encodeShareChallenge(shareIndex int) []byte {
	return binary.BigEndian.AppendUint16(append([]byte(shareProofDomain), e.Certificate.CeremonyID[:]...), uint16(shareIndex))
}

func newShareProofTransaction(operatorKey ed25519.PrivateKey, chainID string, epoch uint64, partial beacon.Partial) ([]byte, error) {
	body, err := binary.Append(nil, binary.BigEndian, shareProof{Epoch: epoch, ShareIndex: uint16(partial.ShareIndex), Signature: partial.Signature})
	return operatorMessage{chainID: chainID, kind: kindShareProof, body: body}.signTransaction(operatorKey), err
}

// authenticateShareProof makes every check but the pairing, which only the member's own operator can therefore cause.
// The signature needs no nonce, because the body names the epoch.
func (s *State) authenticateShareProof(payload []byte) (epoch *Epoch, partial beacon.Partial, err error) {
	account, body, err := s.authenticateOperator(kindShareProof, payload, func(*Account) uint64 { return 0 })
	if err != nil {
		return nil, partial, err
	}
	var proof shareProof
	size, err := binary.Decode(body, binary.BigEndian, &proof)
	if err != nil || size != len(body) {
		return nil, partial, fmt.Errorf("share proof has %d bytes, expected %d", len(body), binary.Size(proof))
	}
	partial = beacon.Partial{ShareIndex: int(proof.ShareIndex), Signature: proof.Signature}
	epoch = findElement(s.Epochs, func(epoch *Epoch) bool { return epoch.IsAdopted() && epoch.Announcement.Epoch == proof.Epoch })
	switch {
	case epoch == nil:
		err = fmt.Errorf("epoch %d is not adopted, or has ended", proof.Epoch)
	case partial.ShareIndex == 0 || !account.IsRegistered() || epoch.Announcement.ShareIndex(account.Validator.ID) != partial.ShareIndex:
		err = fmt.Errorf("share index is %d, expected that of operator %s in epoch %d", partial.ShareIndex, account.Operator, proof.Epoch)
	case slices.Contains(epoch.ProvenShareIndexes, partial.ShareIndex):
		err = fmt.Errorf("share index %d of epoch %d is already credited", partial.ShareIndex, proof.Epoch)
	}
	return epoch, partial, err
}

// applyShareProof credits a member once per epoch, until that epoch is pruned.
func (s *State) applyShareProof(payload []byte) error {
	epoch, partial, err := s.authenticateShareProof(payload)
	if err != nil {
		return err
	}
	key, err := verifier.NewThresholdKey(epoch.Certificate.Commitments, len(epoch.Announcement.Members))
	if err != nil {
		return err
	}
	if err := key.VerifyPartial(beacon.UserMessage(epoch.encodeShareChallenge(partial.ShareIndex)), partial); err != nil {
		return err
	}
	epoch.ProvenShareIndexes = append(slices.Clip(epoch.ProvenShareIndexes), partial.ShareIndex)
	s.getMemberAccount(epoch, partial.ShareIndex).Credits.ShareCount++
	return nil
}
