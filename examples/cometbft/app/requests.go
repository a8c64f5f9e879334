package app

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// RequestBlockCount is the number of blocks for which NewRequestScope makes a request valid.
const RequestBlockCount = 100

// RequestScope limits an operator's signed request to one use on one chain, by block LastHeight.
type RequestScope struct {
	ChainID    string
	Sequence   uint64
	LastHeight int64
}

// NewRequestScope returns the scope of the next request of account.
func (s *State) NewRequestScope(account *Account) RequestScope {
	return RequestScope{ChainID: s.ChainID, Sequence: account.Sequence, LastHeight: s.Height + RequestBlockCount}
}

func (r RequestScope) signRequest(operatorKey ed25519.PrivateKey, kind byte, content []byte) []byte {
	body := append(binary.BigEndian.AppendUint64(nil, uint64(r.LastHeight)), content...)
	return operatorMessage{chainID: r.ChainID, kind: kind, nonce: r.Sequence, body: body}.signTransaction(operatorKey)
}

// authenticateRequest checks a result of signRequest for the block at height, and returns the account and the content.
func (l *ledger) authenticateRequest(chainID string, kind byte, payload []byte, height int64) (*stakeAccount, []byte, error) {
	account, body, err := l.authenticateOperator(chainID, kind, payload, (*stakeAccount).getSequence)
	if err != nil {
		return nil, nil, err
	}
	var lastHeight int64
	size, err := binary.Decode(body, binary.BigEndian, &lastHeight)
	// The mempool of a peer that is behind the sender must admit the request too.
	maxLastHeight := height + 2*RequestBlockCount - 1
	if err != nil || lastHeight < height || lastHeight > maxLastHeight {
		return nil, nil, fmt.Errorf("the request's last valid block is %d, expected %d to %d", lastHeight, height, maxLastHeight)
	}
	return account, body[size:], nil
}

// NewRegistrationTransaction signs the decoded output of "tuvara register".
func NewRegistrationTransaction(operatorKey ed25519.PrivateKey, scope RequestScope, registration []byte) []byte {
	return scope.signRequest(operatorKey, kindRegistration, registration)
}

// NewKeyReplacementTransaction is NewRegistrationTransaction for an operator that is registered with another key.
func NewKeyReplacementTransaction(operatorKey ed25519.PrivateKey, scope RequestScope, registration []byte) []byte {
	return scope.signRequest(operatorKey, kindKeyReplacement, registration)
}

// NewStakeTransaction sets the operator's voting power, up to that of the genesis file.
func NewStakeTransaction(operatorKey ed25519.PrivateKey, scope RequestScope, votingPower int64) []byte {
	return scope.signRequest(operatorKey, kindStake, binary.BigEndian.AppendUint64(nil, uint64(votingPower)))
}

// NewLeaveTransaction ends the operator's candidacy. Keep both processes running until the account is not registered.
func NewLeaveTransaction(operatorKey ed25519.PrivateKey, scope RequestScope) []byte {
	return scope.signRequest(operatorKey, kindLeave, nil)
}

// A share proof's body is its epoch, its challenge height and its share index, in big-endian order, and the signatures.
const shareProofHeaderSize = 8 + 8 + 2

// NewShareProofTransaction signs a proof of the sidecar.Driver. It needs no nonce, because the body names the challenge.
func NewShareProofTransaction(operatorKey ed25519.PrivateKey, chainID string, proof chainstate.ShareProof) []byte {
	body := binary.BigEndian.AppendUint64(nil, proof.Epoch)
	body = binary.BigEndian.AppendUint64(body, uint64(proof.ChallengeHeight))
	body = binary.BigEndian.AppendUint16(body, uint16(proof.ShareIndex))
	for _, signature := range proof.Signatures {
		body = append(body, signature[:]...)
	}
	return operatorMessage{chainID: chainID, kind: kindShareProof, body: body}.signTransaction(operatorKey)
}

// authenticateShareProof also refuses an old proof, which anyone could repeat to use up the operator's mempool check.
func (l *ledger) authenticateShareProof(status *chainstate.Status, payload []byte) (account *stakeAccount, proof chainstate.ShareProof, err error) {
	const signatureSize = len(beacon.Signature{})
	account, body, err := l.authenticateOperator(status.ChainID, kindShareProof, payload, func(*stakeAccount) uint64 { return 0 })
	if err != nil {
		return nil, proof, err
	}
	if len(body)%signatureSize != shareProofHeaderSize {
		return nil, proof, fmt.Errorf("share proof has %d bytes, expected %d and %d for each share", len(body), shareProofHeaderSize, signatureSize)
	}
	proof.Epoch = binary.BigEndian.Uint64(body)
	proof.ChallengeHeight = int64(binary.BigEndian.Uint64(body[8:]))
	proof.ShareIndex = int(binary.BigEndian.Uint16(body[16:]))
	for signature := range slices.Chunk(body[shareProofHeaderSize:], signatureSize) {
		proof.Signatures = append(proof.Signatures, beacon.Signature(signature))
	}
	_, err = status.GetOpenChallenge(proof)
	return account, proof, err
}
