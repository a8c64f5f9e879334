package apiserver

import (
	"net/http"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

// Follower is the part of a follower that its routes call.
type Follower interface {
	Beacon
	Proofs
	GetAnnouncement(epoch uint64) (*chain.Announcement, error)
	GetHealth() api.Health
	CheckReady() error
}

// FollowerConfig lists the inputs of a follower's handlers.
type FollowerConfig struct {
	Follower Follower
	Events   *events.Broker
	Clock    clock.Clock
	Metrics  http.Handler
}

// NewFollowerHandler serves the public read routes. It holds nothing private, so it needs no token and accepts any host name.
func NewFollowerHandler(config FollowerConfig) http.Handler {
	follower := config.Follower
	router := newRouter(slices.Concat(
		listMonitoringRoutes(follower.CheckReady, config.Metrics), listBeaconRoutes(follower, config.Clock), listProofRoutes(follower),
		[]Route{
			{http.MethodGet, "/v1/epochs/{epoch}/announcement", limitMemory(serveEpochValue(follower.GetAnnouncement))},
			{http.MethodGet, "/v1/health", serveValue(follower.GetHealth)},
			{http.MethodGet, "/v1/events", crossOriginHandler{streamEvents(config.Events)}},
		}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setDefaultHeaders(writer.Header())
		router.ServeHTTP(writer, request)
	})
}
