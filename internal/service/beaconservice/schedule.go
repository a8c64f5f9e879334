package beaconservice

import (
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// roundSchedule maps one epoch's rounds, 1 to lastRound, to wall-clock times.
type roundSchedule struct {
	start     time.Time
	period    time.Duration
	lastRound uint64
}

func (s *Service) newSchedule(announcement *chain.Announcement) roundSchedule {
	schedule := roundSchedule{start: announcement.EpochStart, period: s.config.Network.BeaconPeriod}
	length := time.Duration(math.MaxInt64)
	if end, ok := s.config.Epochs.EpochEnd(announcement.Epoch); ok {
		length = end.Sub(schedule.start)
	}
	// A node that was down for a whole scheduled epoch lacks the announcement that ended this one.
	if s.config.Network.Schedule != nil {
		length = min(length, s.config.Network.Schedule.EpochLength)
	}
	if length > 0 {
		schedule.lastRound = uint64((length-1)/schedule.period) + 1
	}
	return schedule
}

func (r roundSchedule) hasRound(round uint64) bool { return round >= 1 && round <= r.lastRound }

// roundTime returns when round is due. hasRound(round) must hold.
func (r roundSchedule) roundTime(round uint64) time.Time {
	return r.start.Add(time.Duration(round-1) * r.period)
}

// currentRound returns the highest round that is due at now, or 0.
func (r roundSchedule) currentRound(now time.Time) uint64 {
	if now.Before(r.start) {
		return 0
	}
	return min(uint64(now.Sub(r.start)/r.period)+1, r.lastRound)
}
