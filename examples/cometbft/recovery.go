package main

import (
	"context"

	database "github.com/cometbft/cometbft-db"
	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/sidecar"
)

// consensusStateKey is the key of the state in CometBFT's state store, which has no method that deletes it.
const consensusStateKey = "stateKey"

// recoverStores completes the writes that a stop has interrupted before the node applied its first block. CometBFT v0.38
// would panic at every start.
func recoverStores(ctx context.Context, nodeConfig *config.Config) error {
	blockDB, err := openDatabase(&config.DBContext{ID: "blockstore", Config: nodeConfig})
	if err != nil {
		return err
	}
	defer blockDB.Close()
	stateDB, err := openDatabase(&config.DBContext{ID: "state", Config: nodeConfig})
	if err != nil {
		return err
	}
	defer stateDB.Close()
	blockStore := store.NewBlockStore(blockDB)
	stateStore := state.NewStore(stateDB, state.StoreOptions{DiscardABCIResponses: nodeConfig.Storage.DiscardABCIResponses})
	stored, err := stateStore.Load()
	if err != nil {
		return err
	}
	switch isAfterStateSync := stored.LastBlockHeight > 0 && blockStore.Height() == 0; {
	case stored.IsEmpty() && !nodeConfig.StateSync.Enable:
		// CometBFT stores the genesis file before the application checks it, and would then ignore a corrected one.
		// A state sync does not apply the file, which may predate the current limits.
		_, err := newGenesisApplication(ctx, nodeConfig)
		return err
	case isAfterStateSync && blockStore.LoadSeenCommit(stored.LastBlockHeight) == nil:
		// The commit is the last write of a state sync. Without a state, the node repeats the sync.
		return stateDB.DeleteSync([]byte(consensusStateKey))
	case isAfterStateSync:
		return stateStore.SetOfflineStateSyncHeight(stored.LastBlockHeight)
	case stored.LastBlockHeight == 0 && stored.InitialHeight > 1 && blockStore.Height() == stored.InitialHeight:
		return applyFirstBlock(ctx, nodeConfig, blockStore, stateStore, stored)
	}
	return nil
}

// applyFirstBlock advances CometBFT's state, because its handshake expects that an unapplied first block has height 1.
// It uses an application in memory. The handshake then replays the block to the node's own, if that lacks it.
func applyFirstBlock(ctx context.Context, nodeConfig *config.Config, blockStore *store.BlockStore, stateStore state.Store, genesisState state.State) error {
	application, err := newGenesisApplication(ctx, nodeConfig)
	if err != nil {
		return err
	}
	connection := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, application), proxy.NopMetrics())
	executor := state.NewBlockExecutor(stateStore, log.NewNopLogger(), connection, &mempool.NopMempool{}, state.EmptyEvidencePool{}, blockStore)
	height := blockStore.Height()
	_, err = executor.ApplyBlock(genesisState, blockStore.LoadBlockMeta(height).BlockID, blockStore.LoadBlock(height))
	return err
}

// newGenesisApplication returns an application in memory with the state of the genesis file.
func newGenesisApplication(ctx context.Context, nodeConfig *config.Config) (*app.Application, error) {
	genesis, err := types.GenesisDocFromFile(nodeConfig.GenesisFile())
	if err != nil {
		return nil, err
	}
	application, err := app.New(app.Config{DB: database.NewMemDB(), Driver: sidecar.New(sidecar.Config{})})
	if err != nil {
		return nil, err
	}
	parameters := genesis.ConsensusParams.ToProto()
	_, err = application.InitChain(ctx, &abci.RequestInitChain{
		ChainId: genesis.ChainID, InitialHeight: genesis.InitialHeight, ConsensusParams: &parameters, AppStateBytes: genesis.AppState,
	})
	return application, err
}
