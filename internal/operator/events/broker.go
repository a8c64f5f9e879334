// Package events delivers a node's state changes to subscribers.
//
// Publishing never blocks. A subscriber receives every matching event in order until its channel closes:
// one whose queue is full is closed, so that it never misses an event unnoticed.
package events

import (
	"context"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	// MaxSubscribers limits concurrent subscriptions.
	MaxSubscribers = 128
	// QueueLength is the number of undelivered events at which a subscriber is closed.
	QueueLength = 4096
)

var (
	defaultKinds  = []api.EventKind{api.EventEpoch, api.EventStandby, api.EventRegistry}
	optionalKinds = []api.EventKind{api.EventAddress, api.EventRound, api.EventHandover, api.EventMessage}
)

type subscriber struct {
	kinds        []api.EventKind
	queue        chan api.Event
	stopWatching func() bool
}

// Broker fans events out to subscribers. The zero value is ready for concurrent use.
type Broker struct {
	mutex       sync.Mutex
	subscribers map[*subscriber]struct{}
	closed      bool
}

// Subscribe returns a channel of the later events of the given kinds, or of defaultKinds.
// The channel closes when ctx ends, the broker closes or the queue overflows.
func (b *Broker) Subscribe(ctx context.Context, kinds []api.EventKind) (<-chan api.Event, error) {
	for _, kind := range kinds {
		if !slices.Contains(defaultKinds, kind) && !slices.Contains(optionalKinds, kind) {
			return nil, api.Errorf(api.ErrInvalid, "kind %.80q: expected epoch, standby, registry, address, round, handover or message", kind)
		}
	}
	if len(kinds) == 0 {
		kinds = defaultKinds
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.closed {
		return nil, api.Errorf(api.ErrUnavailable, "the node has stopped")
	}
	if len(b.subscribers) == MaxSubscribers {
		return nil, api.Errorf(api.ErrUnavailable, "the limit of %d event subscribers is reached", MaxSubscribers)
	}
	if b.subscribers == nil {
		b.subscribers = map[*subscriber]struct{}{}
	}
	added := &subscriber{kinds: slices.Clone(kinds), queue: make(chan api.Event, QueueLength)}
	added.stopWatching = context.AfterFunc(ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.removeSubscriber(added)
	})
	b.subscribers[added] = struct{}{}
	return added.queue, nil
}

// Publish queues event for every subscriber of its kind. Subscribers share the values that it points to.
func (b *Broker) Publish(event api.Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for receiver := range b.subscribers {
		if !slices.Contains(receiver.kinds, event.Kind) {
			continue
		}
		select {
		case receiver.queue <- event:
		default:
			b.removeSubscriber(receiver)
		}
	}
}

// Close ends every subscription and refuses new ones.
func (b *Broker) Close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.closed = true
	for receiver := range b.subscribers {
		b.removeSubscriber(receiver)
	}
}

func (b *Broker) removeSubscriber(receiver *subscriber) {
	if _, subscribed := b.subscribers[receiver]; subscribed {
		delete(b.subscribers, receiver)
		receiver.stopWatching()
		close(receiver.queue)
	}
}
