package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/bytes"
	"github.com/cometbft/cometbft/libs/log"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// The mock chain has one block per second and one epoch per block. Its sidecar has only the timeline of epoch 3.
func TestReportOmitsHandoversWithoutATimeline(t *testing.T) {
	routes := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(routes, map[string]*rpcserver.RPCFunc{
		"status": rpcserver.NewRPCFunc(func(*rpctypes.Context) (*coretypes.ResultStatus, error) {
			return &coretypes.ResultStatus{SyncInfo: coretypes.SyncInfo{EarliestBlockHeight: 1}}, nil
		}, ""),
		"header": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*coretypes.ResultHeader, error) {
			return &coretypes.ResultHeader{Header: &types.Header{Time: time.Unix(*height, 0)}}, nil
		}, "height"),
		"abci_query": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, path string, data bytes.HexBytes, _ int64, _ bool) (*coretypes.ResultABCIQuery, error) {
			value, err := json.Marshal(app.State{Status: chainstate.Status{SettledHeight: 3}})
			if path != app.StateQueryPath {
				height, _ := strconv.ParseInt(string(data), 10, 64)
				value, err = json.Marshal(chainstate.BlockRandomness{Height: height, RoundID: chainstate.RoundID{Epoch: uint64(height), Round: 1}, InclusionHeight: height + 1})
			}
			return &coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: value}}, err
		}, "path,data,height,prove"),
	}, log.NewNopLogger())
	routes.HandleFunc("/v1/epochs/{epoch}", func(writer http.ResponseWriter, request *http.Request) {
		view := api.Epoch{State: api.StateSucceeded}
		if request.PathValue("epoch") == "3" {
			view.Timeline = []api.PhaseChange{{Phase: api.PhaseDone, At: time.Unix(2, 1)}}
		}
		_ = json.NewEncoder(writer).Encode(view)
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	client, err := newChainClient(server.URL)
	require.NoError(t, err)

	var output strings.Builder
	require.NoError(t, writeReport(t.Context(), &output, client, &manifest.Manifest{Nodes: []manifest.Node{{APIAddress: server.URL}}}))
	for _, expected := range []string{"inclusion: 1 in 2 of 2 cases", "release of round 1: 2 in 1 of 1 cases", "has the timeline: 1"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the report is %q, expected it to contain %q", &output, expected)
		}
	}
}
