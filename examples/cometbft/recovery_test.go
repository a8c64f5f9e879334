//go:build e2e

package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func (s *scenario) restartAndCatchUp(targets ...*validator) {
	height := s.getState().Height + 2
	for _, target := range targets {
		require.NoError(s.t, s.startChainNode(target))
	}
	for _, target := range targets {
		waitUntil(s.t, target.sidecar.Name+" catches up", func() bool {
			state, err := target.chainClient.getState(s.t.Context())
			return s.t.Failed() || err == nil && state.Height >= height
		})
	}
}

// killAfterStateSync kills a chain node that has restored a snapshot. Its block sync stores the first block seconds later.
func (s *scenario) killAfterStateSync(target *validator) {
	s.enableStateSync(target)
	require.NoError(s.t, s.startChainNode(target))
	waitUntil(s.t, target.sidecar.Name+" restores a snapshot", func() bool {
		_, err := target.chainClient.getState(s.t.Context())
		return err == nil
	})
	<-time.After(500 * time.Millisecond) // CometBFT stores its own state after the application's.
	killChainNodes(target)
}

func TestChainNodeStartsAfterACrashBeforeItsFirstAppliedBlock(t *testing.T) {
	flags := scenarioFlags
	flags.CommitteeSize, flags.Unregistered = 4, 3
	network, err := createLocalNetwork(t.TempDir(), 7, flags, func(err error) { t.Error(err) })
	require.NoError(t, err)
	s := &scenario{localNetwork: network, t: t, start: time.Now()}
	t.Cleanup(s.close)
	withFirstBlock, synced, syncedWithoutCommit := s.validators[4], s.validators[5], s.validators[6]
	require.NoError(t, s.startChainNode(withFirstBlock))
	waitUntil(t, "the chain node has its genesis state", func() bool {
		_, err := withFirstBlock.chainClient.Status(t.Context())
		return err == nil
	})
	killChainNodes(withFirstBlock)
	require.NoError(t, s.startValidators(s.validators[:4]...))
	s.waitForState("a snapshot exists", func(state *app.State) bool { return state.Height > flags.InitialHeight+12 })

	first, err := s.validators[0].chainClient.Block(t.Context(), &flags.InitialHeight)
	require.NoError(t, err)
	commit, err := s.validators[0].chainClient.Commit(t.Context(), &flags.InitialHeight)
	require.NoError(t, err)
	parts, err := first.Block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	db, err := config.DefaultDBProvider(&config.DBContext{ID: "blockstore", Config: withFirstBlock.config})
	require.NoError(t, err)
	store.NewBlockStore(db).SaveBlock(first.Block, parts, commit.Commit)
	require.NoError(t, db.Close())

	s.killAfterStateSync(synced)
	s.killAfterStateSync(syncedWithoutCommit)
	require.NoError(t, os.RemoveAll(filepath.Join(syncedWithoutCommit.config.DBDir(), "blockstore.db")))
	s.restartAndCatchUp(withFirstBlock, synced, syncedWithoutCommit)
}
