package app

import (
	"bytes"
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
)

// A snapshot is the encoded state in one chunk. A node keeps the last snapshotCount, taken every snapshotInterval blocks.
const (
	snapshotFormat   = 2
	snapshotInterval = 50
	snapshotCount    = 4
)

// ListSnapshots offers the stored snapshots to a peer. It omits those from before a migration, because the peer would
// then replay old blocks with the new rules.
func (a *Application) ListSnapshots(context.Context, *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	response := &abci.ResponseListSnapshots{}
	if a.committed.ledger == nil {
		return response, nil
	}
	for index := range int64(snapshotCount) {
		height := (a.committed.Height/snapshotInterval - index) * snapshotInterval
		data, err := a.config.DB.Get(encodeKey(snapshotPrefix, height))
		if err != nil {
			return nil, err
		}
		if bytes.HasPrefix(data, []byte(ledgerPrefix)) {
			response.Snapshots = append(response.Snapshots, &abci.Snapshot{Height: uint64(height), Format: snapshotFormat, Chunks: 1, Hash: computeAppHash(data)})
		}
	}
	return response, nil
}

// LoadSnapshotChunk returns no chunk for a snapshot that the node lacks.
func (a *Application) LoadSnapshotChunk(_ context.Context, request *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	data, err := a.config.DB.Get(encodeKey(snapshotPrefix, int64(request.Height)))
	return &abci.ResponseLoadSnapshotChunk{Chunk: data}, err
}

// OfferSnapshot trusts only request.AppHash, which CometBFT's light client has verified.
func (a *Application) OfferSnapshot(_ context.Context, request *abci.RequestOfferSnapshot) (*abci.ResponseOfferSnapshot, error) {
	if request.Snapshot.GetFormat() != snapshotFormat {
		return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_REJECT_FORMAT}, nil
	}
	if request.Snapshot.Chunks != 1 || !bytes.Equal(request.Snapshot.Hash, request.AppHash) {
		return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_REJECT}, nil
	}
	a.snapshotAppHash = request.AppHash
	return &abci.ResponseOfferSnapshot{Result: abci.ResponseOfferSnapshot_ACCEPT}, nil
}

// ApplySnapshotChunk restores the state, or asks for the chunk from another peer.
func (a *Application) ApplySnapshotChunk(_ context.Context, request *abci.RequestApplySnapshotChunk) (*abci.ResponseApplySnapshotChunk, error) {
	if !bytes.Equal(computeAppHash(request.Chunk), a.snapshotAppHash) {
		return &abci.ResponseApplySnapshotChunk{
			Result: abci.ResponseApplySnapshotChunk_RETRY, RefetchChunks: []uint32{request.Index}, RejectSenders: []string{request.Sender},
		}, nil
	}
	restored, err := decodeState(request.Chunk)
	if err != nil {
		return nil, err
	}
	if err := a.setFinalState(restored, nil); err != nil {
		return nil, err
	}
	return &abci.ResponseApplySnapshotChunk{Result: abci.ResponseApplySnapshotChunk_ACCEPT}, a.commitState()
}
