// Package clocktest provides the clock of tests that run in a synctest bubble.
package clocktest

import (
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

// startMutex serializes the starts of timers. In a bubble, the Go runtime fires a timer that is already due on the
// goroutine that starts it, with one race context per bubble. Two concurrent starts crash the race detector.
var startMutex sync.Mutex

// New returns the system clock with serialized timer starts.
func New() clock.Clock { return bubbleClock{clock.NewSystem()} }

type bubbleClock struct{ clock.System }

func (c bubbleClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	startMutex.Lock()
	defer startMutex.Unlock()
	return bubbleTimer{c.System.AfterFunc(delay, callback)}
}

type bubbleTimer struct{ clock.Timer }

func (t bubbleTimer) Reset(delay time.Duration) bool {
	startMutex.Lock()
	defer startMutex.Unlock()
	return t.Timer.Reset(delay)
}
