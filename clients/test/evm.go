// Package clienttest tests the Solidity light client on go-ethereum's EVM, and all three light clients against a devnet.
// It is a module of its own, so that Tuvara does not depend on go-ethereum. The tests need Node.js and Chromium.
package clienttest

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"
)

const gasLimit = 5_000_000

// Fork is a set of the EVM's rules.
type Fork int

// Cancun lacks the precompiles of EIP-2537. Osaka raises the price of modular exponentiation.
const (
	Cancun Fork = iota
	Prague
	Osaka
)

// Artifact is a compiled contract.
type Artifact struct {
	ABI      abi.ABI
	Bytecode hexutil.Bytes
}

// ReadArtifact reads a file that clients/solidity/compile.js wrote.
func ReadArtifact(path string) (artifact Artifact, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &artifact)
	}
	return artifact, err
}

// EVM is a chain's state in memory. Each call is a transaction of its own, so its storage accesses are cold.
type EVM struct{ config *runtime.Config }

// NewEVM returns an empty state.
func NewEVM(fork Fork) (*EVM, error) {
	rules := *params.MergedTestChainConfig
	if fork < Osaka {
		rules.OsakaTime = nil
	}
	if fork < Prague {
		rules.PragueTime = nil
	}
	database, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	return &EVM{&runtime.Config{ChainConfig: &rules, State: database, GasLimit: gasLimit, BlockNumber: big.NewInt(1), Random: &common.Hash{}}}, err
}

// Contract is a deployed contract.
type Contract struct {
	Address common.Address
	ABI     abi.ABI
	// UsedGas is the execution gas of the last call, without the transaction's 21,000 and its call data.
	UsedGas uint64
	evm     *EVM
}

// RevertError is the name of a contract's custom error.
type RevertError string

func (e RevertError) Error() string { return "reverted with " + string(e) }

// Deploy runs the constructor with its encoded arguments.
func (e *EVM) Deploy(artifact Artifact, arguments []byte) (*Contract, error) {
	output, address, remainingGas, err := runtime.Create(slices.Concat(artifact.Bytecode, arguments), e.config)
	contract := &Contract{Address: address, ABI: artifact.ABI, evm: e}
	return contract, contract.finishTransaction(output, remainingGas, err)
}

// Send executes call data.
func (c *Contract) Send(data []byte) ([]byte, error) {
	output, remainingGas, err := runtime.Call(c.Address, data, c.evm.config)
	return output, c.finishTransaction(output, remainingGas, err)
}

// Call encodes a call with go-ethereum's ABI encoder, executes it, and decodes its results.
func (c *Contract) Call(function string, arguments ...any) ([]any, error) {
	data, err := c.ABI.Pack(function, arguments...)
	if err != nil {
		return nil, err
	}
	output, err := c.Send(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", function, err)
	}
	return c.ABI.Unpack(function, output)
}

func (c *Contract) finishTransaction(output []byte, remainingGas uint64, err error) error {
	c.UsedGas = gasLimit - remainingGas
	c.evm.config.State.Finalise(c.evm.config.ChainConfig.Rules(c.evm.config.BlockNumber, true, c.evm.config.Time))
	if errors.Is(err, vm.ErrExecutionReverted) && len(output) >= 4 {
		if declared, err := c.ABI.ErrorByID([4]byte(output)); err == nil {
			return RevertError(declared.Name)
		}
	}
	return err
}
