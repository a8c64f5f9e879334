package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	chainID               = "tuvara-cometbft-example"
	tuvaraModule          = "github.com/tuvara-chain/tuvara"
	genesisValidatorCount = 7
	burn                  = 20 * time.Millisecond
)

// parameters give an epoch of about 12 s.
var parameters = app.Parameters{
	CommitteeSize: 5, BeaconPeriod: time.Second, ClockMargin: 100 * time.Millisecond,
	RotationDelay: time.Second, LeadTime: 2 * time.Second, CeremonyTimeout: 4 * time.Second, InclusionTimeout: 2 * time.Second,
}

// localNetwork runs each validator's CometBFT node in this process, and its sidecar as a "tuvara run" process.
type localNetwork struct {
	validators  []*validator
	sidecars    *launcher.Launcher
	genesis     types.GenesisDoc
	reservation io.Closer
	// onCommit is called concurrently, and blocks that validator's consensus.
	onCommit func(*validator, app.State)
}

// createNetwork writes the files of the genesis validators, and of lateValidatorCount more that may register later.
// It starts nothing. The caller must call close.
func createNetwork(directory string, lateValidatorCount int, onCommit func(*validator, app.State)) (*localNetwork, error) {
	binary := filepath.Join(directory, "tuvara")
	if err := buildSidecar(binary); err != nil {
		return nil, err
	}
	validatorCount := genesisValidatorCount + lateValidatorCount
	addresses, reservation, err := manifest.ReserveLoopback(2 * validatorCount)
	if err != nil {
		return nil, err
	}
	files, err := generateSidecarFiles(filepath.Join(directory, "keys"), addresses[:validatorCount])
	if err != nil {
		return nil, err
	}
	network := &localNetwork{reservation: reservation, onCommit: onCommit}
	network.sidecars, err = launcher.New(launcher.Config{
		Binary: binary, Manifest: files, Burn: burn, NodeCount: validatorCount,
		DataDirectory: filepath.Join(directory, "data"), LogDirectory: filepath.Join(directory, "logs"),
		ExtraArguments: []string{"--api-token-file="}, // Each sidecar generates its own token.
		OnExit:         func(err error) { log.Fatal(err) },
	})
	if err != nil {
		return nil, err
	}
	genesis := app.Genesis{Parameters: parameters}
	for index, sidecar := range files.Nodes {
		validator := createValidator(filepath.Join(directory, "cometbft", sidecar.Name), sidecar, addresses[validatorCount+index])
		if validator.registration, err = signRegistration(binary, files.KeyPath(sidecar), validator); err != nil {
			return nil, err
		}
		network.validators = append(network.validators, validator)
		genesis.AllowedOperators = append(genesis.AllowedOperators, validator.getOperator())
		if index < genesisValidatorCount {
			genesis.Registrations = append(genesis.Registrations, validator.registration)
		}
	}
	network.genesis = types.GenesisDoc{ChainID: chainID}
	if network.genesis.AppState, err = json.Marshal(genesis); err != nil {
		return nil, err
	}
	return network, network.genesis.ValidateAndComplete()
}

// startValidators starts whichever of each validator's sidecar and CometBFT node is not running.
func (n *localNetwork) startValidators(validators ...*validator) error {
	for _, validator := range validators {
		if err := n.sidecars.Start(validator.sidecar); err != nil {
			return err
		}
		if validator.node == nil {
			if err := validator.startChainNode(n); err != nil {
				return fmt.Errorf("start CometBFT for %s: %w", validator.sidecar.Name, err)
			}
		}
	}
	return nil
}

func (n *localNetwork) stopChainNodes() {
	var group sync.WaitGroup
	for _, validator := range n.validators {
		group.Go(validator.stopChainNode)
	}
	group.Wait()
}

func (n *localNetwork) close() {
	n.stopChainNodes()
	n.sidecars.Close()
	_ = n.reservation.Close()
}

// buildSidecar builds in Tuvara's own module, because this one does not require the node's dependencies.
func buildSidecar(binary string) error {
	moduleDirectory, err := runCommand("go", "list", "-m", "-f", "{{.Dir}}", tuvaraModule)
	if err == nil {
		_, err = runCommand("go", "build", "-C", moduleDirectory, "-o", binary, "./cmd/tuvara")
	}
	return err
}

// generateSidecarFiles writes a key for each of nodes, and a network file that lists only the genesis validators.
func generateSidecarFiles(directory string, nodes []manifest.Node) (*manifest.Manifest, error) {
	files, err := manifest.Generate(directory, chain.Network{
		ChainID: chainID, AllowPrivateAddresses: true, BeaconPeriod: parameters.BeaconPeriod,
		DealingWindow: parameters.CeremonyTimeout / 4, ComplaintWindow: parameters.CeremonyTimeout / 4,
	}, nodes)
	if err != nil {
		return nil, err
	}
	network, err := chain.LoadNetwork(files.NetworkPath())
	if err != nil {
		return nil, err
	}
	lateIDs := manifest.CollectIDs(files.Nodes[genesisValidatorCount:])
	network.Validators = network.Validators[:genesisValidatorCount]
	network.Seeds = slices.DeleteFunc(network.Seeds, func(seed chain.Seed) bool { return slices.Contains(lateIDs, seed.ID) })
	return files, manifest.WriteJSON(files.NetworkPath(), network)
}

func signRegistration(binary, keyPath string, validator *validator) (transaction []byte, err error) {
	output, err := runCommand(binary, "register", "--key", keyPath, "--chain-id", chainID, "--operator", validator.getOperator().String())
	if err != nil {
		return nil, err
	}
	registration, err := hex.DecodeString(output)
	return app.NewRegistrationTransaction(ed25519.PrivateKey(validator.signer.Key.PrivKey.Bytes()), registration), err
}

func runCommand(name string, arguments ...string) (string, error) {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return strings.TrimSpace(string(output)), nil
}
