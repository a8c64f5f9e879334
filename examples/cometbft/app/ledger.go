package app

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// ledger is the replicated state. Its JSON encoding is what a node stores, hashes and serves for state sync. Later blocks
// do not modify a copy of it.
type ledger struct {
	Stakes stakeTable `json:"stakes"`
	// Records belong to the chainstate.Machine.
	Records chainstate.MemoryStore `json:"records"`
}

func (l *ledger) newMachine() *chainstate.Machine { return chainstate.New(l.Records, l.Stakes) }

// blockResult lists the effects of one block.
type blockResult struct {
	transactions []transactionResult
	// changedAccounts have another power in consensus.
	changedAccounts []stakeAccount
}

type transactionResult struct {
	// randomness is set by an accepted round.
	randomness *chainstate.BlockRandomness
	err        error
}

// listRandomness returns the values that the block has settled, for consecutive heights.
func (r blockResult) listRandomness() (settled []chainstate.BlockRandomness) {
	for _, transaction := range r.transactions {
		if transaction.randomness != nil {
			settled = append(settled, *transaction.randomness)
		}
	}
	return settled
}

// applyBlock returns the state after the next block.
func (l *ledger) applyBlock(height int64, blockTime time.Time, transactions [][]byte) (*ledger, blockResult, error) {
	var result blockResult
	next, err := l.beginBlock(height, blockTime)
	if err != nil {
		return nil, result, err
	}
	for _, transaction := range transactions {
		randomness, err := next.applyTransaction(transaction)
		if errors.Is(err, chainstate.ErrStorage) {
			return nil, result, err
		}
		result.transactions = append(result.transactions, transactionResult{randomness, err})
	}
	departedOperators, err := next.newMachine().EndBlock()
	if err != nil {
		return nil, result, err
	}
	for _, operator := range departedOperators {
		next.Stakes.findAccountByName(operator).Bonding = unbonded
	}
	for index, account := range next.Stakes {
		if account.getConsensusPower() != l.Stakes[index].getConsensusPower() {
			result.changedAccounts = append(result.changedAccounts, account)
		}
	}
	return next, result, nil
}

// beginBlock returns a copy of l that the next block's transactions may modify.
func (l *ledger) beginBlock(height int64, blockTime time.Time) (*ledger, error) {
	next := &ledger{Stakes: slices.Clone(l.Stakes), Records: maps.Clone(l.Records)}
	return next, next.newMachine().BeginBlock(height, blockTime)
}

// applyTransaction changes nothing if it returns an error, except the sequence of an authenticated request's account.
func (l *ledger) applyTransaction(transaction []byte) (*chainstate.BlockRandomness, error) {
	machine := l.newMachine()
	status, err := machine.GetStatus()
	if err != nil {
		return nil, err
	}
	switch kind, payload := splitTransaction(transaction); kind {
	case kindRound:
		return includeRound(machine, payload)
	case kindCertificate:
		return nil, machine.IncludeCertificate(payload)
	case kindCeremonyTimeout:
		return nil, l.applyVote(status, chainstate.CeremonyTimeout, payload)
	case kindValueTimeout:
		return nil, l.applyVote(status, chainstate.ValueTimeout, payload)
	case kindShareProof:
		account, proof, err := l.authenticateShareProof(status, payload)
		if err != nil {
			return nil, err
		}
		return nil, machine.ProveShares(account.Operator.String(), proof)
	case kindRegistration, kindKeyReplacement, kindLeave, kindStake:
		account, content, err := l.authenticateRequest(status.ChainID, kind, payload, status.Height)
		if err != nil {
			return nil, err
		}
		account.Sequence++
		return nil, l.applyRequest(status, account, kind, content)
	default:
		return nil, fmt.Errorf("transaction kind %d is unknown", kind)
	}
}

func includeRound(machine *chainstate.Machine, payload []byte) (*chainstate.BlockRandomness, error) {
	if expected := len(beacon.Signature{}); len(payload) != expected {
		return nil, fmt.Errorf("round payload has %d bytes, expected %d", len(payload), expected)
	}
	randomness, err := machine.IncludeRound(beacon.Signature(payload))
	if err != nil {
		return nil, err
	}
	return &randomness, nil
}

// applyVote requires a signature because CometBFT does not authenticate the header's proposer_address.
func (l *ledger) applyVote(status *chainstate.Status, kind chainstate.TimeoutKind, payload []byte) error {
	timeout, err := status.GetTimeout(kind)
	if err != nil {
		return err
	}
	voter, _, err := l.authenticateOperator(status.ChainID, voteKinds[kind], payload, func(*stakeAccount) uint64 { return timeout.Subject })
	if err != nil {
		return err
	}
	return l.newMachine().VoteForTimeout(voter.Operator.String(), timeout)
}
