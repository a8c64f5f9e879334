// The validator and its dependencies take longer to compile than all tests of this package take to run.

//go:build e2e

package tuvara_test

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/apiserver"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// loadOperations returns the operations of the OpenAPI file by method and path.
// It closes every object schema, so that a field that the file omits fails validation.
func loadOperations(t *testing.T) map[string]*routers.Route {
	document, err := openapi3.NewLoader().LoadFromFile("api/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	schemas := slices.Collect(maps.Values(document.Components.Schemas))
	for _, response := range document.Components.Responses {
		schemas = append(schemas, response.Value.Content["application/json"].Schema)
	}
	for _, schema := range schemas {
		schema.Value.WithoutAdditionalProperties()
	}
	operations := map[string]*routers.Route{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			operations[method+" "+path] = &routers.Route{Spec: document, Path: path, PathItem: item, Method: method, Operation: operation}
		}
	}
	return operations
}

func validateExchange(t *testing.T, operation *routers.Route, reply exchange, expectedStatusCode int) {
	t.Helper()
	request := reply.request.Clone(t.Context())
	request.Body, _ = request.GetBody()
	input := &openapi3filter.RequestValidationInput{Request: request, Route: operation}
	err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: reply.statusCode, Header: reply.header, Body: io.NopCloser(strings.NewReader(reply.body)),
		Options: &openapi3filter.Options{ExcludeResponseBody: reply.header.Get("Content-Type") == "text/event-stream"},
	})
	if body := operation.Operation.RequestBody; body != nil {
		err = errors.Join(err, openapi3filter.ValidateRequestBody(t.Context(), input, body.Value))
	}
	if err != nil || reply.statusCode != expectedStatusCode {
		t.Errorf("%s %s: status %d, expected %d; body %.300s; validation: %v", operation.Method, operation.Path, reply.statusCode, expectedStatusCode, reply.body, err)
	}
}

func TestOpenAPIFileListsExactlyTheServedRoutes(t *testing.T) {
	var served []string
	for _, route := range apiserver.ListRoutes(apiserver.Config{Node: &tuvara.Node{}}) {
		served = append(served, route.Method+" "+route.Path)
	}
	slices.Sort(served)
	if documented := slices.Sorted(maps.Keys(loadOperations(t))); !slices.Equal(served, documented) {
		t.Errorf("served %q\ndocumented %q", served, documented)
	}
}

