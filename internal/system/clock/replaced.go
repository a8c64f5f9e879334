package clock

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ReplaceWall returns a clock that takes the time of day from readWall, and everything else from base.
func ReplaceWall(base Clock, readWall func() time.Time) Clock {
	return replacedWallClock{base, readWall}
}

type replacedWallClock struct {
	Clock
	readWall func() time.Time
}

func (c replacedWallClock) Now() timing.Instant {
	reading := c.Clock.Now()
	reading.Wall = c.readWall().Round(0)
	return reading
}
