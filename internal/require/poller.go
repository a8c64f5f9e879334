package require

import "time"

// Poller waits for conditions that have no notification, on the real clock or on that of testing/synctest.
type Poller struct{ Interval, Timeout time.Duration }

// WaitUntil calls condition once per Interval, and fails the test if it does not return true within Timeout.
func (p Poller) WaitUntil(t TB, description string, condition func() bool) {
	t.Helper()
	for deadline, ticks := time.Now().Add(p.Timeout), time.Tick(p.Interval); !condition(); {
		if now := <-ticks; now.After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", p.Timeout, description)
		}
	}
}
