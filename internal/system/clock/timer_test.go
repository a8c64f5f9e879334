package clock

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

func TestWakeTimerFollowsLastDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, calls := NewSystem(), make(chan time.Duration, 8)
		timer := NewWakeTimer(source, func() { calls <- source.Now().Monotonic })
		for _, deadlines := range [][]timing.Deadline{
			{}, // A new timer is not armed.
			{timing.NewDeadline(11 * time.Hour), timing.NewDeadline(12 * time.Hour)},
			{timing.NewDeadline(12 * time.Hour)}, // A deadline that has expired can be set again.
			{timing.NewDeadline(31 * time.Hour), {}},
		} {
			for _, deadline := range deadlines {
				timer.SetDeadline(deadline)
			}
			time.Sleep(10 * time.Hour)
		}
		var callTimes []time.Duration
		for len(calls) > 0 {
			callTimes = append(callTimes, <-calls)
		}
		if expected := []time.Duration{12 * time.Hour, 20 * time.Hour}; !slices.Equal(callTimes, expected) {
			t.Errorf("the callback ran at %v, expected %v", callTimes, expected)
		}
	})
}

// slowClock runs each timer after twice its delay.
type slowClock struct{ System }

func (c slowClock) AfterFunc(delay time.Duration, callback func()) Timer {
	return c.System.AfterFunc(2*delay, callback)
}

func TestWithTimeoutUsesGivenClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := slowClock{NewSystem()}
		ctx, cancel := WithTimeout(t.Context(), source, time.Second)
		defer cancel()
		<-ctx.Done()
		if elapsed := source.Now().Monotonic; elapsed != 2*time.Second || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("the context ended after %s with %v, expected 2s and context.DeadlineExceeded", elapsed, context.Cause(ctx))
		}
	})
}
