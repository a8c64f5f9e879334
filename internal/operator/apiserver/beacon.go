package apiserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

const (
	drandBasePath      = "/v1/epochs/{epoch}/beacon"
	drandChainPath     = drandBasePath + "/{chain_hash}"
	immutableDirective = "public, max-age=604800, immutable"
)

// Beacon is the source of rounds: a validator or a follower.
type Beacon interface {
	GetLatestRound(ctx context.Context) (api.Round, error)
	GetBeaconHealth(epoch uint64) (api.BeaconHealth, error)
	GetBeaconInfo(epoch uint64) (api.BeaconInfo, error)
	GetLatestBeaconRound(ctx context.Context, epoch uint64) (api.BeaconRound, error)
	GetBeaconRound(ctx context.Context, epoch, round uint64) (api.BeaconRound, error)
}

// drandHandlers serve drand's HTTP API, version 1, below each epoch's base path.
type drandHandlers struct {
	source Beacon
	clock  clock.Clock
}

// drandRequest is a request for an existing beacon.
type drandRequest struct {
	*http.Request
	epoch uint64
	info  api.BeaconInfo
	// infoErr says why the epoch has no info. Its rounds may exist all the same, as those of a chain-paced epoch do.
	infoErr error
}

func listBeaconRoutes(source Beacon, clock clock.Clock) []Route {
	h := drandHandlers{source: source, clock: clock}
	routes := []Route{
		{http.MethodGet, "/v1/beacon/latest", serveJSON(h.getLatestRound)},
		{http.MethodGet, drandBasePath + "/chains", h.serveBeacon(h.serveChains)},
	}
	for _, base := range []string{drandBasePath, drandChainPath} {
		routes = append(routes, []Route{
			{http.MethodGet, base + "/info", h.serveBeacon(h.serveInfo)},
			{http.MethodGet, base + "/health", h.serveBeacon(h.serveHealth)},
			{http.MethodGet, base + "/public/latest", h.serveBeacon(h.serveLatestRound)},
			{http.MethodGet, base + "/public/{round}", h.serveBeacon(h.serveRound)},
		}...)
	}
	return allowAnyOrigin(routes)
}

func allowAnyOrigin(routes []Route) []Route {
	for index := range routes {
		routes[index].handler = crossOriginHandler{routes[index].handler}
	}
	return routes
}

// crossOriginHandler lets web pages read a route. Only routes whose content is public by design have it.
type crossOriginHandler struct{ next http.Handler }

func (h crossOriginHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	if request.Method != http.MethodOptions {
		h.next.ServeHTTP(writer, request)
		return
	}
	// A browser sends this preflight if the page sets a header, as drand-client does with User-Agent.
	writer.Header().Set("Access-Control-Allow-Headers", "*")
	writer.WriteHeader(http.StatusNoContent)
}

func (h drandHandlers) getLatestRound(request *http.Request) (api.Round, error) {
	return h.source.GetLatestRound(request.Context())
}

func (h drandHandlers) serveBeacon(serve func(http.ResponseWriter, drandRequest) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		resolved, err := h.resolveBeacon(request)
		if err == nil {
			err = serve(writer, resolved)
		}
		if err != nil {
			writeError(writer, err)
		}
	})
}

func (h drandHandlers) resolveBeacon(request *http.Request) (drandRequest, error) {
	epoch, err := parseNumber("epoch", request.PathValue("epoch"))
	if err != nil {
		return drandRequest{}, err
	}
	info, err := h.source.GetBeaconInfo(epoch)
	hash := request.PathValue("chain_hash")
	if hash == "" && (errors.Is(err, api.ErrConflict) || errors.Is(err, api.ErrUnavailable)) {
		return drandRequest{Request: request, epoch: epoch, infoErr: err}, nil
	}
	if err == nil && hash != "" && !strings.EqualFold(hash, info.Hash.String()) {
		err = api.Errorf(api.ErrNotFound, "chain hash is %.80q, expected %s for epoch %d", hash, info.Hash, epoch)
	}
	return drandRequest{Request: request, epoch: epoch, info: info}, err
}

func (drandHandlers) serveChains(writer http.ResponseWriter, request drandRequest) error {
	if request.infoErr != nil {
		return request.infoErr
	}
	writeJSON(writer, http.StatusOK, []chain.Hash{request.info.Hash})
	return nil
}

func (h drandHandlers) serveInfo(writer http.ResponseWriter, request drandRequest) error {
	if request.infoErr != nil {
		return request.infoErr
	}
	h.setCacheHeaders(writer, request, immutableDirective, 1)
	writeJSON(writer, http.StatusOK, request.info)
	return nil
}

// serveHealth includes the round numbers in an error reply too, as drand does.
func (h drandHandlers) serveHealth(writer http.ResponseWriter, request drandRequest) error {
	health, err := h.source.GetBeaconHealth(request.epoch)
	reply := struct {
		api.BeaconHealth
		Error string `json:"error,omitempty"`
	}{BeaconHealth: health}
	if err != nil {
		reply.Error = err.Error()
	}
	writeJSON(writer, api.StatusCode(err), reply)
	return nil
}

func (h drandHandlers) serveLatestRound(writer http.ResponseWriter, request drandRequest) error {
	round, err := h.source.GetLatestBeaconRound(request.Context(), request.epoch)
	if err != nil {
		return err
	}
	if request.infoErr == nil {
		expiresAt := request.getDueTime(round.Round + 1)
		lifetime := max(0, expiresAt.Sub(h.clock.Now().Wall))
		h.setCacheHeaders(writer, request, fmt.Sprintf("public, max-age=%d", min(int64(lifetime/time.Second), request.info.Period)), round.Round)
		writer.Header().Set("Expires", expiresAt.Format(http.TimeFormat))
	}
	writeJSON(writer, http.StatusOK, round)
	return nil
}

func (h drandHandlers) serveRound(writer http.ResponseWriter, request drandRequest) error {
	number, err := parseNumber("round", request.PathValue("round"))
	if err != nil {
		return err
	}
	if number == 0 {
		return h.serveLatestRound(writer, request)
	}
	round, err := h.source.GetBeaconRound(request.Context(), request.epoch, number)
	if err != nil {
		return err
	}
	h.setCacheHeaders(writer, request, immutableDirective, number)
	writeJSON(writer, http.StatusOK, round)
	return nil
}

func (r drandRequest) getDueTime(round uint64) time.Time {
	return time.Unix(r.info.GenesisTime+int64(round-1)*r.info.Period, 0).UTC()
}

// setCacheHeaders omits a Last-Modified in the future, which HTTP forbids. The info has one before its epoch's start.
func (h drandHandlers) setCacheHeaders(writer http.ResponseWriter, request drandRequest, directive string, round uint64) {
	writer.Header().Set("Cache-Control", directive)
	if dueAt := request.getDueTime(round); request.infoErr == nil && !dueAt.After(h.clock.Now().Wall) {
		writer.Header().Set("Last-Modified", dueAt.Format(http.TimeFormat))
	}
}
