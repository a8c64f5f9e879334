// Package app is a CometBFT v0.38 application that gives every block a random value from Tuvara's beacon.
//
// Invariants: State depends only on the genesis file and the blocks, so a validator can replay the chain without a
// sidecar. Only a proposer reads from its sidecar, and every validator verifies what it read. No block waits for the
// beacon. The state is in memory, so CometBFT replays its stored blocks after a restart.
package app

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	codeRejected = 1
	// maxTransactionCount bounds the signature checks of one block.
	maxTransactionCount = 64
)

// Application connects State to CometBFT and to this validator's sidecar. It relies on CometBFT's local client to
// serialize its methods.
type Application struct {
	abci.BaseApplication

	sidecar    *api.Client
	reconciler *api.Reconciler
	onCommit   func(State)
	state      State
}

// New returns an application at height 0. The caller runs reconciler. onCommit gets the state after each block.
func New(sidecar *api.Client, reconciler *api.Reconciler, onCommit func(State)) *Application {
	return &Application{sidecar: sidecar, reconciler: reconciler, onCommit: onCommit}
}

// Info tells CometBFT from which height to replay.
func (a *Application) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	appHash, err := a.computeAppHash()
	return &abci.ResponseInfo{LastBlockHeight: a.state.Height, LastBlockAppHash: appHash}, err
}

// InitChain registers the validators of the genesis file.
func (a *Application) InitChain(_ context.Context, request *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	var genesis Genesis
	if err := json.Unmarshal(request.AppStateBytes, &genesis); err != nil {
		return nil, fmt.Errorf("app_state: %w", err)
	}
	if err := genesis.validate(); err != nil {
		return nil, fmt.Errorf("app_state: %w", err)
	}
	a.state = State{ChainID: request.ChainId, Parameters: genesis.Parameters}
	for index, transaction := range genesis.Registrations {
		if err := a.state.applyTransaction(transaction); err != nil {
			return nil, fmt.Errorf("app_state.Registrations[%d]: %w", index, err)
		}
	}
	appHash, err := a.computeAppHash()
	return &abci.ResponseInitChain{AppHash: appHash, Validators: grantVotingPower(a.state.Operators)}, err
}

// CheckTx admits only registrations to the mempool. Proposers take certificates and rounds from their sidecars.
func (a *Application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	response := &abci.ResponseCheckTx{}
	if kind, payload := splitTransaction(request.Tx); kind != kindRegistration {
		response.Code, response.Log = codeRejected, fmt.Sprintf("transaction kind is %d, expected %d", kind, kindRegistration)
	} else if _, _, err := a.state.checkRegistration(payload); err != nil {
		response.Code, response.Log = codeRejected, err.Error()
	}
	return response, nil
}

// ProcessProposal checks only the transaction count: FinalizeBlock ignores an invalid transaction, and an omitted one
// comes with a later proposer.
func (a *Application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if len(request.Txs) > maxTransactionCount {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock applies a decided block.
func (a *Application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (response *abci.ResponseFinalizeBlock, err error) {
	response = &abci.ResponseFinalizeBlock{}
	operatorCount := len(a.state.Operators)
	a.state.beginBlock(request.Height, request.Time)
	for _, transaction := range request.Txs {
		result := &abci.ExecTxResult{}
		if err := a.state.applyTransaction(transaction); err != nil {
			result.Code, result.Log = codeRejected, err.Error() // CometBFT hashes Code, but not Log.
		}
		response.TxResults = append(response.TxResults, result)
	}
	a.state.endBlock()
	response.ValidatorUpdates = grantVotingPower(a.state.Operators[operatorCount:])
	response.AppHash, err = a.computeAppHash()
	return response, err
}

// Commit passes the finalized state to the sidecar, without waiting for it.
func (a *Application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.reconciler.SetState(a.state.ChainState)
	a.onCommit(a.state)
	return &abci.ResponseCommit{}, nil
}

// Query returns the BlockRandomness, as JSON, of the decimal height in request.Data.
func (a *Application) Query(_ context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	height, _ := strconv.Atoi(string(request.Data)) // An error gives a height that is out of range.
	if knownCount := len(a.state.Randomness); height < 1 || height > knownCount {
		return &abci.ResponseQuery{Code: codeRejected, Log: fmt.Sprintf("height is %.32q, but only the first %d blocks have randomness", request.Data, knownCount)}, nil
	}
	value, err := json.Marshal(a.state.Randomness[height-1])
	return &abci.ResponseQuery{Value: value, Height: a.state.Height}, err
}

func (a *Application) computeAppHash() ([]byte, error) {
	data, err := json.Marshal(a.state)
	appHash := sha256.Sum256(data)
	return appHash[:], err
}

func grantVotingPower(operators []Operator) (updates []abci.ValidatorUpdate) {
	for _, operator := range operators {
		updates = append(updates, abci.Ed25519ValidatorUpdate(operator[:], 1))
	}
	return updates
}
