package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/cli/flags"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/spf13/viper"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/sidecar"
)

const pollInterval = 50 * time.Millisecond

type homeFlag struct {
	Home string `required:"" type:"existingdir" placeholder:"DIR" help:"CometBFT's home directory, with config/config.toml."`
}

func (f homeFlag) loadConfig() (*config.Config, error) {
	file := viper.New()
	file.SetConfigFile(getConfigPath(f.Home))
	if err := file.ReadInConfig(); err != nil {
		return nil, err
	}
	nodeConfig := config.DefaultConfig()
	if err := file.Unmarshal(nodeConfig); err != nil {
		return nil, err
	}
	nodeConfig.SetRoot(f.Home)
	return nodeConfig, nodeConfig.ValidateBasic()
}

func getConfigPath(home string) string {
	return filepath.Join(home, config.DefaultConfigDir, config.DefaultConfigFileName)
}

// loadSigner exits the process if a file is invalid, as CometBFT does.
func loadSigner(nodeConfig *config.Config) *privval.FilePV {
	return privval.LoadFilePV(nodeConfig.PrivValidatorKeyFile(), nodeConfig.PrivValidatorStateFile())
}

func getOperatorKey(signer *privval.FilePV) ed25519.PrivateKey { return signer.Key.PrivKey.Bytes() }

type nodeCommand struct {
	homeFlag
	Sidecar          string `default:"127.0.0.1:7401" help:"Address of the sidecar's HTTP API."`
	SidecarTokenFile string `required:"" placeholder:"FILE" help:"File with the sidecar's API token."`
}

// Run leaves the application's database open until the process exits, because CometBFT's goroutines outlive Stop.
func (c *nodeCommand) Run(ctx context.Context) error {
	nodeConfig, err := c.loadConfig()
	if err != nil {
		return err
	}
	signer := loadSigner(nodeConfig)
	driver := sidecar.New(sidecar.Config{Address: c.Sidecar, TokenFile: c.SidecarTokenFile})
	chainNode, err := createChainNode(ctx, nodeConfig, signer, driver)
	if err != nil {
		return err
	}
	consensusState, err := getConsensusState(chainNode)
	if err != nil {
		return err
	}
	if err := chainNode.Start(); err != nil {
		return err
	}
	// After a failed write, CometBFT ends only its consensus routine. The process exits, so that its supervisor restarts it.
	consensusContext, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		consensusState.Wait()
	}()
	driver.Run(consensusContext, func(proof chainstate.ShareProof) error {
		transaction := app.NewShareProofTransaction(getOperatorKey(signer), chainNode.GenesisDoc().ChainID, proof)
		return chainNode.Mempool().CheckTx(transaction, nil, mempool.TxInfo{})
	})
	if ctx.Err() == nil {
		return errors.New(`consensus has stopped; the log has the cause after "CONSENSUS FAILURE"`)
	}
	return chainNode.Stop()
}

func getConsensusState(chainNode *node.Node) (*consensus.State, error) {
	environment, err := chainNode.ConfigureRPC()
	if err != nil {
		return nil, err
	}
	state, isState := environment.ConsensusState.(*consensus.State)
	if !isState {
		return nil, fmt.Errorf("consensus state has type %T, expected %T", environment.ConsensusState, state)
	}
	return state, nil
}

func createChainNode(ctx context.Context, nodeConfig *config.Config, signer *privval.FilePV, driver *sidecar.Driver) (*node.Node, error) {
	db, err := openDatabase(&config.DBContext{ID: "application", Config: nodeConfig})
	if err != nil {
		return nil, fmt.Errorf("open the application's database in %s: %w", nodeConfig.DBDir(), err)
	}
	genesis, err := types.GenesisDocFromFile(nodeConfig.GenesisFile())
	if err != nil {
		return nil, err
	}
	application, err := app.New(app.Config{DB: db, Driver: driver, OperatorKey: getOperatorKey(signer), Version: genesis.ConsensusParams.Version.App})
	if err != nil {
		return nil, err
	}
	nodeKey, err := p2p.LoadOrGenNodeKey(nodeConfig.NodeKeyFile())
	if err != nil {
		return nil, err
	}
	logger, err := flags.ParseLogLevel(nodeConfig.LogLevel, log.NewTMLogger(log.NewSyncWriter(os.Stderr)), config.DefaultLogLevel)
	if err != nil {
		return nil, err
	}
	if err := recoverStores(ctx, nodeConfig); err != nil {
		return nil, fmt.Errorf("recover CometBFT's stores in %s: %w", nodeConfig.DBDir(), err)
	}
	return node.NewNodeWithContext(ctx, nodeConfig, signer, nodeKey, proxy.NewLocalClientCreator(application),
		node.DefaultGenesisDocProviderFunc(nodeConfig), openDatabase, node.DefaultMetricsProvider(nodeConfig.Instrumentation), logger)
}
