package meshservice

import (
	"context"
	"sync"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
)

const (
	// A reader waits while its peer has more than maxQueuedBytes, which fits a dealing of 1,000 members and some votes. So a
	// frame above transport.LargeFrameSize keeps its slot until it is handled.
	maxQueuedBytes = 128 << 10
	// minEventSize limits a peer to 16 events, because its budget is charged only when they are handled.
	minEventSize = maxQueuedBytes / 16
)

// EventQueue takes slow events off the connections' readers, and runs them on one goroutine. A beacon frame then
// waits neither behind a dealing on its connection, nor in Go's run queue behind a thousand readers that each check one.
// The events of one peer keep their order, and the peers take turns.
type EventQueue struct {
	added wakeup.Signal

	mutex sync.Mutex
	// turns lists each value of peers that is not running.
	turns     []*peerEvents
	peers     map[chain.ValidatorID]*peerEvents
	isStopped bool
}

// peerEvents exists while a peer has events. The first one stays until it has run.
type peerEvents struct {
	peer      chain.ValidatorID
	events    []queuedEvent
	byteCount int
	// drained wakes the peer's reader. It uses EventQueue.mutex.
	drained sync.Cond
}

type queuedEvent struct {
	run  func()
	size int
}

// NewEventQueue returns a queue whose events wait until Run.
func NewEventQueue() *EventQueue {
	return &EventQueue{added: wakeup.NewSignal(), peers: map[chain.ValidatorID]*peerEvents{}}
}

// AddEvent returns when the peer is within its limit. run must not wait for the disk or the network.
func (q *EventQueue) AddEvent(peer chain.ValidatorID, size int, run func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStopped {
		return
	}
	queued := q.peers[peer]
	if queued == nil {
		queued = &peerEvents{peer: peer, drained: sync.Cond{L: &q.mutex}}
		q.peers[peer] = queued
		q.turns = append(q.turns, queued)
	}
	event := queuedEvent{run, max(size, minEventSize)}
	queued.events = append(queued.events, event)
	queued.byteCount += event.size
	q.added.Send()
	for queued.byteCount > maxQueuedBytes && !q.isStopped {
		queued.drained.Wait()
	}
}

// Run runs the events until ctx ends, discards the rest, and returns nil.
func (q *EventQueue) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-q.added:
		}
		for hasMore := true; hasMore && ctx.Err() == nil; {
			hasMore = q.runNextEvent()
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped = true
	for _, queued := range q.peers {
		queued.drained.Broadcast()
	}
	return nil
}

func (q *EventQueue) runNextEvent() (hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.turns) == 0 {
		return false
	}
	queued := q.turns[0]
	q.turns[0] = nil
	q.turns = q.turns[1:]
	event := queued.events[0]

	q.mutex.Unlock()
	event.run()
	q.mutex.Lock()

	queued.events[0] = queuedEvent{}
	queued.events = queued.events[1:]
	queued.byteCount -= event.size
	queued.drained.Broadcast()
	if len(queued.events) > 0 {
		q.turns = append(q.turns, queued)
	} else {
		delete(q.peers, queued.peer)
	}
	return len(q.turns) > 0
}
