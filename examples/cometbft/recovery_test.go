//go:build e2e

package main

import (
	"os"
	"path/filepath"
	"strings"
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

func TestChainNodeExitsAfterAFailedWrite(t *testing.T) {
	const nodeCount = 4
	flags := scenarioFlags
	flags.CommitteeSize, flags.Unregistered = nodeCount, 0
	exits := make(chan error, nodeCount)
	network, err := createLocalNetwork(t.TempDir(), nodeCount, flags, func(err error) { exits <- err })
	require.NoError(t, err)
	s := &scenario{localNetwork: network, t: t, start: time.Now()}
	t.Cleanup(s.close)
	target := s.validators[nodeCount-1]
	signerDirectory := filepath.Join(target.config.RootDir, "signer")
	signerFile := filepath.Join(signerDirectory, config.DefaultPrivValStateName)
	require.NoError(t, os.Mkdir(signerDirectory, 0o700))
	require.NoError(t, os.Rename(target.config.PrivValidatorStateFile(), signerFile))
	target.config.PrivValidatorState = signerFile
	config.WriteConfigFile(getConfigPath(target.config.RootDir), target.config)
	require.NoError(t, s.startValidators(s.validators...))
	s.waitForVotingPower(target, validatorVotingPower)

	// Each vote creates a file in signerDirectory.
	require.NoError(t, os.Rename(signerDirectory, signerDirectory+".moved"))
	waitUntil(t, "the chain node exits", func() bool { return len(exits) > 0 })
	if exit := (<-exits).Error(); !strings.Contains(exit, "exit status 1") || !strings.Contains(exit, "consensus has stopped") {
		t.Fatalf("%s\nexpected exit status 1 because consensus has stopped", exit)
	}
	require.NoError(t, os.Rename(signerDirectory+".moved", signerDirectory))
	s.restartAndCatchUp(target)
}
