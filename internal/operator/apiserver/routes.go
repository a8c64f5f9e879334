package apiserver

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

// Node is the part of tuvara.Node that the routes call.
type Node interface {
	Beacon
	Proofs
	AnnounceEpoch(ctx context.Context, announcement *chain.Announcement) (chain.Hash, error)
	CancelEpoch(ctx context.Context, epoch uint64) error
	PutCertificate(ctx context.Context, certificate *chain.Certificate) error
	ReleaseRound(ctx context.Context, epoch, round uint64) (uint64, error)
	ReleaseCeremonyRound(ctx context.Context, epoch, round uint64, ceremonyID chain.Hash) (uint64, error)
	ReleaseMessage(ctx context.Context, epoch, index uint64, message []byte) error
	GetEpoch(epoch uint64) (api.Epoch, error)
	ListEpochs(limit int) ([]api.EpochSummary, error)
	GetAnnouncement(epoch uint64) (*chain.Announcement, error)
	GetCertificate(epoch uint64) (*chain.Certificate, error)
	GetEvidence(epoch uint64) ([]api.Evidence, error)
	GetTranscript(epoch uint64) ([]api.SignedMessage, error)
	SignShares(epoch uint64, message []byte) ([]beacon.Partial, error)
	SignStatement(message []byte) api.StatementReply
	PutValidators(registry chain.Registry) error
	PatchValidators(change chain.RegistryChange) error
	ForceValidators(registry chain.Registry) error
	GetValidators() chain.Registry
	GetAddresses() []api.AddressRecord
	GetAddress(id chain.ValidatorID) (api.AddressRecord, error)
	PutAddresses(ctx context.Context, addresses []string) (api.AddressRecord, error)
	GetPeers() []api.Peer
	GetStatus() api.Status
	GetHealth() api.Health
	CheckReady() error
	RunChecks(ctx context.Context) ([]api.Check, error)
	ListProfiles() []string
	GetProfile(ctx context.Context, request api.ProfileRequest) ([]byte, error)
}

// Config lists the inputs of the handlers.
type Config struct {
	Node    Node
	Events  *events.Broker
	Clock   clock.Clock
	Metrics http.Handler
	Token   string
	// AllowedHosts are the DNS names, besides localhost, that a request without the token may have in its Host header.
	AllowedHosts []string
}

// Route is one operation of the API.
type Route struct {
	Method  string
	Path    string
	handler http.Handler
}

// ListRoutes returns every operation of the API.
func ListRoutes(config Config) []Route {
	h := handlers{config.Node}
	return slices.Concat(listMonitoringRoutes(h.node.CheckReady, config.Metrics), listBeaconRoutes(h.node, config.Clock), listProofRoutes(config.Node), listProfileRoutes(h), []Route{
		{http.MethodGet, "/v1/epochs", limitMemory(serveJSON(h.listEpochs), "limit")},
		{http.MethodGet, "/v1/epochs/{epoch}", limitMemory(serveEpochValue(h.node.GetEpoch))},
		{http.MethodPut, "/v1/epochs/{epoch}", serveEpochJSON(h.announceEpoch)},
		{http.MethodDelete, "/v1/epochs/{epoch}", serveEpochJSON(h.cancelEpoch)},
		{http.MethodGet, "/v1/epochs/{epoch}/announcement", limitMemory(serveEpochValue(h.node.GetAnnouncement))},
		{http.MethodGet, "/v1/epochs/{epoch}/certificate", crossOriginHandler{limitMemory(serveEpochValue(h.node.GetCertificate))}},
		{http.MethodPut, "/v1/epochs/{epoch}/certificate", serveEpochJSON(h.putCertificate)},
		{http.MethodPut, "/v1/epochs/{epoch}/release", serveEpochJSON(h.releaseRound)},
		{http.MethodPut, "/v1/epochs/{epoch}/messages/{index}", serveEpochJSON(h.releaseMessage)},
		{http.MethodGet, "/v1/epochs/{epoch}/evidence", limitMemory(serveEpochJSON(h.getEvidence))},
		{http.MethodGet, "/v1/epochs/{epoch}/transcript", limitMemory(serveEpochJSON(h.getTranscript))},
		{http.MethodPost, "/v1/epochs/{epoch}/sign", serveEpochJSON(h.signMessage)},
		{http.MethodGet, "/v1/validators", limitMemory(serveValue(h.node.GetValidators))},
		{http.MethodPut, "/v1/validators", serveJSON(h.putValidators)},
		{http.MethodPatch, "/v1/validators", serveJSON(h.patchValidators)},
		{http.MethodGet, "/v1/addresses", limitMemory(serveJSON(h.getAddresses))},
		{http.MethodGet, "/v1/addresses/{id}", serveJSON(h.getAddress)},
		{http.MethodPut, "/v1/node/addresses", serveJSON(h.putAddresses)},
		{http.MethodPost, "/v1/node/sign", serveJSON(h.signStatement)},
		{http.MethodGet, "/v1/node/checks", serveJSON(h.runChecks)},
		{http.MethodGet, "/v1/peers", limitMemory(serveJSON(h.getPeers))},
		{http.MethodGet, "/v1/status", shareReply(serveValue(h.node.GetStatus))},
		{http.MethodGet, "/v1/health", shareReply(serveValue(h.node.GetHealth))},
		{http.MethodGet, "/v1/events", limitAnonymousStreams(streamEvents(config.Events))},
	})
}

