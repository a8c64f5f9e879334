package reconciler_test

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// registryRecorder notes the method of each request for the registry.
type registryRecorder struct {
	http.Transport
	methods []string
	// lacksPatch makes the node answer PATCH with 405, as an earlier release does.
	lacksPatch bool
}

func (r *registryRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/validators" {
		r.methods = append(r.methods, request.Method)
	}
	if r.lacksPatch && request.Method == http.MethodPatch {
		request = request.Clone(request.Context())
		request.Method = http.MethodPost
	}
	return r.Transport.RoundTrip(request)
}

// replaceValidator changes the registry in place, which a caller of Reconcile may do between its calls.
func replaceValidator(registry *chain.Registry) {
	registry.Height++
	registry.Validators[len(registry.Validators)-1] = chain.Validator{ID: chain.ValidatorID{byte(registry.Height)}}
}

func TestReconcilerSendsOnlyTheChangeOfAKnownRegistry(t *testing.T) {
	network, reconciler, state := startNode(t)
	state.Registry.Validators = slices.Clone(state.Registry.Validators)
	recorder, node := &registryRecorder{}, network.Nodes[0]
	defer recorder.CloseIdleConnections()
	reconciler.HTTPClient = &http.Client{Transport: recorder}
	expectMethods := func(expected ...string) {
		t.Helper()
		recorder.methods = nil
		require.NoError(t, reconciler.Reconcile(t.Context(), state))
		if !slices.Equal(recorder.methods, expected) || node.GetStatus().RegistryHash != state.Registry.ComputeHash() {
			t.Fatalf("the methods are %v and the registry is %v, expected %v and %v", recorder.methods, node.GetValidators(), expected, state.Registry)
		}
	}
	expectMethods(http.MethodPut)
	replaceValidator(&state.Registry)
	expectMethods(http.MethodPatch)
	expectMethods()

	// Other content at the known height must not become the base of a change.
	require.NoError(t, node.ForceValidators(chain.Registry{Height: state.Registry.Height, Validators: state.Registry.Validators[1:]}))
	replaceValidator(&state.Registry)
	expectMethods(http.MethodPut)

	require.NoError(t, node.Stop())
	node = network.StartNode(t, 0)
	replaceValidator(&state.Registry)
	expectMethods(http.MethodPatch)

	require.NoError(t, node.Stop())
	require.NoError(t, os.RemoveAll(network.Configs[0].DataDirectory))
	node = network.StartNode(t, 0)
	expectMethods(http.MethodPut)

	recorder.lacksPatch = true
	replaceValidator(&state.Registry)
	expectMethods(http.MethodPatch, http.MethodPut)
}

// putCounter has only the methods of api.EmbeddedNode.
type putCounter struct {
	api.EmbeddedNode
	count *int
}

func (c putCounter) PutValidators(registry chain.Registry) error {
	*c.count++
	return c.EmbeddedNode.PutValidators(registry)
}

type patchingPutCounter struct {
	putCounter
	node *nodetest.Node
}

func (c patchingPutCounter) PatchValidators(change chain.RegistryChange) error {
	return c.node.PatchValidators(change)
}

func TestEmbeddedNodeGetsChangesOnlyIfItCanPatch(t *testing.T) {
	network, _, state := startNode(t)
	state.Registry.Validators = slices.Clone(state.Registry.Validators)
	node, count := network.Nodes[0], 0
	plain := putCounter{node.Node, &count}
	for expectedCount, embedded := range map[int]api.EmbeddedNode{3: plain, 1: patchingPutCounter{plain, node}} {
		count = 0
		reconciler := api.NewEmbeddedReconciler(embedded)
		for range 3 {
			replaceValidator(&state.Registry)
			require.NoError(t, reconciler.Reconcile(t.Context(), state))
		}
		if count != expectedCount || node.GetStatus().RegistryHash != state.Registry.ComputeHash() {
			t.Errorf("%T got %d whole registries and holds %v, expected %d and %v", embedded, count, node.GetValidators(), expectedCount, state.Registry)
		}
	}
}
