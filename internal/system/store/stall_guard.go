package store

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// StallTimeout is when a call is overdue. It passes in steps of stallInterval, of which a pause of the process uses up only one.
	StallTimeout  = 2 * time.Second
	stallInterval = 100 * time.Millisecond
	// maxOverdueCount is the number of overdue calls at which no other one starts.
	maxOverdueCount = 16
)

// ErrStalled means that the caller has stopped waiting for the disk.
var ErrStalled = errors.New("the disk does not respond")

// StallGuard is for a caller that has other work than the disk's, such as a connection's reader. A stall of any length
// delays that caller by less than four seconds in total. The zero value is ready for concurrent use.
type StallGuard struct{ overdueCount atomic.Int64 }

// CallGuarded returns the result of call, or [ErrStalled] after two seconds. call then continues in the background,
// and until it has returned, the guard's later calls get only stallInterval, or do not start. A nil guard always waits.
func CallGuarded[Result any](guard *StallGuard, call func() (Result, error)) (Result, error) {
	return CallWithin(guard, StallTimeout, call)
}

// CallWithin is [CallGuarded] with another timeout, which is a multiple of stallInterval.
func CallWithin[Result any](guard *StallGuard, timeout time.Duration, call func() (Result, error)) (none Result, _ error) {
	if guard == nil {
		return call()
	}
	intervalCount := int(timeout / stallInterval)
	if overdueCount := guard.overdueCount.Load(); overdueCount >= maxOverdueCount {
		return none, ErrStalled
	} else if overdueCount > 0 {
		intervalCount = 1
	}
	var result Result
	var err error
	finished, abandoned := make(chan struct{}), make(chan struct{})
	go func() {
		result, err = call()
		select {
		case finished <- struct{}{}:
		case <-abandoned:
			guard.overdueCount.Add(-1)
		}
	}()
	for range intervalCount {
		select {
		case <-finished:
			return result, err
		case <-time.After(stallInterval):
		}
	}
	guard.overdueCount.Add(1)
	close(abandoned)
	return none, ErrStalled
}
