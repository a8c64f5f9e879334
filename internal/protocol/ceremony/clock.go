package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// clockCheckInterval bounds how late a step of the wall clock is noticed, and the longest pause that can go unnoticed.
	clockCheckInterval = 5 * time.Second
	// stepTolerance is far above the slewing of a wall clock between two events.
	stepTolerance = time.Second
	// pauseTolerance is the lateness of a timer that counts as a pause. No connection times out within it.
	pauseTolerance = 5 * time.Second
)

// clockState holds the time of the current event, and what the sequence of those times says about this process.
type clockState struct {
	timing.Instant
	// stableSince is the monotonic time of the first event, or of the last pause or step of the wall clock.
	stableSince time.Duration
	// wakeAt is the last Output.WakeAt.
	wakeAt        timing.Deadline
	lag           timing.LagMeter
	commitLatency time.Duration
}

func (s *clockState) setTime(now timing.Instant) {
	isStepped := s.Wall.IsZero() || now.HasSteppedSince(s.Instant, stepTolerance)
	isPaused := false
	if s.wakeAt.IsDue(now.Monotonic) {
		delay := now.Monotonic - s.wakeAt.GetTime()
		s.lag.AddSample(now.Monotonic, delay)
		isPaused = delay > pauseTolerance
	}
	if isStepped || isPaused {
		s.stableSince = now.Monotonic
	}
	s.Instant = now
}

// getRedialEnd returns when this process has had the time to connect to every member that it can reach.
func (s *clockState) getRedialEnd() time.Duration { return s.stableSince + timing.RedialTime }

// getLocalLatency returns the delay that this machine adds to a message.
func (s *clockState) getLocalLatency() time.Duration {
	return s.commitLatency + s.lag.GetSustained()
}

// addWallDeadlines adds times of day, and a periodic check because the wall clock may step past them.
func (s *clockState) addWallDeadlines(wake *timing.Deadline, deadlines ...time.Time) {
	wake.ArmBy(s.Monotonic.Truncate(clockCheckInterval) + clockCheckInterval)
	for _, deadline := range deadlines {
		if delay := deadline.Sub(s.Wall); delay > 0 && delay <= clockCheckInterval {
			wake.ArmBy(s.Monotonic + delay)
		}
	}
}
