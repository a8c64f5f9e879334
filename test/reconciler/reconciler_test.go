// Package reconciler_test runs api.Reconciler against a real node. It is outside package api, because "go mod tidy"
// in a chain's module downloads the test dependencies of the packages that the chain imports.
package reconciler_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// writeRecorder records every request other than GET.
type writeRecorder struct {
	http.Transport
	requests []string
}

func (r *writeRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet {
		r.requests = append(r.requests, request.Method+" "+strings.TrimPrefix(request.URL.RequestURI(), "/v1/"))
	}
	return r.Transport.RoundTrip(request)
}

func parseSample[Document any](t *testing.T, name string, parse func([]byte) (*Document, error)) *Document {
	data, err := os.ReadFile("../../chain/testdata/" + name + ".json")
	require.NoError(t, err)
	document, err := parse(data)
	require.NoError(t, err)
	return document
}

// startNode returns a running node, its reconciler, and a state with a registry and the undecided epoch 7.
func startNode(t *testing.T) (*nodetest.Network, *api.Reconciler, api.ChainState) {
	network := nodetest.NewNetwork(t, 4)
	config := &network.Configs[0]
	config.APIAddress = localnet.ReserveNodes(t, 1)[0].APIAddress
	network.StartNode(t, 0)
	return network, api.NewReconciler(config.APIAddress, filepath.Join(config.DataDirectory, "api-token")), api.ChainState{
		Registry: chain.Registry{Height: 10, Validators: network.File.Validators},
		Epochs:   []api.ChainEpoch{{Announcement: *parseSample(t, "announcement", chain.ParseAnnouncement)}},
	}
}

func TestReconcileSendsOnlyWhatTheNodeLacks(t *testing.T) {
	_, reconciler, state := startNode(t)
	recorder := &writeRecorder{}
	reconciler.HTTPClient = &http.Client{Transport: recorder}
	expectRequests := func(expected ...string) {
		t.Helper()
		recorder.requests = nil
		for range 2 {
			require.NoError(t, reconciler.Reconcile(t.Context(), state))
		}
		if !slices.Equal(recorder.requests, expected) {
			t.Fatalf("requests are %q, expected %q", recorder.requests, expected)
		}
	}
	expectRequests("PUT validators", "PUT epochs/7")
	state.Registry.Height++
	expectRequests("PUT validators")
	state.Epochs[0].Cancelled, state.Epochs[0].Certificate = true, parseSample(t, "failure", chain.ParseCertificate)
	expectRequests("DELETE epochs/7", "PUT epochs/7/certificate")
	state.Epochs[0].Certificate = parseSample(t, "success", chain.ParseCertificate)
	expectRequests("PUT epochs/7/certificate")
}

func TestConflictsAreReportedAndDelayNothingElse(t *testing.T) {
	network, reconciler, state := startNode(t)
	node := network.Nodes[0]
	require.NoError(t, node.Client.PutValidators(t.Context(), chain.Registry{Height: 1000, Validators: network.File.Validators}))
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(7, 4, time.Hour), node)
	state.Epochs = append(state.Epochs, api.ChainEpoch{Announcement: *network.NewAnnouncement(8, 4, time.Hour)})
	for range 2 {
		err := reconciler.Reconcile(t.Context(), state)
		if !errors.Is(err, api.ErrConflict) || !strings.Contains(err.Error(), "registry at height 10:") || !strings.Contains(err.Error(), "epoch 7:") {
			t.Fatalf("error is %v, expected conflicts of the registry and epoch 7", err)
		}
	}
	_, err := node.Client.GetEpoch(t.Context(), 8)
	if height := node.GetStatus().RegistryHeight; err != nil || height != 1000 {
		t.Fatalf("epoch 8 gives %v and the registry has height %d, expected no error and 1000", err, height)
	}
}

func TestRunRepairsAnEmptyDiskWithoutANewState(t *testing.T) {
	network, reconciler, state := startNode(t)
	state.Epochs[0].Cancelled, state.Epochs[0].Certificate = true, parseSample(t, "success", chain.ParseCertificate)
	reconciler.Interval = 10 * time.Millisecond
	reconciler.SetState(state)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { reconciler.Run(ctx) })
	defer group.Wait()
	defer cancel()

	hasChainState := func() bool {
		view, err := network.Nodes[0].GetEpoch(7)
		return err == nil && view.Cancelled && view.State == api.StateCertified && network.Nodes[0].GetStatus().RegistryHeight == 10
	}
	nodetest.WaitUntil(t, "the node has the chain's state", hasChainState)
	require.NoError(t, network.Nodes[0].Stop())
	require.NoError(t, os.RemoveAll(network.Configs[0].DataDirectory))
	if oldToken := network.Nodes[0].Token; network.StartNode(t, 0).Token == oldToken {
		t.Fatal("the empty disk has the old token")
	}
	nodetest.WaitUntil(t, "the empty disk has the chain's state", hasChainState)
}