func listMonitoringRoutes(checkReady func() error, metrics http.Handler) []Route {
	healthy := api.HealthReply{OK: true}
	return []Route{
		{http.MethodGet, "/livez", serveValue(func() api.HealthReply { return healthy })},
		{http.MethodGet, "/readyz", serveJSON(func(*http.Request) (api.HealthReply, error) { return healthy, checkReady() })},
		{http.MethodGet, "/metrics", shareReply(metrics)},
	}
}

// NewHandler serves the whole API.
func NewHandler(config Config) http.Handler {
	return newAccessControl(config.Token, config.AllowedHosts, newRouter(append(ListRoutes(config), listPageRoutes()...)))
}

// NewMonitoringHandler serves only /livez, /readyz and /metrics, under any host name.
func NewMonitoringHandler(config Config) http.Handler {
	return newRouter(listMonitoringRoutes(config.Node.CheckReady, config.Metrics))
}

// methodRouter selects among the handlers of one path.
type methodRouter map[string]http.Handler

func (r methodRouter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if _, err := url.ParseQuery(request.URL.RawQuery); err != nil {
		writeError(writer, api.Errorf(api.ErrMalformed, "query: %w", err))
		return
	}
	handler := r[request.Method]
	switch request.Method {
	case http.MethodGet:
	case http.MethodHead:
		handler = r[http.MethodGet]
	case http.MethodOptions:
		if public, isPublic := r[http.MethodGet].(crossOriginHandler); isPublic {
			handler = public
		}
	default:
		// A client that closes its sending side cancels the context, but still reads the reply, which must say what was stored.
		// The node ends its calls when it stops.
		request = request.WithContext(context.WithoutCancel(request.Context()))
	}
	if handler != nil {
		handler.ServeHTTP(writer, request)
		return
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(r)), ", ")
	writer.Header().Set("Allow", allowed)
	writeJSON(writer, http.StatusMethodNotAllowed, api.ErrorReply{Error: fmt.Sprintf("method %.80q: expected %s", request.Method, allowed)})
}

// newRouter writes its own 404 and 405 replies, because those of http.ServeMux are plain text.
func newRouter(routes []Route) http.Handler {
	// One ServeMux refuses {chain_hash}/info beside public/{round}, because both match public/info.
	router, fallback, methodsByPath := http.NewServeMux(), http.NewServeMux(), map[string]methodRouter{}
	router.Handle("/", fallback)
	for _, route := range routes {
		if methodsByPath[route.Path] == nil {
			methodsByPath[route.Path] = methodRouter{}
		}
		methodsByPath[route.Path][route.Method] = route.handler
	}
	for path, methods := range methodsByPath {
		switch {
		case strings.HasPrefix(path, drandChainPath):
			fallback.Handle(path, methods)
		case strings.HasSuffix(path, "/"):
			router.Handle(path+"{$}", methods)
		default:
			router.Handle(path, methods)
		}
	}
	fallback.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeError(writer, api.Errorf(api.ErrNotFound, "path %.80q does not exist", request.URL.Path))
	})
	return router
}
