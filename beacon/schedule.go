package beacon

import (
	"math"
	"time"
)

// Schedule maps an epoch's rounds, from 1, to their due times.
type Schedule struct {
	// Start is the announcement's epoch_start.
	Start time.Time
	// Period is the announcement's beacon_period, or in protocol version 1 the network file's. It must be positive.
	Period time.Duration
}

// GetDueTime returns when round is due. A round that is more than 292 years after Start has that time.
func (s Schedule) GetDueTime(round uint64) time.Time {
	return s.Start.Add(time.Duration(min(round-1, uint64(math.MaxInt64/s.Period))) * s.Period)
}

// GetCurrentRound returns the highest round that is due at now, or 0. It ignores the epoch's end.
func (s Schedule) GetCurrentRound(now time.Time) uint64 {
	if now.Before(s.Start) {
		return 0
	}
	return uint64(now.Sub(s.Start)/s.Period) + 1
}
