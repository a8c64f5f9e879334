package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
)

// roundTripMeter measures how long the members take to answer, so that a committee on overloaded machines or slow links
// does not fail f+1 views before its hop time doubles.
type roundTripMeter struct {
	// replies holds the members that have answered since startedAt. It is nil between samples.
	replies   *committee.Set
	startedAt time.Duration
	samples   [2]time.Duration
}

// getEstimate returns the lower of the last two samples, because one may have spanned a pause or a partition.
func (m *roundTripMeter) getEstimate() time.Duration {
	return min(m.samples[0], m.samples[1])
}

func (m *roundTripMeter) startSample(now time.Duration, members *committee.Committee) {
	if m.replies == nil {
		m.replies = members.NewSet()
		m.startedAt = now
	}
}

func (m *roundTripMeter) finishSample(now time.Duration) time.Duration {
	m.replies = nil
	m.samples = [2]time.Duration{m.samples[1], min(now-m.startedAt, maxRoundTrip)}
	return m.samples[1]
}
