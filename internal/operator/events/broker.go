// Package events delivers a node's state changes to subscribers.
//
// Publishing never blocks. A subscriber receives every matching event in order until its channel closes:
// one whose queue is full is closed, so that it never misses an event unnoticed.
package events

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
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

// subscriber is a channel or a [Stream].
type subscriber interface {
	// enqueue returns false if the queue is full. getFrame returns the same slice to all subscribers.
	enqueue(event api.Event, getFrame func() []byte) bool
	closeQueue()
}

type subscription struct {
	subscriber
	kinds []api.EventKind
}

type channelSubscriber struct {
	queue        chan api.Event
	stopWatching func() bool
}

func (c *channelSubscriber) enqueue(event api.Event, _ func() []byte) bool {
	select {
	case c.queue <- event:
		return true
	default:
		return false
	}
}

func (c *channelSubscriber) closeQueue() {
	c.stopWatching()
	close(c.queue)
}

// Broker fans events out to subscribers. The zero value is ready for concurrent use.
type Broker struct {
	// SubscriberLimit replaces MaxSubscribers if it is set before the first call.
	SubscriberLimit int

	mutex sync.Mutex
	// subscriptions are oldest first, which is about the order of their memory, so a pass over thousands has few cache misses.
	subscriptions []subscription
	closed        bool
}

// Subscribe returns a channel of the later events of the given kinds, or of defaultKinds.
// The channel closes when ctx ends, the broker closes or the queue overflows.
func (b *Broker) Subscribe(ctx context.Context, kinds []api.EventKind) (<-chan api.Event, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added := &channelSubscriber{}
	if err := b.addSubscriber(added, kinds); err != nil {
		return nil, err
	}
	added.queue = make(chan api.Event, QueueLength)
	added.stopWatching = context.AfterFunc(ctx, func() { b.unsubscribe(added) })
	return added.queue, nil
}

// OpenStream is Subscribe for server-sent events. The caller must close the stream.
func (b *Broker) OpenStream(kinds []api.EventKind) (*Stream, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added := &Stream{broker: b, ready: wakeup.NewSignal()}
	if err := b.addSubscriber(added, kinds); err != nil {
		return nil, err
	}
	return added, nil
}

func (b *Broker) addSubscriber(added subscriber, kinds []api.EventKind) error {
	for _, kind := range kinds {
		if !slices.Contains(defaultKinds, kind) && !slices.Contains(optionalKinds, kind) {
			return api.Errorf(api.ErrInvalid, "kind %.80q: expected epoch, standby, registry, address, round, handover or message", kind)
		}
	}
	if len(kinds) == 0 {
		kinds = defaultKinds
	}
	if b.closed {
		return api.Errorf(api.ErrUnavailable, "the node has stopped")
	}
	if limit := cmp.Or(b.SubscriberLimit, MaxSubscribers); len(b.subscriptions) == limit {
		return api.Errorf(api.ErrUnavailable, "the limit of %d event subscribers is reached", limit)
	}
	b.subscriptions = append(b.subscriptions, subscription{added, slices.Clone(slices.Compact(slices.Sorted(slices.Values(kinds))))})
	return nil
}

// CountSubscribers returns the number of open subscriptions.
func (b *Broker) CountSubscribers() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.subscriptions)
}

// Publish queues event for every subscriber of its kind. Subscribers share the values that it points to.
func (b *Broker) Publish(event api.Event) {
	getFrame := sync.OnceValue(func() []byte { return encodeFrame(event) })
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeSubscriptions(func(s subscription) bool { return slices.Contains(s.kinds, event.Kind) && !s.enqueue(event, getFrame) })
}

// Close ends every subscription and refuses new ones.
func (b *Broker) Close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.closed = true
	b.removeSubscriptions(func(subscription) bool { return true })
}

func (b *Broker) unsubscribe(receiver subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeSubscriptions(func(s subscription) bool { return s.subscriber == receiver })
}

// removeSubscriptions calls hasEnded once for each subscription.
func (b *Broker) removeSubscriptions(hasEnded func(subscription) bool) {
	b.subscriptions = slices.DeleteFunc(b.subscriptions, func(s subscription) bool {
		if !hasEnded(s) {
			return false
		}
		s.closeQueue()
		return true
	})
}
