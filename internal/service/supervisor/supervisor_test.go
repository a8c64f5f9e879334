package supervisor_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
)

var errService = errors.New("service error")

func TestFailedServiceStopsTheOthersAndClosersRunOnceInReverse(t *testing.T) {
	var steps []string
	recordStep := func(step string) func() error {
		return func() error {
			steps = append(steps, step)
			return nil
		}
	}
	s := supervisor.New(supervisor.Config{
		OnStart: func() { steps = append(steps, "start") },
		OnStop:  func() { steps = append(steps, "stop") },
	})
	s.AddClosers(recordStep("first closer"), recordStep("second closer"))
	s.AddServices(func(context.Context) error { return errService }, func(ctx context.Context) error {
		<-ctx.Done()
		return recordStep("other service")()
	})
	if err := s.Run(t.Context()); !errors.Is(err, errService) {
		t.Errorf("Run returned %v, expected %v", err, errService)
	}
	require.NoError(t, errors.Join(s.Close(), s.Close()))
	if expected := []string{"start", "other service", "stop", "second closer", "first closer"}; !slices.Equal(steps, expected) {
		t.Errorf("steps are %q, expected %q", steps, expected)
	}
}

func TestStopEndsAWaitingCallAndReplacesOnlyStopErrors(t *testing.T) {
	errOther := errors.New("other error")
	for returned, expected := range map[error]error{
		nil: nil, context.Canceled: supervisor.ErrStopped, errService: supervisor.ErrStopped, errOther: errOther,
	} {
		s := supervisor.New(supervisor.Config{StopErrors: []error{errService}})
		err := s.Execute(t.Context(), func(ctx context.Context) error {
			require.NoError(t, s.Close())
			<-ctx.Done()
			return returned
		})
		if !errors.Is(err, expected) {
			t.Errorf("the call returned %v and Execute %v, expected %v", returned, err, expected)
		}
		if err := s.Execute(t.Context(), func(context.Context) error { return nil }); !errors.Is(err, supervisor.ErrStopped) {
			t.Errorf("Execute returned %v after the stop, expected %v", err, supervisor.ErrStopped)
		}
	}
}
