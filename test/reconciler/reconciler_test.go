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
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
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
	expectRequests("PATCH validators")
	state.Epochs[0].Cancelled, state.Epochs[0].Certificate = true, parseSample(t, "failure", chain.ParseCertificate)
	expectRequests("DELETE epochs/7", "PUT epochs/7/certificate")
	state.Epochs[0].Certificate = parseSample(t, "success", chain.ParseCertificate)
	expectRequests("PUT epochs/7/certificate")
}

func TestStateMayHaveMoreEpochsThanTheNodeLists(t *testing.T) {
	network, reconciler, state := startNode(t)
	state.Epochs = append(slices.Repeat(state.Epochs, 500), api.ChainEpoch{Announcement: *network.NewAnnouncement(8, 4, time.Hour)})
	require.NoError(t, reconciler.Reconcile(t.Context(), state))
	_, err := network.Nodes[0].GetEpoch(8)
	require.NoError(t, err)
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
	startReconciler(t, reconciler)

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

func addReleasedEpoch(network *nodetest.Network, state api.ChainState, round uint64) api.ChainState {
	announcement := network.NewVersion2Announcement(8, 4, time.Hour, chain.ChainPaced)
	state.Epochs = append(state.Epochs, api.ChainEpoch{Announcement: *announcement, ReleasedRound: round})
	return state
}

func startReconciler(t *testing.T, reconciler *api.Reconciler) {
	var group sync.WaitGroup
	group.Go(func() { reconciler.Run(t.Context()) })
	t.Cleanup(group.Wait)
}

func waitForReleaseMark(t *testing.T, node *nodetest.Node, expected uint64) {
	t.Helper()
	nodetest.WaitUntil(t, "the node has the release", func() bool {
		view, _ := node.GetEpoch(8)
		return view.ReleasedRound == expected
	})
}

func TestRunRepeatsTheReleaseAfterARestart(t *testing.T) {
	network, reconciler, state := startNode(t)
	reconciler.Interval = 10 * time.Millisecond
	reconciler.SetState(addReleasedEpoch(network, state, 5))
	startReconciler(t, reconciler)
	waitForReleaseMark(t, network.Nodes[0], 5)
	require.NoError(t, network.Nodes[0].Stop())
	waitForReleaseMark(t, network.StartNode(t, 0), 5)
}

// registryBlocker holds each PUT /v1/validators until its context ends, as a stalled disk does.
type registryBlocker struct {
	http.Transport
	blockedCount atomic.Int64
}

func (b *registryBlocker) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/validators" {
		b.blockedCount.Add(1)
		<-request.Context().Done()
	}
	return b.Transport.RoundTrip(request)
}

func TestReleaseOvertakesABlockedPass(t *testing.T) {
	network, reconciler, state := startNode(t)
	state = addReleasedEpoch(network, state, 1)
	state.Epochs = append(state.Epochs, api.ChainEpoch{Announcement: *network.NewVersion2Announcement(9, 4, time.Hour, chain.ChainPaced)})
	require.NoError(t, reconciler.Reconcile(t.Context(), state))
	blocker := &registryBlocker{}
	reconciler.HTTPClient = &http.Client{Transport: blocker}
	state.Registry.Height++
	reconciler.SetState(state)
	startReconciler(t, reconciler)
	nodetest.WaitUntil(t, "the pass is blocked", func() bool { return blocker.blockedCount.Load() == 1 })

	state.Epochs = slices.Clone(state.Epochs)
	state.Epochs[1].ReleasedRound = 2
	reconciler.SetState(state)
	waitForReleaseMark(t, network.Nodes[0], 2)

	// At a handover, one state raises the releases of two epochs.
	state.Epochs = slices.Clone(state.Epochs)
	state.Epochs[1].ReleasedRound, state.Epochs[2].ReleasedRound = 3, 1
	reconciler.SetState(state)
	waitForReleaseMark(t, network.Nodes[0], 3)
	if count := blocker.blockedCount.Load(); count != 1 {
		t.Errorf("the release arrived in pass %d, expected it during pass 1", count)
	}
}

func TestEmbeddedNodeNeedsNoHTTP(t *testing.T) {
	network := nodetest.NewNetwork(t, 4)
	network.Configs[0].APIAddress = ""
	node, err := tuvara.Open(network.Configs[0])
	require.NoError(t, err)
	defer node.Close()
	state := addReleasedEpoch(network, api.ChainState{Registry: chain.Registry{Height: 10, Validators: network.File.Validators}}, 3)
	require.NoError(t, api.NewEmbeddedReconciler(node).Reconcile(t.Context(), state))
	if view, err := node.GetEpoch(8); err != nil || view.ReleasedRound != 3 || node.GetValidators().Height != 10 {
		t.Errorf("mark %d, registry height %d and error %v; expected 3 and 10", view.ReleasedRound, node.GetValidators().Height, err)
	}
}

