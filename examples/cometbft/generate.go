package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// gossipDelay replaces CometBFT's 100 ms, which each of a block's three steps would pay twice.
const gossipDelay = 20 * time.Millisecond

// validatorVotingPower is above 1 because CometBFT accepts a median of the precommits' times that is rounded down. At 1,
// f of 3f+1 validators could backdate blocks.
const validatorVotingPower = 10

// chainFlags have defaults for a demonstration, with a handover every few seconds.
type chainFlags struct {
	CommitteeSize   int           `default:"0" help:"Seats per epoch. 0 selects two and a half for each registered validator, or 5 in protocol version 2."`
	ProtocolVersion uint32        `default:"3" help:"3 draws several seats per validator, and 2 at most one."`
	Dealers         string        `placeholder:"all|threshold" help:"The announcements' dealers. Default: all."`
	RotationBlocks  int64         `default:"20" help:"Blocks from a handover to the selection of the next committee."`
	LeadTime        time.Duration `default:"2s" help:"Time from an announcement to its ceremony."`
	CeremonyTimeout time.Duration `default:"1m" help:"Time from a ceremony's start to its deadline."`
	HaltThreshold   time.Duration `default:"15s" help:"Block interval above which the chain counts as halted: at most the lead time plus a quarter of the ceremony timeout. A failed committee gets another attempt unless it had a whole ceremony timeout outside halts."`
	ValueTimeout    time.Duration `default:"0s" help:"Time without a value after which validators vote to replace the committee; 0 selects the ceremony timeout."`
	ProofBlocks     int64         `default:"0" help:"Blocks between two challenges for share proofs; 0 selects 1000."`
	TimeoutCommit   time.Duration `default:"250ms" help:"CometBFT's pause between blocks."`
	InitialHeight   int64         `default:"1" help:"Height of the first block."`
	Unregistered    int           `default:"0" help:"Number of nodes, from the last, that start without voting power and can join later."`
}

func (f chainFlags) selectCommitteeSize(nodeCount int) int {
	if f.ProtocolVersion == chain.ProtocolVersion2 {
		return cmp.Or(f.CommitteeSize, 5)
	}
	return cmp.Or(f.CommitteeSize, min(chain.MaxTotalWeight, 5*(nodeCount-f.Unregistered)/2))
}

type generateCommand struct {
	Testnet  string `required:"" type:"existingdir" placeholder:"DIR" help:"Directory written by tuvara testnet generate."`
	Dir      string `required:"" placeholder:"DIR" help:"New directory for the home directories."`
	BasePort int    `default:"26656" help:"First port on each host. Each node uses two: for peers and for RPC."`
	chainFlags
}

func (c *generateCommand) Run() error {
	sidecars, err := manifest.Load(c.Testnet)
	if err != nil {
		return err
	}
	var addresses []chainAddresses
	usedPortCounts := map[string]int{}
	for _, sidecar := range sidecars.Nodes {
		port := c.BasePort + usedPortCounts[sidecar.Host]
		usedPortCounts[sidecar.Host] += 2
		addresses = append(addresses, chainAddresses{
			peer: net.JoinHostPort(sidecar.Host, strconv.Itoa(port)), rpc: net.JoinHostPort(sidecar.Host, strconv.Itoa(port+1)),
		})
	}
	configs, err := generateHomes(c.Dir, c.chainFlags, sidecars, addresses)
	for index, nodeConfig := range configs {
		fmt.Printf("cometbft node --home %s --sidecar %s --sidecar-token-file %s\n", nodeConfig.RootDir, sidecars.Nodes[index].APIAddress, sidecars.TokenPath())
	}
	return err
}

type chainAddresses struct{ peer, rpc string }

