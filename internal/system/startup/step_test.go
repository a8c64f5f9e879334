package startup

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedStepIsLoggedAndTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		var isClean atomic.Bool
		unblock := make(chan error)
		step := Step{Activity: "reading a pipe", Timeout: ShortTimeout, Action: func(context.Context) error { return <-unblock }}
		start := time.Now()
		err := step.Run(t.Context(), slog.New(slog.NewTextHandler(&log, nil)), func() { isClean.Store(true) })
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), step.Activity) || time.Since(start) != ShortTimeout+cancellationTimeout {
			t.Errorf("Run returned %v after %v, expected a timeout that names the activity", err, time.Since(start))
		}
		if !strings.Contains(log.String(), `activity="reading a pipe" elapsed=5s`) {
			t.Errorf("log lacks the activity:\n%s", log.String())
		}
		if isClean.Load() {
			t.Error("cleanUp ran beside the action")
		}
		unblock <- nil
		synctest.Wait()
		if !isClean.Load() {
			t.Error("cleanUp did not run after the action")
		}
	})
}
