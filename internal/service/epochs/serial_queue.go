package epochs

import (
	"context"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
)

// serialQueue runs functions in order. They never wait for the disk or the network, so the queue stays short.
type serialQueue struct {
	added wakeup.Signal

	mutex     sync.Mutex
	functions []func()
}

func newSerialQueue() *serialQueue { return &serialQueue{added: wakeup.NewSignal()} }

// add never blocks.
func (q *serialQueue) add(function func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.functions = append(q.functions, function)
	q.added.Send()
}

// run returns when ctx ends.
func (q *serialQueue) run(ctx context.Context) {
	for q.added.Wait(ctx) {
		q.mutex.Lock()
		functions := q.functions
		q.functions = nil
		q.mutex.Unlock()
		for _, function := range functions {
			function()
		}
	}
}
