package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
)

var errRejected = errors.New("the chain rejects the transaction")

// chainClient calls one chain node's RPC.
type chainClient struct{ *rpchttp.HTTP }

func newChainClient(url string) (chainClient, error) {
	client, err := rpchttp.New(url, "/websocket")
	return chainClient{client}, err
}

func (c chainClient) getState(ctx context.Context) (*app.State, error) {
	return queryJSON[*app.State](ctx, c, app.StateQueryPath, nil)
}

func (c chainClient) getRandomness(ctx context.Context, height int64) (chainstate.BlockRandomness, error) {
	return queryJSON[chainstate.BlockRandomness](ctx, c, "", strconv.AppendInt(nil, height, 10))
}

func (c chainClient) listRandomness(ctx context.Context, firstHeight, lastHeight int64) (blocks []chainstate.BlockRandomness, err error) {
	for height := firstHeight; height <= lastHeight; height++ {
		block, err := c.getRandomness(ctx, height)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// commitTransaction returns the height of the block that has accepted transaction.
func (c chainClient) commitTransaction(ctx context.Context, transaction []byte) (int64, error) {
	result, err := c.BroadcastTxCommit(ctx, transaction)
	if err != nil {
		return 0, err
	}
	if result.CheckTx.IsErr() || result.TxResult.IsErr() {
		return 0, fmt.Errorf("%w: %s%s", errRejected, result.CheckTx.Log, result.TxResult.Log)
	}
	return result.Height, nil
}

func queryJSON[Value any](ctx context.Context, client chainClient, path string, data []byte) (value Value, err error) {
	result, err := client.ABCIQuery(ctx, path, data)
	if err != nil {
		return value, err
	}
	if result.Response.IsErr() {
		return value, errors.New(result.Response.Log)
	}
	err = json.Unmarshal(result.Response.Value, &value)
	return value, err
}