// generateHomes writes keys, the configuration and the genesis file of each sidecar's chain node.
func generateHomes(directory string, flags chainFlags, sidecars *manifest.Manifest, addresses []chainAddresses) (configs []*config.Config, err error) {
	if err := os.Mkdir(directory, 0o700); err != nil { // An existing directory can hold keys.
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = os.RemoveAll(directory)
		}
	}()
	var peers []string
	for index, sidecar := range sidecars.Nodes {
		nodeConfig := newNodeConfig(filepath.Join(directory, sidecar.Name), addresses[index], flags.TimeoutCommit)
		config.EnsureRoot(nodeConfig.RootDir)
		privval.GenFilePV(nodeConfig.PrivValidatorKeyFile(), nodeConfig.PrivValidatorStateFile()).Save()
		nodeKey, err := p2p.LoadOrGenNodeKey(nodeConfig.NodeKeyFile())
		if err != nil {
			return nil, err
		}
		configs = append(configs, nodeConfig)
		peers = append(peers, p2p.IDAddressString(nodeKey.ID(), addresses[index].peer))
	}
	genesis, err := buildGenesis(flags, sidecars, configs)
	if err != nil {
		return nil, err
	}
	for index, nodeConfig := range configs {
		nodeConfig.P2P.PersistentPeers = strings.Join(slices.Concat(peers[:index], peers[index+1:]), ",")
		config.WriteConfigFile(getConfigPath(nodeConfig.RootDir), nodeConfig)
		if err := genesis.SaveAs(nodeConfig.GenesisFile()); err != nil {
			return nil, err
		}
	}
	return configs, nil
}

func newNodeConfig(home string, addresses chainAddresses, timeoutCommit time.Duration) *config.Config {
	nodeConfig := config.DefaultConfig().SetRoot(home)
	nodeConfig.Moniker = filepath.Base(home)
	nodeConfig.RPC.ListenAddress = "tcp://" + addresses.rpc
	nodeConfig.P2P.ListenAddress = "tcp://" + addresses.peer
	nodeConfig.P2P.AllowDuplicateIP = true
	nodeConfig.P2P.AddrBookStrict = false
	nodeConfig.P2P.PexReactor = false
	nodeConfig.P2P.FlushThrottleTimeout = gossipDelay
	nodeConfig.Consensus.PeerGossipSleepDuration = gossipDelay
	nodeConfig.Consensus.TimeoutCommit = timeoutCommit
	nodeConfig.TxIndex.Indexer = "null"
	return nodeConfig
}

func buildGenesis(flags chainFlags, sidecars *manifest.Manifest, configs []*config.Config) (*types.GenesisDoc, error) {
	genesis := app.Genesis{Parameters: chainstate.Parameters{
		CommitteeSize: flags.selectCommitteeSize(len(configs)), ProtocolVersion: flags.ProtocolVersion, Dealers: chain.Dealers(flags.Dealers),
		RotationBlockCount: flags.RotationBlocks,
		LeadTime:           flags.LeadTime, CeremonyTimeout: flags.CeremonyTimeout, HaltThreshold: flags.HaltThreshold,
		ValueTimeout: flags.ValueTimeout, ProofBlockCount: flags.ProofBlocks,
	}}
	for index, sidecar := range sidecars.Nodes {
		account := app.GenesisAccount{Operator: app.GetOperator(getOperatorKey(loadSigner(configs[index]))), VotingPower: validatorVotingPower}
		if index < len(configs)-flags.Unregistered {
			key, err := keyfile.Load(sidecars.KeyPath(sidecar))
			if err != nil {
				return nil, err
			}
			account.Registration, err = key.SignRegistration(sidecars.ChainID, account.Operator.String())
			if err != nil {
				return nil, err
			}
		}
		genesis.Accounts = append(genesis.Accounts, account)
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	appState, err := json.Marshal(genesis)
	if err != nil {
		return nil, err
	}
	document := &types.GenesisDoc{ChainID: sidecars.ChainID, InitialHeight: flags.InitialHeight, AppState: appState}
	return document, document.ValidateAndComplete()
}
