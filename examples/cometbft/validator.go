package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	database "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const blockInterval = 250 * time.Millisecond

// validator is one operator's CometBFT node and the address of its sidecar.
type validator struct {
	sidecar      manifest.Node
	client       *api.Client
	registration []byte
	config       *config.Config
	signer       *privval.FilePV
	nodeKey      *p2p.NodeKey
	databases    map[string]database.DB

	// node is nil while CometBFT is stopped.
	node           *node.Node
	stopReconciler context.CancelFunc
}

// createValidator configures a CometBFT node that uses the peer and API addresses of addresses.
func createValidator(directory string, sidecar, addresses manifest.Node) *validator {
	config.EnsureRoot(directory)
	nodeConfig := config.DefaultConfig().SetRoot(directory)
	nodeConfig.Moniker = sidecar.Name
	nodeConfig.RPC.ListenAddress = "tcp://" + addresses.APIAddress
	nodeConfig.P2P.ListenAddress = "tcp://" + addresses.PeerAddress
	nodeConfig.P2P.AllowDuplicateIP, nodeConfig.P2P.AddrBookStrict, nodeConfig.P2P.PexReactor = true, false, false
	nodeConfig.P2P.FlushThrottleTimeout = blockInterval / 10
	nodeConfig.Consensus.PeerGossipSleepDuration = blockInterval / 10
	nodeConfig.Consensus.TimeoutCommit = blockInterval
	nodeConfig.TxIndex.Indexer = "null"
	return &validator{
		sidecar: sidecar, client: api.NewClient(sidecar.APIAddress, ""), config: nodeConfig,
		signer:  privval.GenFilePV(nodeConfig.PrivValidatorKeyFile(), nodeConfig.PrivValidatorStateFile()),
		nodeKey: &p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, databases: map[string]database.DB{},
	}
}

func (v *validator) getOperator() app.Operator { return app.Operator(v.signer.Key.PubKey.Bytes()) }

func (v *validator) startChainNode(network *localNetwork) error {
	logFile, err := os.OpenFile(filepath.Join(v.config.RootDir, "node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	reconciler := api.NewReconciler(v.sidecar.APIAddress, filepath.Join(network.sidecars.DataPath(v.sidecar), "api-token"))
	reconciler.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	var ctx context.Context
	ctx, v.stopReconciler = context.WithCancel(context.Background())
	go func() {
		defer logFile.Close()
		reconciler.Run(ctx)
	}()
	application := app.New(v.client, reconciler, func(state app.State) { network.onCommit(v, state) })

	// Each node dials those that start before it, so no dial waits for CometBFT's retry interval.
	var peers []string
	for _, peer := range network.validators[:slices.Index(network.validators, v)] {
		peers = append(peers, p2p.IDAddressString(peer.nodeKey.ID(), peer.config.P2P.ListenAddress))
	}
	v.config.P2P.PersistentPeers = strings.Join(peers, ",")
	v.node, err = node.NewNode(v.config, v.signer, v.nodeKey, proxy.NewLocalClientCreator(application),
		func() (*types.GenesisDoc, error) { return &network.genesis, nil },
		v.openDatabase, node.DefaultMetricsProvider(v.config.Instrumentation),
		log.NewFilter(log.NewTMLogger(log.NewSyncWriter(logFile)), log.AllowInfo()))
	if err != nil {
		return err
	}
	return v.node.Start()
}

// openDatabase keeps CometBFT's stores in memory across restarts. Its peer goroutines outlive Stop, and would panic on
// a closed database file.
func (v *validator) openDatabase(request *config.DBContext) (database.DB, error) {
	if v.databases[request.ID] == nil {
		v.databases[request.ID] = database.NewMemDB()
	}
	return v.databases[request.ID], nil
}

func (v *validator) stopChainNode() {
	if v.node != nil {
		_ = v.node.Stop() // It fails only if Start has failed.
		v.node = nil
		v.stopReconciler()
	}
}
