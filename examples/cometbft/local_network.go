package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

const (
	localChainID = "tuvara-cometbft-example"
	tuvaraModule = "github.com/tuvara-chain/tuvara"
	localBurn    = 20 * time.Millisecond
)

// localNetwork runs each validator's chain node and its sidecar as two processes on this machine.
type localNetwork struct {
	validators                 []*validator
	manifest                   *manifest.Manifest
	sidecars                   *launcher.Launcher
	chainProcesses             *process.Group
	chainBinary, sidecarBinary string
	reservation                io.Closer
	onExit                     func(error)
}

type validator struct {
	sidecar     manifest.Node
	config      *config.Config
	chainClient chainClient
	// killProcess is nil while the chain node is stopped.
	killProcess func()
}

// createLocalNetwork builds the programs and writes the files. It starts nothing, and the caller must call close.
// onExit is called when a process exits by itself.
func createLocalNetwork(directory string, validatorCount int, flags chainFlags, onExit func(error)) (*localNetwork, error) {
	if validatorCount < chain.MinCommitteeSize {
		return nil, fmt.Errorf("--validators is %d, expected at least %d", validatorCount, chain.MinCommitteeSize)
	}
	network := &localNetwork{chainBinary: filepath.Join(directory, "cometbft"), sidecarBinary: filepath.Join(directory, "tuvara"), onExit: onExit}
	if err := network.generateFiles(directory, validatorCount, flags); err != nil {
		return nil, err
	}
	err := network.buildBinaries()
	if err != nil {
		return nil, err
	}
	network.sidecars, err = launcher.New(launcher.Config{
		Binary: network.sidecarBinary, Manifest: network.manifest, Burn: localBurn, NodeCount: validatorCount,
		DataDirectory: filepath.Join(directory, "data"), LogDirectory: filepath.Join(directory, "logs"),
		ExtraArguments: []string{"--api-token-file="}, // Each sidecar generates its own token.
		OnExit:         onExit,
	})
	if err != nil {
		return nil, err
	}
	network.chainProcesses, err = process.NewGroup()
	return network, err
}

func (n *localNetwork) generateFiles(directory string, validatorCount int, flags chainFlags) error {
	nodes, reservation, err := manifest.ReserveLoopback(2 * validatorCount)
	if err != nil {
		return err
	}
	n.reservation = reservation
	n.manifest, err = manifest.Generate(filepath.Join(directory, "testnet"), chain.Network{
		ChainID: localChainID, AllowPrivateAddresses: true, DealingWindow: flags.CeremonyTimeout / 4, ComplaintWindow: flags.CeremonyTimeout / 4,
	}, nodes[:validatorCount])
	if err != nil {
		return err
	}
	var addresses []chainAddresses
	for _, node := range nodes[validatorCount:] {
		addresses = append(addresses, chainAddresses{peer: node.PeerAddress, rpc: node.APIAddress})
	}
	configs, err := generateHomes(filepath.Join(directory, "homes"), flags, n.manifest, addresses)
	if err != nil {
		return err
	}
	for index, nodeConfig := range configs {
		client, err := newChainClient(nodeConfig.RPC.ListenAddress)
		if err != nil {
			return err
		}
		n.validators = append(n.validators, &validator{sidecar: n.manifest.Nodes[index], config: nodeConfig, chainClient: client})
	}
	return nil
}

// buildBinaries builds the sidecar in Tuvara's own module, because this one does not require its dependencies.
func (n *localNetwork) buildBinaries() error {
	moduleDirectory, err := runCommand("go", "list", "-m", "-f", "{{.Dir}}", tuvaraModule)
	if err != nil {
		return fmt.Errorf("the working directory must be examples/cometbft: %w", err)
	}
	if _, err := runCommand("go", "build", "-C", moduleDirectory, "-o", n.sidecarBinary, "./cmd/tuvara"); err != nil {
		return err
	}
	_, err = runCommand("go", "build", "-C", filepath.Join(moduleDirectory, "examples", "cometbft"), "-o", n.chainBinary, ".")
	return err
}

// startValidators starts whichever of each validator's two processes is not running.
func (n *localNetwork) startValidators(validators ...*validator) error {
	for _, validator := range validators {
		if err := n.sidecars.Start(validator.sidecar); err != nil {
			return err
		}
		if validator.killProcess != nil {
			continue
		}
		if err := n.startChainNode(validator); err != nil {
			return fmt.Errorf("start the chain node of %s: %w", validator.sidecar.Name, err)
		}
	}
	return nil
}

func (n *localNetwork) startChainNode(v *validator) (err error) {
	v.killProcess, err = n.chainProcesses.StartService(v.getLogPath(), n.onExit, n.chainBinary, "node", "--home", v.config.RootDir,
		"--sidecar", v.sidecar.APIAddress, "--sidecar-token-file", filepath.Join(n.sidecars.DataPath(v.sidecar), "api-token"))
	return err
}

// killChainNodes sends SIGKILL, and waits until the processes have exited.
func killChainNodes(validators ...*validator) {
	for _, validator := range validators {
		if validator.killProcess != nil {
			validator.killProcess()
			validator.killProcess = nil
		}
	}
}

func (n *localNetwork) close() {
	killChainNodes(n.validators...)
	n.chainProcesses.Kill()
	n.sidecars.Close()
	_ = n.reservation.Close()
}

func (v *validator) getLogPath() string { return filepath.Join(v.config.RootDir, "node.log") }

func runCommand(name string, arguments ...string) (string, error) {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return strings.TrimSpace(string(output)), nil
}
