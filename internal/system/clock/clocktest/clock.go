// Package clocktest provides the clock of tests that run in a synctest bubble.
package clocktest

import (
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

// New returns the system clock, except that a callback without a delay bypasses the runtime's timers.
//
// In a bubble, the Go runtime fires a timer that is already due on the goroutine that starts it, with one race context per
// bubble. The race detector crashes if another goroutine, or the bubble's own, fires a timer at that moment.
func New() clock.Clock { return bubbleClock{clock.NewSystem()} }

type bubbleClock struct{ clock.System }

func (c bubbleClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	timer := bubbleTimer{c.System.AfterFunc(math.MaxInt64, callback), callback}
	timer.Reset(delay)
	return timer
}

type bubbleTimer struct {
	clock.Timer
	callback func()
}

func (t bubbleTimer) Reset(delay time.Duration) bool {
	if delay > 0 {
		return t.Timer.Reset(delay)
	}
	wasActive := t.Stop()
	go t.callback()
	return wasActive
}