func TestRepliesMatchTheOpenAPIFile(t *testing.T) {
	t.Parallel()
	network, operations := nodetest.StartNetwork(t, 4), loadOperations(t)
	node := network.Nodes[0]
	anonymous := &nodetest.Node{Client: node.Client}
	announcement := network.NewAnnouncement(1, 4, time.Hour)
	bodies := map[string]string{
		"PUT /v1/epochs/{epoch}":       encodeJSON(t, announcement),
		"POST /v1/epochs/{epoch}/sign": `{"message":"00ff"}`,
		"POST /v1/node/sign":           `{"message":"00ff"}`,
		"PUT /v1/validators":           encodeJSON(t, chain.Registry{Height: 1, Validators: network.File.Validators}),
		"PATCH /v1/validators":         `{"height":2,"previous_height":1,"add":[],"remove":[]}`,
		"PUT /v1/node/addresses":       `{"addresses":["` + node.ListenAddress() + `"]}`,
	}
	const releaseCall = "PUT /v1/epochs/{epoch}/release"
	bodies[releaseCall] = `{"round":1}`
	const handoverCall = "GET /v1/epochs/{epoch}/handover"
	bodies["PUT /v1/epochs/{epoch}/messages/{index}"] = `{"message":"00ff"}`
	epoch := "1"
	var info api.BeaconInfo
	checkCall := func(caller *nodetest.Node, call string, expectedStatusCode int) {
		t.Helper()
		parameters := strings.NewReplacer("{epoch}", epoch, "{round}", "1", "{index}", "1", "{id}", node.ID().String(), "{profile}", "heap", "{chain_hash}", info.Hash.String())
		validateExchange(t, operations[call], sendRequest(t, caller, node.APIAddress(), parameters.Replace(call), bodies[call]), expectedStatusCode)
	}

	checkCall(node, "GET /v1/epochs", http.StatusOK)
	checkCall(node, "GET /v1/status", http.StatusOK)
	checkCall(node, "GET /v1/epochs/{epoch}", http.StatusNotFound)
	checkCall(node, "DELETE /v1/epochs/{epoch}", http.StatusNotFound)
	checkCall(node, "PUT /v1/epochs/{epoch}", http.StatusOK)
	checkCall(node, "GET /v1/epochs/{epoch}", http.StatusOK)
	checkCall(node, "POST /v1/epochs/{epoch}/sign", http.StatusConflict)

	startEpoch(t, network, announcement)
	nodetest.WaitUntil(t, "epoch 1 has a round", func() bool { return node.GetStatus().LatestRound != nil })
	info, err := node.GetBeaconInfo(1)
	require.NoError(t, err)
	bodies["PUT /v1/epochs/{epoch}/certificate"] = sendRequest(t, node, node.APIAddress(), "GET /v1/epochs/1/certificate", "").body
	for _, member := range network.Nodes {
		require.NoError(t, member.ReleaseMessage(t.Context(), 1, 1, []byte{0x00, 0xff}))
	}
	nodetest.WaitUntil(t, "the message is signed", func() bool {
		_, err := node.GetMessage(t.Context(), 1, 1)
		return err == nil
	})
	// The descending order cancels the epoch last.
	for _, call := range slices.Backward(slices.Sorted(maps.Keys(operations))) {
		if operations[call].Operation.Security == nil {
			checkCall(anonymous, call, cmp.Or(map[string]int{handoverCall: http.StatusNotFound}[call], http.StatusOK))
		} else {
			checkCall(anonymous, call, http.StatusUnauthorized)
			checkCall(node, call, cmp.Or(map[string]int{releaseCall: http.StatusConflict}[call], http.StatusOK))
		}
	}

	checkCall(node, "PATCH /v1/validators", http.StatusConflict)

	epoch = "2"
	chainPaced := network.NewVersion2Announcement(2, 4, time.Hour, chain.ChainPaced)
	bodies["PUT /v1/epochs/{epoch}"] = encodeJSON(t, chainPaced)
	nodetest.AnnounceEpoch(t, chainPaced, network.Nodes...)
	releaseRound(t, 2, 1, network.Nodes...)
	waitForRound(t, 2, 1, node)
	for _, call := range []string{
		releaseCall, "PUT /v1/epochs/{epoch}", "GET /v1/epochs/{epoch}", "GET /v1/epochs/{epoch}/announcement", "GET /v1/epochs/{epoch}/certificate",
		"GET /v1/epochs/{epoch}/beacon/public/latest", "GET /v1/epochs/{epoch}/beacon/health", "GET /v1/beacon/latest", "GET /v1/status",
	} {
		checkCall(node, call, http.StatusOK)
	}
	for _, suffix := range []string{"info", "chains", "{chain_hash}/info", "{chain_hash}/public/{round}"} {
		checkCall(node, "GET /v1/epochs/{epoch}/beacon/"+suffix, http.StatusConflict)
	}

	epoch = "3"
	successor := network.NewVersion2Announcement(3, 4, time.Hour, chain.ChainPaced)
	successor.ProtocolVersion = chain.ProtocolVersion3
	nodetest.AnnounceEpoch(t, successor, network.Nodes...)
	releaseRound(t, 3, 1, network.Nodes...)
	nodetest.WaitUntil(t, "the handover is signed", func() bool {
		_, err := node.GetHandover(t.Context(), 3)
		return err == nil
	})
	checkCall(anonymous, handoverCall, http.StatusOK)
	checkCall(anonymous, "GET /v1/handovers", http.StatusOK)
}
