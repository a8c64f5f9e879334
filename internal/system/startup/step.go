// Package startup runs the steps of a start so that none can block silently, for ever, or past a signal.
package startup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"
)

const (
	// ShortTimeout is for a step whose work does not grow with the stored data.
	ShortTimeout = time.Minute
	// LongTimeout is for a step that reads or migrates the stored data.
	LongTimeout = 30 * time.Minute

	logInterval = 5 * time.Second
	// cancellationTimeout is how long a cancelled step may take to return. One that is blocked in a system call cannot.
	cancellationTimeout = time.Second
)

// Step is one part of a start.
type Step struct {
	// Activity completes the sentence "the node is ...".
	Activity string
	Timeout  time.Duration
	Action   func(context.Context) error
}

// Run returns when Action does, or soon after ctx or the timeout has ended. It logs the activity while it waits.
// If Run fails, it calls cleanUp once Action has returned, which is after Run for an Action that is blocked.
func (s Step) Run(ctx context.Context, logger *slog.Logger, cleanUp func()) error {
	ctx, cancel := context.WithTimeoutCause(ctx, s.Timeout, fmt.Errorf("no result within %s: %w", s.Timeout, context.DeadlineExceeded))
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- s.Action(ctx) }()
	for elapsed := logInterval; ; elapsed += logInterval {
		select {
		case err := <-result:
			if err == nil {
				return nil
			}
			cleanUp()
			if ctx.Err() == nil {
				return err
			}
		case <-time.After(logInterval):
			logger.Warn("start is slow", "activity", s.Activity, "elapsed", elapsed, "timeout", s.Timeout)
			continue
		case <-ctx.Done():
			abandonAction(result, cleanUp)
		}
		return fmt.Errorf("%s: %w", s.Activity, context.Cause(ctx))
	}
}

func abandonAction(result <-chan error, cleanUp func()) {
	isClean := make(chan struct{})
	go func() {
		defer close(isClean)
		_ = <-result //nolint:staticcheck // The caller has reported why the action was abandoned.
		cleanUp()
	}()
	select {
	case <-isClean:
	case <-time.After(cancellationTimeout):
	}
}

// JoinActions returns an Action that runs actions in order, until one fails or its context ends.
func JoinActions(actions ...func() error) func(context.Context) error {
	return func(ctx context.Context) error {
		for _, action := range actions {
			if err := cmp.Or(action(), context.Cause(ctx)); err != nil {
				return err
			}
		}
		return nil
	}
}
