package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/client"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

const (
	chainID            = "dice-devnet"
	rootModule         = "github.com/tuvara-chain/tuvara"
	burn               = 20 * time.Millisecond
	pollInterval       = 100 * time.Millisecond
	transactionTimeout = time.Minute
)

// network runs each validator's chain node and its sidecar as two processes. Call create, and close also if that fails.
type network struct {
	directory string
	// onExit is called when a process exits by itself.
	onExit func(error)

	chainBinary, sidecarBinary string
	reservation                io.Closer
	manifest                   *manifest.Manifest
	validators                 []*validator
	sidecars                   *launcher.Launcher
	chainProcesses             *process.Group
}

type validator struct {
	network *network
	// node has only the chain node's addresses.
	sidecar, node manifest.Node
	home          string
	config        *cmtconfig.Config
	// account and address are the operator's two forms.
	account, address string
	client           client.Context
	queries          tuvara.QueryClient
	// killNode is nil while the chain node is stopped.
	killNode func()
}

// create builds the programs and writes the files. The genesis file registers the first registeredCount validators.
func (n *network) create(validatorCount, registeredCount int, blockInterval time.Duration) error {
	if err := n.buildBinaries(); err != nil {
		return err
	}
	nodes, reservation, err := manifest.ReserveLoopback(2 * validatorCount)
	if err != nil {
		return err
	}
	n.reservation = reservation
	window := newParams().CeremonyTimeout / 4
	n.manifest, err = manifest.Generate(filepath.Join(n.directory, "sidecars"),
		chain.Network{ChainID: chainID, AllowPrivateAddresses: true, DealingWindow: window, ComplaintWindow: window}, nodes[:validatorCount])
	if err != nil {
		return err
	}
	n.sidecars, err = launcher.New(launcher.Config{
		Binary: n.sidecarBinary, Manifest: n.manifest, Burn: burn, NodeCount: validatorCount, OnExit: n.onExit,
		DataDirectory: filepath.Join(n.directory, "data"), LogDirectory: filepath.Join(n.directory, "logs"),
	})
	if err != nil {
		return err
	}
	for index, sidecar := range n.manifest.Nodes {
		n.validators = append(n.validators, &validator{network: n, sidecar: sidecar, node: nodes[validatorCount+index], home: filepath.Join(n.directory, sidecar.Name)})
	}
	if err := n.writeHomes(registeredCount, blockInterval); err != nil {
		return err
	}
	n.chainProcesses, err = process.NewGroup()
	return err
}

// buildBinaries builds the sidecar in its own module, because this one does not require its dependencies.
func (n *network) buildBinaries() error {
	n.chainBinary = filepath.Join(n.directory, "diced")
	n.sidecarBinary = filepath.Join(n.directory, "tuvara")
	root, err := runProgram("go", "list", "-m", "-f", "{{.Dir}}", rootModule)
	if err != nil {
		return fmt.Errorf("the working directory must be in the checkout's directory cosmos: %w", err)
	}
	_, sidecarErr := runProgram("go", "build", "-C", root, "-o", n.sidecarBinary, "./cmd/tuvara")
	_, chainErr := runProgram("go", "build", "-o", n.chainBinary, rootModule+"/cosmos/example/cmd/diced")
	return errors.Join(sidecarErr, chainErr)
}

// startValidators starts whichever of each validator's two processes is not running.
func (n *network) startValidators(validators ...*validator) (err error) {
	for _, v := range validators {
		if err = n.sidecars.Start(v.sidecar); err == nil && v.killNode == nil {
			v.killNode, err = n.chainProcesses.StartService(v.getLogPath(), n.onExit, n.chainBinary, "start", "--home", v.home)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *network) close() {
	for _, v := range n.validators {
		v.stopNode()
	}
	if n.chainProcesses != nil {
		n.chainProcesses.Kill()
	}
	if n.sidecars != nil {
		n.sidecars.Close()
	}
	if n.reservation != nil {
		_ = n.reservation.Close()
	}
}

// stopNode sends SIGKILL.
func (v *validator) stopNode() {
	if v.killNode != nil {
		v.killNode()
		v.killNode = nil
	}
}

func (v *validator) getLogPath() string { return filepath.Join(v.home, "node.log") }

func (v *validator) runClient(arguments ...string) (string, error) {
	return runProgram(v.network.chainBinary, append(arguments, "--home", v.home)...)
}

// signRegistration returns the output of "tuvara register".
func (v *validator) signRegistration() (string, error) {
	return runProgram(v.network.sidecarBinary, "register", "--key", v.network.manifest.KeyPath(v.sidecar), "--chain-id", chainID, "--operator", v.address)
}

// sendTransaction runs "diced tx" as the operator, and returns the block in which the transaction has succeeded.
func (v *validator) sendTransaction(ctx context.Context, arguments ...string) (height int64, err error) {
	output, err := v.runClient(append(append([]string{"tx"}, arguments...), "--from", keyName, "--gas", "1000000", "--yes")...)
	if err != nil {
		return 0, err
	}
	var response struct {
		Code   int
		TxHash string
	}
	if err := json.Unmarshal([]byte(output), &response); err != nil || response.Code != 0 {
		return 0, fmt.Errorf("transaction %q is refused: %s", arguments, output)
	}
	hash, err := hex.DecodeString(response.TxHash)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		switch result, err := v.client.Client.Tx(ctx, hash, false); {
		case err != nil: // No block has it yet.
		case result.TxResult.IsErr():
			return 0, fmt.Errorf("transaction %q failed: %s", arguments, result.TxResult.Log)
		default:
			return result.Height, nil
		}
	}
	return 0, fmt.Errorf("transaction %q is in no block: %w", arguments, ctx.Err())
}

func runProgram(name string, arguments ...string) (string, error) {
	command, errorOutput := exec.Command(name, arguments...), &bytes.Buffer{}
	command.Stderr = errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, errorOutput)
	}
	return strings.TrimSpace(string(output)), nil
}

func writeTextFile(path, format string, arguments ...any) error {
	return os.WriteFile(path, fmt.Appendf(nil, format, arguments...), 0o600)
}
