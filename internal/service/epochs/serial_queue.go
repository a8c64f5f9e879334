package epochs

import (
	"context"
	"sync"
)

// signal wakes a goroutine. Wakeups coalesce in its one-element buffer.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns false once ctx has ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-s:
	}
	return ctx.Err() == nil
}

// serialQueue runs functions in order. They never wait for the disk or the network, so the queue stays short.
type serialQueue struct {
	added signal

	mutex     sync.Mutex
	functions []func()
}

func newSerialQueue() *serialQueue { return &serialQueue{added: newSignal()} }

// add never blocks.
func (q *serialQueue) add(function func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.functions = append(q.functions, function)
	q.added.send()
}

// run returns when ctx ends.
func (q *serialQueue) run(ctx context.Context) {
	for q.added.wait(ctx) {
		q.mutex.Lock()
		functions := q.functions
		q.functions = nil
		q.mutex.Unlock()
		for _, function := range functions {
			function()
		}
	}
}
