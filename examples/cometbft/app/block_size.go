package app

import (
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// maxTransactionSizePerSeat bounds the largest transaction, a certificate with a commitment and a signature for each seat.
const maxTransactionSizePerSeat = 160

// fitBlockSize returns the parameter update with which a block fits max_bytes once every account has registered.
// CometBFT reserves bytes for each validator and for evidence, and panics if they exceed max_bytes.
func fitBlockSize(parameters *cmtproto.ConsensusParams, genesis Genesis) (*cmtproto.ConsensusParams, error) {
	maxSize := parameters.Block.MaxBytes
	if maxSize == -1 {
		maxSize = types.MaxBlockSizeBytes
	}
	reservedSize := types.MaxOverheadForBlock + types.MaxHeaderBytes + types.MaxCommitBytes(len(genesis.Accounts))
	if minSize := reservedSize + int64(genesis.Parameters.CommitteeSize)*maxTransactionSizePerSeat; maxSize < minSize {
		return nil, fmt.Errorf("consensus_params.block.max_bytes is %d, expected at least %d for %d accounts and a certificate", maxSize, minSize, len(genesis.Accounts))
	}
	evidence := *parameters.Evidence
	evidence.MaxBytes = min(evidence.MaxBytes, maxSize-reservedSize)
	return &cmtproto.ConsensusParams{Evidence: &evidence}, nil
}

// truncateTransactions returns the longest prefix that fits a block. maxSize includes the protobuf framing, which
// abci.BaseApplication does not count.
func truncateTransactions(transactions [][]byte, maxSize int64) [][]byte {
	var size int64
	for index, transaction := range transactions {
		size += types.ComputeProtoSizeForTxs([]types.Tx{transaction})
		if size > maxSize || index == maxTransactionCount {
			return transactions[:index]
		}
	}
	return transactions
}
