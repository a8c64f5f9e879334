package main

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestFaultyValidatorsCannotBackdateBlock(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	honest := []*cmttime.WeightedTime{cmttime.NewWeightedTime(now, validatorVotingPower)}
	backdated := []*cmttime.WeightedTime{cmttime.NewWeightedTime(now.Add(-time.Hour), validatorVotingPower)}
	for faultyCount := 1; faultyCount <= 3; faultyCount++ {
		precommits := slices.Concat(slices.Repeat(honest, faultyCount+1), slices.Repeat(backdated, faultyCount))
		// CometBFT still accepts a block with the legacy median, which is never later than the current one.
		if actual := cmttime.WeightedMedianLegacy(precommits, int64(len(precommits))*validatorVotingPower); !actual.Equal(now) {
			t.Errorf("%d of %d validators set block time to %s, expected %s", faultyCount, 3*faultyCount+1, actual, now)
		}
	}
}

func generateHome(t *testing.T) *config.Config {
	flags := chainFlags{CommitteeSize: 4, RotationBlocks: 1, CeremonyTimeout: time.Minute, HaltThreshold: time.Second}
	var network localNetwork
	require.NoError(t, network.generateFiles(t.TempDir(), 4, flags))
	defer network.reservation.Close()
	return network.validators[0].config
}

func setMaxBlockSize(t *testing.T, nodeConfig *config.Config, maxSize int64) {
	genesis, err := types.GenesisDocFromFile(nodeConfig.GenesisFile())
	require.NoError(t, err)
	genesis.ConsensusParams.Block.MaxBytes, genesis.ConsensusParams.Evidence.MaxBytes = maxSize, 0
	require.NoError(t, genesis.SaveAs(nodeConfig.GenesisFile()))
}

func TestStateSyncAcceptsAGenesisFileOfEarlierLimits(t *testing.T) {
	nodeConfig := generateHome(t)
	setMaxBlockSize(t, nodeConfig, 10_000)
	nodeConfig.StateSync.Enable = true
	require.NoError(t, recoverStores(t.Context(), nodeConfig))
}

func TestRefusedGenesisFileCanBeCorrected(t *testing.T) {
	nodeConfig := generateHome(t)
	for _, maxSize := range []int64{10_000, 1 << 20} {
		setMaxBlockSize(t, nodeConfig, maxSize)
		if err := recoverStores(t.Context(), nodeConfig); (err == nil) != (maxSize > 10_000) {
			t.Errorf("max_bytes %d gives %v before CometBFT stores the file, expected an error only for 10000", maxSize, err)
		}
	}
}
