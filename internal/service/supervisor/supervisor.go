// Package supervisor runs a node's services, and stops all of them when one returns. No call into a service outlasts that stop.
package supervisor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
)

// ErrStopped is the result of a call to a node that has stopped. It matches api.ErrUnavailable.
var ErrStopped = api.Errorf(api.ErrUnavailable, "the node has stopped")

// Config configures a Supervisor.
type Config struct {
	// OnStart is called before the services start, and OnStop after all of them have returned.
	OnStart, OnStop func()
	// StopErrors are what the services return once they have stopped. Call replaces them with ErrStopped.
	StopErrors []error
}

// Supervisor is safe for concurrent use, except for AddServices and AddClosers, which must precede Run and Close.
type Supervisor struct {
	config   Config
	services []func(context.Context) error
	closers  []func() error

	// lifetime ends with ErrStopped on request, or with the first error that stops the node.
	lifetime   context.Context
	stop       context.CancelCauseFunc
	hasStarted atomic.Bool
	// runMutex is held while services run, so that Close waits for them.
	runMutex sync.Mutex
}

// New returns a Supervisor without services.
func New(config Config) *Supervisor {
	s := &Supervisor{config: config}
	s.config.StopErrors = append([]error{context.Canceled}, config.StopErrors...)
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	return s
}

// AddServices adds functions that Run calls concurrently. Each must return when its context ends.
func (s *Supervisor) AddServices(services ...func(context.Context) error) {
	s.services = append(s.services, services...)
}

// AddClosers adds functions that Close calls in reverse order.
func (s *Supervisor) AddClosers(closers ...func() error) { s.closers = append(s.closers, closers...) }

// Run returns nil after ctx has ended or Close was called, and otherwise the first error of a service or of Fail. It runs only once.
func (s *Supervisor) Run(ctx context.Context) error {
	wasStarted := s.hasStarted.Swap(true)
	if wasStarted {
		return errors.New("the node has already been run: open a new one")
	}
	s.runMutex.Lock()
	defer s.runMutex.Unlock()
	defer context.AfterFunc(ctx, func() { s.stop(ErrStopped) })()
	var err error
	if s.lifetime.Err() == nil {
		err = s.runServices()
	}
	if cause := context.Cause(s.lifetime); !errors.Is(cause, ErrStopped) {
		return cause
	}
	return err
}

// runServices returns the first error of a service, also of one that fails while it stops.
func (s *Supervisor) runServices() error {
	s.config.OnStart()
	defer s.config.OnStop()
	var group errgroup.Group
	for _, runService := range s.services {
		group.Go(func() error {
			err := runService(s.lifetime)
			s.stop(cmp.Or(err, ErrStopped))
			return err
		})
	}
	return group.Wait()
}

// Fail stops the services, and makes Run return err unless they were already stopping.
func (s *Supervisor) Fail(err error) { s.stop(err) }

// Close stops the services, waits for Run, and calls each closer once. It may be called more than once, and without Run.
func (s *Supervisor) Close() (err error) {
	s.stop(ErrStopped)
	s.runMutex.Lock()
	defer s.runMutex.Unlock()
	for _, closePart := range slices.Backward(s.closers) {
		err = errors.Join(err, closePart())
	}
	s.closers = nil
	return err
}

// CheckRunning returns the reason why the services do not run, or nil.
func (s *Supervisor) CheckRunning() error {
	switch {
	case s.lifetime.Err() != nil:
		return ErrStopped
	case !s.hasStarted.Load():
		return api.Errorf(api.ErrUnavailable, "the node has not started")
	}
	return nil
}

// Execute is Call for a function without a result.
func (s *Supervisor) Execute(ctx context.Context, call func(context.Context) error) error {
	if s.lifetime.Err() != nil {
		return ErrStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	err := call(ctx)
	if s.lifetime.Err() != nil && slices.ContainsFunc(s.config.StopErrors, func(target error) bool { return errors.Is(err, target) }) {
		return ErrStopped
	}
	return err
}

// Call runs call with a context that also ends when the node stops, so that no caller waits for a stopped service.
// It works before Run, and is ErrStopped after the stop.
func Call[Result any](ctx context.Context, s *Supervisor, call func(context.Context) (Result, error)) (result Result, err error) {
	err = s.Execute(ctx, func(ctx context.Context) (callError error) {
		result, callError = call(ctx)
		return callError
	})
	return result, err
}

// Read is Call for a function of one argument, without a context.
func Read[Argument, Result any](s *Supervisor, read func(Argument) (Result, error), argument Argument) (Result, error) {
	return Call(context.Background(), s, func(context.Context) (Result, error) { return read(argument) })
}