func TestOtherContentIsAConflictAfterASuccessfulPass(t *testing.T) {
	network, reconciler, state := startNode(t)
	require.NoError(t, reconciler.Reconcile(t.Context(), state))
	require.NoError(t, network.Nodes[0].Stop())
	require.NoError(t, os.RemoveAll(network.Configs[0].DataDirectory))
	node := network.StartNode(t, 0)
	require.NoError(t, node.Client.PutValidators(t.Context(), chain.Registry{Height: 10, Validators: network.File.Validators[:3]}))
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(7, 4, time.Hour), node)
	err := reconciler.Reconcile(t.Context(), state)
	if !errors.Is(err, api.ErrConflict) || !strings.Contains(err.Error(), "registry at height 10:") || !strings.Contains(err.Error(), "epoch 7:") {
		t.Fatalf("error is %v, expected conflicts of the registry and epoch 7", err)
	}
}

func TestConflictingEpochGetsNoRelease(t *testing.T) {
	network, reconciler, state := startNode(t)
	node := network.Nodes[0]
	nodetest.AnnounceEpoch(t, network.NewVersion2Announcement(8, 4, 2*time.Hour, chain.ChainPaced), node)
	for _, reconciler := range []*api.Reconciler{reconciler, api.NewEmbeddedReconciler(node.Node)} {
		err := reconciler.Reconcile(t.Context(), addReleasedEpoch(network, state, 5))
		if view, _ := node.GetEpoch(8); !errors.Is(err, api.ErrConflict) || view.ReleasedRound != 0 {
			t.Fatalf("error is %v and the mark is %d, expected a conflict and 0", err, view.ReleasedRound)
		}
	}
}

func TestCancellationOnTheNodeAloneIsAConflict(t *testing.T) {
	network, reconciler, state := startNode(t)
	require.NoError(t, reconciler.Reconcile(t.Context(), state))
	require.NoError(t, network.Nodes[0].CancelEpoch(t.Context(), 7))
	for laterCount := range uint64(5) {
		if err := reconciler.Reconcile(t.Context(), state); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("with %d later epochs on the node, the error is %v, expected a conflict", laterCount, err)
		}
		later := state.Epochs[0].Announcement
		later.Epoch += laterCount + 1
		later.EpochStart = later.EpochStart.Add(time.Duration(laterCount+1) * time.Hour)
		_, err := network.Nodes[0].AnnounceEpoch(t.Context(), &later)
		require.NoError(t, err)
	}
}

// listCounter counts the requests for a list of epochs.
type listCounter struct {
	http.Transport
	count int
}

func (c *listCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/epochs" {
		c.count++
	}
	return c.Transport.RoundTrip(request)
}

func TestNewEpochWaitsForNoLongerList(t *testing.T) {
	_, reconciler, state := startNode(t)
	counter := &listCounter{}
	reconciler.HTTPClient = &http.Client{Transport: counter}
	const epochCount = 6
	for range epochCount {
		require.NoError(t, reconciler.Reconcile(t.Context(), state))
		next := &state.Epochs[0].Announcement
		next.Epoch, next.EpochStart = next.Epoch+1, next.EpochStart.Add(time.Hour)
	}
	if counter.count != epochCount {
		t.Fatalf("%d passes have requested %d lists, expected one each", epochCount, counter.count)
	}
}

// requestDropper lets the next request hang until its context ends, as a dead HTTP/1.1 connection does.
type requestDropper struct {
	http.Transport
	dropsNextRequest atomic.Bool
	// path, unless it is empty, selects the request.
	path string
}

func (d *requestDropper) RoundTrip(request *http.Request) (*http.Response, error) {
	if (d.path == "" || d.path == request.URL.Path) && d.dropsNextRequest.Swap(false) {
		<-request.Context().Done()
	}
	return d.Transport.RoundTrip(request)
}

func TestPassOutlastsADeadConnection(t *testing.T) {
	require.E2E(t)
	network, reconciler, state := startNode(t)
	dropper := &requestDropper{}
	reconciler.HTTPClient = &http.Client{Transport: dropper}
	for index, state := range []api.ChainState{state, state, addReleasedEpoch(network, state, 1)} {
		require.NoError(t, reconciler.Reconcile(t.Context(), state))
		dropper.path = []string{"", "/v1/epochs", ""}[index]
		dropper.dropsNextRequest.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		require.NoError(t, reconciler.Reconcile(ctx, state))
	}
}
