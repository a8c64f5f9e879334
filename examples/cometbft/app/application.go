// Package app is a CometBFT v0.38 application that gives every block a random value from Tuvara's beacon. The rules are
// those of package chainstate. This package adds what any chain has: accounts, signed transactions, stakes and storage.
//
// Invariants: the state depends only on the genesis file and the blocks, so a node can replay the chain without a
// sidecar. No ABCI call waits for the sidecar.
package app

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/sidecar"
)

const (
	// StateQueryPath is the query for the whole State as JSON.
	StateQueryPath = "/state"

	codeRejected = 1
	// maxTransactionCount bounds the signature checks of one block, and leaves about half of it to the mempool.
	maxTransactionCount = 2 * sidecar.MaxProposalRoundCount
)

// Config has the parts of one chain node.
type Config struct {
	DB database.DB
	// Driver gets the final state. The caller runs it.
	Driver *sidecar.Driver
	// OperatorKey signs this validator's timeout votes.
	OperatorKey ed25519.PrivateKey
	// Version is the genesis file's consensus_params.version.app, which a state sync compares with that of Info.
	Version uint64
}

// Application connects the state to CometBFT, to the database and to this validator's sidecar. It relies on CometBFT's
// local client to serialize its methods.
type Application struct {
	abci.BaseApplication

	config Config
	// current is the state after InitChain or the last FinalizeBlock, and settled has that block's values.
	current encodedState
	settled []chainstate.BlockRandomness
	// committed is the state in the database. It is zero before the first block.
	committed encodedState
	// stateReply is committed as a State in JSON, or nil before its first query.
	stateReply      []byte
	snapshotAppHash []byte
	// checkedSenders has the senders of the mempool's checks since the last commit.
	checkedSenders map[sender]bool
}

// New returns an application with the state in config.DB.
func New(config Config) (*Application, error) {
	stored, err := loadState(config.DB)
	if err != nil {
		return nil, err
	}
	application := &Application{config: config, committed: stored, checkedSenders: map[sender]bool{}}
	if stored.ledger == nil {
		return application, nil
	}
	// Releases are only in the sidecar's memory, and a halted chain has no next block that would repeat them.
	return application, application.setFinalState(stored, nil)
}

// Info tells CometBFT from which height to replay.
func (a *Application) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	response := &abci.ResponseInfo{AppVersion: a.config.Version}
	if a.committed.ledger != nil {
		response.LastBlockHeight = a.committed.Height
		response.LastBlockAppHash = computeAppHash(a.committed.data)
	}
	return response, nil
}

// InitChain registers the validators of the genesis file.
func (a *Application) InitChain(_ context.Context, request *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	var genesis Genesis
	if err := json.Unmarshal(request.AppStateBytes, &genesis); err != nil {
		return nil, fmt.Errorf("app_state: %w", err)
	}
	state, err := newGenesisLedger(request.ChainId, request.InitialHeight, genesis)
	if err != nil {
		return nil, fmt.Errorf("app_state: %w", err)
	}
	parameters, err := fitBlockSize(request.ConsensusParams, genesis)
	if err != nil {
		return nil, err
	}
	a.current, err = encodeState(state)
	response := &abci.ResponseInitChain{AppHash: computeAppHash(a.current.data), ConsensusParams: parameters}
	for _, account := range state.Stakes {
		if account.Bonding == bonded {
			response.Validators = append(response.Validators, newValidatorUpdate(account))
		}
	}
	return response, err
}

// sender identifies the transactions of one operator and kind.
type sender struct {
	operator Operator
	kind     byte
}

// CheckTx admits a request or a share proof that would be valid in the next block. It delays consensus, so
// it goes beyond one signature check only once per block and sender. CometBFT checks the mempool again after each block,
// which therefore holds at most one transaction per sender.
func (a *Application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	response := &abci.ResponseCheckTx{}
	response.Code, response.Log = encodeError(a.checkTransaction(request.Tx))
	return response, nil
}

func (a *Application) checkTransaction(transaction []byte) error {
	if a.current.ledger == nil {
		return errors.New("the node waits for state sync")
	}
	var err error
	kind, payload := splitTransaction(transaction)
	switch kind {
	case kindRegistration, kindKeyReplacement, kindLeave, kindStake:
		_, _, err = a.current.authenticateRequest(a.current.ChainID, kind, payload, a.current.Height+1)
	case kindShareProof:
		_, _, err = a.current.authenticateShareProof(a.current.Status, payload)
	default:
		err = fmt.Errorf("transaction kind is %d, expected a request or a share proof in the mempool", kind)
	}
	if err != nil {
		return err
	}
	key := sender{Operator(payload), kind}
	if a.checkedSenders[key] {
		return fmt.Errorf("operator %s has sent another transaction of kind %d since block %d, expected one per block", key.operator, kind, a.current.Height)
	}
	a.checkedSenders[key] = true
	next, err := a.current.beginBlock(a.current.Height+1, a.current.Time)
	if err == nil {
		_, err = next.applyTransaction(transaction)
	}
	return err
}

