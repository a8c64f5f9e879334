package app

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/sidecar"
)

// A transaction is one of these bytes, then its payload. A proposer adds certificates, votes and rounds itself, and the
// other kinds come through the mempool.
const (
	kindRegistration byte = iota + 1
	kindLeave
	kindShareProof
	kindCertificate
	kindCeremonyTimeout
	kindRound
	kindValueTimeout
	kindKeyReplacement
	kindStake
)

var voteKinds = map[chainstate.TimeoutKind]byte{chainstate.CeremonyTimeout: kindCeremonyTimeout, chainstate.ValueTimeout: kindValueTimeout}

const operatorDomain = "tuvara-cometbft-example/operator/v1\x00"

// Operator is a validator's Ed25519 consensus key, which is also its account on this chain.
type Operator [ed25519.PublicKeySize]byte

// GetOperator returns the public key of operatorKey.
func GetOperator(operatorKey ed25519.PrivateKey) Operator {
	return Operator(operatorKey[ed25519.SeedSize:])
}

// String returns the argument for "tuvara register --operator".
func (o Operator) String() string { return chain.Hash(o).String() }

// MarshalText encodes the key in hexadecimal.
func (o Operator) MarshalText() ([]byte, error) { return chain.Hash(o).MarshalText() }

// UnmarshalText decodes hexadecimal.
func (o *Operator) UnmarshalText(text []byte) error { return (*chain.Hash)(o).UnmarshalText(text) }

func splitTransaction(transaction []byte) (kind byte, payload []byte) {
	if len(transaction) == 0 {
		return 0, nil
	}
	return transaction[0], transaction[1:]
}

// operatorMessage is what an operator signs. The verifier takes all but body from its own state, so the signature is
// invalid on another chain, for another kind, and once nonce has changed.
type operatorMessage struct {
	chainID string
	kind    byte
	nonce   uint64
	body    []byte
}

func (m operatorMessage) encodeSigningBytes() []byte {
	chainHash := sha256.Sum256([]byte(m.chainID))
	return slices.Concat([]byte(operatorDomain), chainHash[:], binary.BigEndian.AppendUint64([]byte{m.kind}, m.nonce), m.body)
}

// signTransaction returns a transaction whose payload is the operator, its signature and the body.
func (m operatorMessage) signTransaction(operatorKey ed25519.PrivateKey) []byte {
	operator := GetOperator(operatorKey)
	return slices.Concat([]byte{m.kind}, operator[:], ed25519.Sign(operatorKey, m.encodeSigningBytes()), m.body)
}

// encodeProposal keeps the order of proposal.
func encodeProposal(operatorKey ed25519.PrivateKey, chainID string, proposal sidecar.Proposal) (transactions [][]byte) {
	for _, signature := range proposal.Rounds {
		transactions = append(transactions, append([]byte{kindRound}, signature[:]...))
	}
	if proposal.Certificate != nil {
		transactions = append(transactions, append([]byte{kindCertificate}, proposal.Certificate...))
	}
	for _, timeout := range proposal.Timeouts {
		vote := operatorMessage{chainID: chainID, kind: voteKinds[timeout.Kind], nonce: timeout.Subject}
		transactions = append(transactions, vote.signTransaction(operatorKey))
	}
	return transactions
}

// authenticateOperator checks the payload of a result of signTransaction, and returns the signer's account and the body.
func (l *ledger) authenticateOperator(chainID string, kind byte, payload []byte, getNonce func(*stakeAccount) uint64) (*stakeAccount, []byte, error) {
	const headerSize = len(Operator{}) + ed25519.SignatureSize
	if len(payload) < headerSize {
		return nil, nil, fmt.Errorf("signed payload has %d bytes, expected at least %d", len(payload), headerSize)
	}
	operator := Operator(payload)
	account := l.Stakes.findAccount(operator)
	if account == nil {
		return nil, nil, fmt.Errorf("operator %s has no account", operator)
	}
	message := operatorMessage{chainID: chainID, kind: kind, nonce: getNonce(account), body: payload[headerSize:]}
	if !ed25519.Verify(operator[:], message.encodeSigningBytes(), payload[len(operator):headerSize]) {
		return nil, nil, fmt.Errorf("signature of operator %s does not verify for chain %q and nonce %d", operator, chainID, message.nonce)
	}
	return account, message.body, nil
}
