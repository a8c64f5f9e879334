package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/std"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
)

const (
	keyName = "operator"
	// powerUnit is the number of tokens for one unit of voting power.
	powerUnit = 1_000_000

	clientConfigFormat = `chain-id = %q
node = "tcp://%s"
keyring-backend = "test"
output = "json"
`
	appConfigFormat = `minimum-gas-prices = "0stake"
pruning = "nothing"

[api]
enable = true
address = "tcp://%s"

[grpc]
enable = false

[state-sync]
snapshot-interval = 20
snapshot-keep-recent = 5

[tuvara]
address = %q
token-file = %q
`
)

// newParams shortens the defaults from a day to seconds.
func newParams() tuvara.Params {
	params := tuvara.DefaultParams()
	params.CommitteeSize = 64
	params.RotationBlockCount = 30
	params.ProofBlockCount = 15
	params.LeadTime = time.Second
	params.CeremonyTimeout = 10 * time.Second
	params.HaltThreshold = 3 * time.Second
	params.ValueTimeout = 10 * time.Second
	return params
}

func newCodec() *codec.ProtoCodec {
	registry := codectypes.NewInterfaceRegistry()
	std.RegisterInterfaces(registry)
	return codec.NewProtoCodec(registry)
}

// writeHomes runs the commands of a launch, and then gives all validators the first one's genesis file.
func (n *network) writeHomes(registeredCount int, blockInterval time.Duration) error {
	first := n.validators[0]
	transactionDirectory := filepath.Join(first.home, "config", "gentx")
	randomness := &tuvara.GenesisState{Params: newParams()}
	var peers []string
	for index, v := range n.validators {
		nodeID, err := v.initializeHome(100+10*(index%5), transactionDirectory)
		if err != nil {
			return err
		}
		peers = append(peers, nodeID+"@"+v.node.PeerAddress)
		if index >= registeredCount {
			continue
		}
		registration, err := v.signRegistration()
		if err != nil {
			return err
		}
		randomness.Registrations = append(randomness.Registrations, tuvara.GenesisRegistration{ValidatorAddress: v.address, Registration: registration})
	}
	if _, err := first.runClient("genesis", "collect-gentxs"); err != nil {
		return err
	}
	genesis, err := completeGenesis(first.config.GenesisFile(), randomness)
	if err != nil {
		return err
	}
	for _, v := range n.validators {
		if err := errors.Join(genesis.SaveAs(v.config.GenesisFile()), v.writeNodeConfig(peers, blockInterval)); err != nil {
			return err
		}
	}
	_, err = first.runClient("genesis", "validate")
	return err
}

// initializeHome creates the keys, funds the operator in the first validator's genesis file, and signs its first stake.
func (v *validator) initializeHome(power int, transactionDirectory string) (nodeID string, err error) {
	run := func(target *validator, arguments ...string) (output string) {
		if err == nil {
			output, err = target.runClient(arguments...)
		}
		return output
	}
	run(v, "init", v.sidecar.Name, "--chain-id", chainID)
	err = errors.Join(err, writeTextFile(filepath.Join(v.home, "config", "client.toml"), clientConfigFormat, chainID, v.node.APIAddress))
	run(v, "keys", "add", keyName)
	v.account = run(v, "keys", "show", keyName, "--address")
	v.address = run(v, "keys", "show", keyName, "--address", "--bech", "val")
	balance, stake := fmt.Sprint(10_000*powerUnit, "stake"), fmt.Sprint(power*powerUnit, "stake")
	run(v, "genesis", "add-genesis-account", v.account, balance)
	if first := v.network.validators[0]; v == first {
		run(v, "genesis", "gentx", keyName, stake, "--ip", "127.0.0.1")
	} else {
		run(first, "genesis", "add-genesis-account", v.account, balance)
		run(v, "genesis", "gentx", keyName, stake, "--ip", "127.0.0.1", "--output-document", filepath.Join(transactionDirectory, v.sidecar.Name+".json"))
	}
	nodeID = run(v, "comet", "show-node-id")
	rpcClient, clientErr := client.NewClientFromNode("tcp://" + v.node.APIAddress)
	cdc := newCodec()
	v.config = cmtconfig.DefaultConfig().SetRoot(v.home)
	v.client = client.Context{}.WithClient(rpcClient).WithCodec(cdc).WithInterfaceRegistry(cdc.InterfaceRegistry())
	v.queries = tuvara.NewQueryClient(v.client)
	return nodeID, errors.Join(err, clientErr)
}

// completeGenesis also jails a validator that has missed half of 40 blocks, for one minute.
func completeGenesis(path string, randomness *tuvara.GenesisState) (*genutiltypes.AppGenesis, error) {
	modules, genesis, err := genutiltypes.GenesisStateFromGenFile(path)
	if err != nil {
		return nil, err
	}
	slashing := slashingtypes.DefaultGenesisState()
	slashing.Params.SignedBlocksWindow = 40
	slashing.Params.DowntimeJailDuration = time.Minute
	modules[slashingtypes.ModuleName] = newCodec().MustMarshalJSON(slashing)
	modules[tuvara.ModuleName] = newCodec().MustMarshalJSON(randomness)
	genesis.AppState, err = json.Marshal(modules)
	return genesis, err
}

func (v *validator) writeNodeConfig(peers []string, blockInterval time.Duration) error {
	v.config.Moniker = v.sidecar.Name
	v.config.RPC.ListenAddress = "tcp://" + v.node.APIAddress
	v.config.P2P.ListenAddress = "tcp://" + v.node.PeerAddress
	v.config.P2P.PersistentPeers = strings.Join(peers, ",")
	v.config.P2P.PexReactor = false
	v.config.P2P.AddrBookStrict = false
	v.config.P2P.AllowDuplicateIP = true
	v.config.P2P.FlushThrottleTimeout = 10 * time.Millisecond
	v.config.Consensus.PeerGossipSleepDuration = 20 * time.Millisecond
	v.config.Consensus.TimeoutCommit = blockInterval
	v.config.Consensus.TimeoutPropose = time.Second // A stopped proposer must not count as a halt.
	v.saveConfig()
	return writeTextFile(filepath.Join(v.home, "config", "app.toml"), appConfigFormat, v.node.SpareAddress, v.sidecar.APIAddress, v.network.manifest.TokenPath())
}

func (v *validator) saveConfig() {
	cmtconfig.WriteConfigFile(filepath.Join(v.home, "config", "config.toml"), v.config)
}
