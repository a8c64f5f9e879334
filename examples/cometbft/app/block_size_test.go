package app

import (
	"slices"
	"strings"
	"testing"

	database "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestProposalFitsTheBlock(t *testing.T) {
	c := newTestChain(t)
	for maxSize := int64(900); maxSize < 1000; maxSize++ {
		response, err := c.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{MaxTxBytes: maxSize, Txs: slices.Repeat([][]byte{make([]byte, 97)}, 20)})
		require.NoError(t, err)
		require.NoError(t, types.ToTxs(response.Txs).Validate(maxSize))
		if count, expected := int64(len(response.Txs)), maxSize/99; count != expected {
			t.Fatalf("%d bytes hold %d transactions, expected %d", maxSize, count, expected)
		}
	}
}

func TestAcceptedGenesisLeavesRoomWhenEveryAccountHasJoined(t *testing.T) {
	genesis := buildGenesis(t, genesisValidatorCount, accountCount)
	running := newTestChain(t)
	overhead := types.MaxBlockSizeBytes - types.MaxDataBytesNoEvidence(types.MaxBlockSizeBytes, accountCount)
	for room, isAccepted := range map[int64]bool{-1: false, 300: false, 900: true, 2 << 20: true} {
		c := openChain(t, database.NewMemDB())
		request := c.buildInitRequest(genesis, 1)
		request.ConsensusParams.Block.MaxBytes = overhead + room
		response, err := c.InitChain(t.Context(), request)
		if !isAccepted {
			if err == nil || !strings.Contains(err.Error(), "max_bytes") {
				t.Errorf("room for %d bytes: error is %v, expected one that names max_bytes", room, err)
			}
			continue
		}
		require.NoError(t, err)
		if size := types.ConsensusParamsFromProto(*request.ConsensusParams).Update(response.ConsensusParams).Evidence.MaxBytes; size != min(room, 1<<20) {
			t.Errorf("room for %d bytes: evidence may have %d, expected %d", room, size, min(room, 1<<20))
		}
		require.NoError(t, types.Txs{running.signCertificate(chain.OutcomeSuccess)}.Validate(room))
		require.NoError(t, types.Txs{running.signJoin(7)}.Validate(room))
	}
}