// PrepareProposal puts what the sidecar has already delivered before the mempool's transactions. A round that has not
// arrived is left to the next proposer.
func (a *Application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	transactions := append(encodeProposal(a.config.OperatorKey, a.current.ChainID, a.config.Driver.GetProposal()), request.Txs...)
	return &abci.ResponsePrepareProposal{Txs: truncateTransactions(transactions, request.MaxTxBytes)}, nil
}

// ProcessProposal checks only the transaction count: FinalizeBlock ignores an invalid transaction, and an omitted one
// comes with a later proposer.
func (a *Application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if len(request.Txs) > maxTransactionCount {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock releases a decided block's round, and applies the block. An application that executes blocks optimistically must
// not release before this call.
func (a *Application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.config.Driver.ReleaseBlock(request.Height)
	state, result, err := a.current.applyBlock(request.Height, request.Time, request.Txs)
	if err != nil {
		return nil, err
	}
	encoded, err := encodeState(state)
	if err != nil {
		return nil, err
	}
	if err := a.setFinalState(encoded, result.listRandomness()); err != nil {
		return nil, err
	}

	response := &abci.ResponseFinalizeBlock{AppHash: computeAppHash(encoded.data)}
	for _, transaction := range result.transactions {
		executed := &abci.ExecTxResult{}
		executed.Code, executed.Log = encodeError(transaction.err) // CometBFT hashes Code and Data, but not Log.
		if transaction.randomness != nil {
			executed.Data = transaction.randomness.Value[:]
		}
		response.TxResults = append(response.TxResults, executed)
	}
	for _, account := range result.changedAccounts {
		response.ValidatorUpdates = append(response.ValidatorUpdates, newValidatorUpdate(account))
	}
	return response, nil
}

// Commit stores the state.
func (a *Application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, a.commitState()
}

// Query returns JSON: the State for StateQueryPath, and without a path the chainstate.BlockRandomness of the decimal height in
// request.Data.
func (a *Application) Query(_ context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if a.committed.ledger == nil {
		return &abci.ResponseQuery{Code: codeRejected, Log: "the node has no block yet"}, nil
	}
	value, err := a.readQueryValue(request)
	response := &abci.ResponseQuery{Value: value, Height: a.committed.Height}
	response.Code, response.Log = encodeError(err)
	return response, nil
}

func (a *Application) readQueryValue(request *abci.RequestQuery) ([]byte, error) {
	if request.Path == StateQueryPath {
		return a.encodeStateReply()
	}
	height, err := strconv.ParseInt(string(request.Data), 10, 64)
	if err != nil || request.Path != "" {
		return nil, fmt.Errorf("path is %.32q and data is %.32q, expected path %q or only a decimal height", request.Path, request.Data, StateQueryPath)
	}
	if height > a.committed.SettledHeight {
		return nil, fmt.Errorf("block %d has no value yet: the last one that has is %d", height, a.committed.SettledHeight)
	}
	value, err := a.config.DB.Get(encodeKey(randomnessPrefix, height))
	if err == nil && value == nil {
		return nil, fmt.Errorf("the value of block %d precedes the genesis file or this node's state sync", height)
	}
	return value, err
}

// encodeStateReply reads every account, which delays consensus, so it does that once per block.
func (a *Application) encodeStateReply() ([]byte, error) {
	if a.stateReply != nil {
		return a.stateReply, nil
	}
	state, err := a.committed.buildState()
	if err == nil {
		a.stateReply, err = json.Marshal(state)
	}
	return a.stateReply, err
}

func (a *Application) setFinalState(state encodedState, settled []chainstate.BlockRandomness) error {
	a.current = state
	a.settled = settled
	return a.config.Driver.Update(state.newMachine())
}

func (a *Application) commitState() error {
	if err := saveState(a.config.DB, a.current, a.settled); err != nil {
		return fmt.Errorf("store the state of block %d: %w", a.current.Height, err)
	}
	a.committed = a.current
	a.stateReply = nil
	clear(a.checkedSenders)
	return nil
}

func computeAppHash(stateData []byte) []byte {
	appHash := sha256.Sum256(stateData)
	return appHash[:]
}

func encodeError(err error) (code uint32, log string) {
	if err != nil {
		return codeRejected, err.Error()
	}
	return abci.CodeTypeOK, ""
}

func newValidatorUpdate(account stakeAccount) abci.ValidatorUpdate {
	return abci.Ed25519ValidatorUpdate(account.Operator[:], account.getConsensusPower())
}
