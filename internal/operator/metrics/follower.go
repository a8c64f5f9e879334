package metrics

import (
	"net/http"
	"strconv"
)

// FollowerSnapshot is a follower's state at one scrape.
type FollowerSnapshot struct {
	IsReady                                     bool
	ActiveEpoch, LatestRound, MissingRoundCount uint64
	SubscriberCount                             int
	Upstreams                                   []Upstream
}

// Upstream is one source of a follower.
type Upstream struct {
	IsSynced                 bool
	ErrorCount, InvalidCount uint64
}

// NewFollowerHandler is [NewHandler] for a follower.
func NewFollowerHandler(takeSnapshot func() FollowerSnapshot) http.Handler {
	return newHandler(func(w seriesWriter) { takeSnapshot().writeSeries(w) })
}

func (s FollowerSnapshot) writeSeries(w seriesWriter) {
	w.writeFlag("follower_ready", "1 if an upstream is synced.", s.IsReady)
	w.writeGauge("follower_active_epoch", "The highest trusted epoch.", float64(s.ActiveEpoch))
	w.writeGauge("follower_latest_round", "The highest round of the active epoch.", float64(s.LatestRound))
	w.writeGauge("follower_missing_rounds", "Missing rounds below the highest of each retained epoch.", float64(s.MissingRoundCount))
	w.writeGauge("follower_subscribers", "Open event streams.", float64(s.SubscriberCount))
	for index, upstream := range s.Upstreams {
		w := w.withLabel("upstream", strconv.Itoa(index+1))
		w.writeFlag("follower_upstream_synced", "1 if the last poll of the upstream succeeded.", upstream.IsSynced)
		w.writeCounter("follower_upstream_errors_total", "Polls that the upstream did not answer.", float64(upstream.ErrorCount))
		w.writeCounter("follower_upstream_invalid_total", "Replies and events that did not verify.", float64(upstream.InvalidCount))
	}
}
