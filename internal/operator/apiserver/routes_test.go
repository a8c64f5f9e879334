package apiserver

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
)

func serveRequest(ctx context.Context, handler http.Handler, method, path, token string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequestWithContext(ctx, method, "http://localhost"+path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	handler.ServeHTTP(recorder, request)
	return recorder
}

// slowNode needs a second for a status.
type slowNode struct {
	Node
	statusSlot chan struct{}
}

func (*slowNode) CancelEpoch(ctx context.Context, _ uint64) error { return ctx.Err() }

func (n *slowNode) GetStatus() api.Status {
	n.statusSlot <- struct{}{}
	defer func() { <-n.statusSlot }()
	status := api.Status{Time: time.Now()}
	<-time.After(time.Second)
	return status
}

// net/http cancels a request's context when the client closes its sending side.
func TestWriteCompletesAfterTheClientHalfCloses(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	reply := serveRequest(ctx, NewHandler(Config{Node: &slowNode{}, Token: "secret"}), http.MethodDelete, "/v1/epochs/1", "secret")
	if reply.Code != http.StatusOK {
		t.Errorf("reply is %d %s, expected 200", reply.Code, reply.Body)
	}
}

func TestEventStreamKeepsItsSlotUntilItsSubscriptionHasEnded(t *testing.T) {
	var broker events.Broker
	handler := NewHandler(Config{Node: &slowNode{}, Events: &broker, Token: "secret"})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for method, ctx := range map[string]context.Context{http.MethodHead: t.Context(), http.MethodGet: ended} {
		reply := serveRequest(ctx, handler, method, "/v1/events", "")
		if count := broker.CountSubscribers(); count != 0 || reply.Code != http.StatusOK {
			t.Errorf("%s: status is %d and %d subscriptions outlive their requests, expected 200 and 0", method, reply.Code, count)
		}
	}
}

func TestConcurrentReadersDoNotDelayAScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &slowNode{statusSlot: make(chan struct{}, 1)}
		handler := NewHandler(Config{Node: node, Token: "secret", Metrics: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, node.GetStatus().Time.UnixNano())
		})})
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 300 {
			readers.Go(func() { serveRequest(t.Context(), handler, http.MethodGet, "/v1/status", "") })
			readers.Go(func() { serveRequest(t.Context(), handler, http.MethodGet, "/metrics", "") })
		}
		start := <-time.After(time.Millisecond)
		reply := serveRequest(t.Context(), handler, http.MethodGet, "/metrics", "")
		if elapsed := time.Since(start); reply.Code != http.StatusOK || elapsed > 4*time.Second || reply.Body.String() < fmt.Sprint(start.UnixNano()) {
			t.Errorf("reply is %d %s after %s, expected 200 within 4 s, built after %d", reply.Code, reply.Body, elapsed, start.UnixNano())
		}
	})
}

func TestOnlyTheBeaconAnswersACORSPreflight(t *testing.T) {
	handler := NewHandler(Config{Node: &slowNode{}, Token: "secret"})
	for _, path := range []string{"/v1/beacon/latest", "/v1/epochs/1/beacon/info", "/v1/epochs/1/beacon/00/public/1", "/v1/epochs/1", "/v1/status"} {
		reply := serveRequest(t.Context(), handler, http.MethodOptions, path, "")
		isAllowed := reply.Code == http.StatusNoContent && reply.Header().Get("Access-Control-Allow-Headers") == "*"
		if expected := strings.Contains(path, "beacon"); isAllowed != expected || (reply.Header().Get("Access-Control-Allow-Origin") == "*") != expected {
			t.Errorf("%s: reply is %d with %v, expected an allowed preflight: %t", path, reply.Code, reply.Header(), expected)
		}
	}
}

func TestWebPageMayReadButNotWriteACertificate(t *testing.T) {
	handler := NewHandler(Config{Node: &slowNode{}, Token: "secret"})
	for method, expected := range map[string]string{http.MethodOptions: "*", http.MethodGet: "*", http.MethodPut: ""} {
		header := serveRequest(t.Context(), handler, method, "/v1/epochs/x/certificate", "").Header()
		if header.Get("Access-Control-Allow-Origin") != expected || header.Get("Access-Control-Allow-Methods") != "" {
			t.Errorf("%s has the headers %v, expected the allowed origin %q and no further method", method, header, expected)
		}
	}
}

// url.URL.Query drops such a parameter, which would skip the check that it asks for.
func TestUndecodableQueryIsMalformed(t *testing.T) {
	reply := serveRequest(t.Context(), NewHandler(Config{Node: &slowNode{}, Token: "secret"}), http.MethodGet, "/livez?limit=%zz", "")
	if reply.Code != http.StatusBadRequest {
		t.Errorf("reply is %d %s, expected 400", reply.Code, reply.Body)
	}
}
