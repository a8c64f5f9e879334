package events

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/api"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func mustSubscribe(ctx context.Context, t *testing.T, broker *Broker, kinds ...api.EventKind) <-chan api.Event {
	t.Helper()
	queue, err := broker.Subscribe(ctx, kinds)
	if err != nil {
		t.Fatal(err)
	}
	return queue
}

func TestAddressEventsNeedExplicitSubscription(t *testing.T) {
	var broker Broker
	queues := map[api.EventKind]<-chan api.Event{
		api.EventEpoch:   mustSubscribe(t.Context(), t, &broker),
		api.EventAddress: mustSubscribe(t.Context(), t, &broker, api.EventAddress),
	}
	broker.Publish(api.Event{Kind: api.EventAddress})
	broker.Publish(api.Event{Kind: api.EventEpoch})
	for expected, queue := range queues {
		if event := <-queue; event.Kind != expected || len(queue) != 0 {
			t.Errorf("received %s and %d more events, expected only %s", event.Kind, len(queue), expected)
		}
	}
	if _, err := broker.Subscribe(t.Context(), []api.EventKind{"epochs"}); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("unknown kind: error %v, expected ErrInvalid", err)
	}
}

func TestSlowSubscriberIsClosedWithoutGapsOrEffectOnOthers(t *testing.T) {
	var broker Broker
	slow, fast := mustSubscribe(t.Context(), t, &broker), mustSubscribe(t.Context(), t, &broker)
	for height := range uint64(QueueLength + 10) {
		broker.Publish(api.Event{Kind: api.EventRegistry, RegistryHeight: &height})
		if event := <-fast; *event.RegistryHeight != height {
			t.Fatalf("fast subscriber received height %d, expected %d", *event.RegistryHeight, height)
		}
	}
	var receivedCount uint64
	for event := range slow {
		if *event.RegistryHeight != receivedCount {
			t.Fatalf("slow subscriber received height %d, expected %d", *event.RegistryHeight, receivedCount)
		}
		receivedCount++
	}
	if receivedCount != QueueLength {
		t.Errorf("slow subscriber received %d events, expected %d", receivedCount, QueueLength)
	}
}

func TestSubscriberLimitAndClose(t *testing.T) {
	var broker Broker
	requireUnavailable := func(when string) {
		if _, err := broker.Subscribe(t.Context(), nil); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("%s: error %v, expected ErrUnavailable", when, err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	first := mustSubscribe(ctx, t, &broker)
	for range MaxSubscribers - 1 {
		mustSubscribe(t.Context(), t, &broker)
	}
	requireUnavailable("at the limit")
	cancel()
	<-first
	replacement := mustSubscribe(t.Context(), t, &broker)
	broker.Close()
	if _, open := <-replacement; open {
		t.Error("Close left a subscription open")
	}
	requireUnavailable("after Close")
}

func TestSlowStreamIsClosedWithoutGapsOrEffectOnOthers(t *testing.T) {
	broker := Broker{SubscriberLimit: 2}
	slow, _ := broker.OpenStream(nil)
	fast, _ := broker.OpenStream(nil)
	if _, err := broker.OpenStream(nil); !errors.Is(err, api.ErrUnavailable) {
		t.Errorf("third stream: error %v, expected ErrUnavailable", err)
	}
	var expected, taken [][]byte
	for height := range uint64(QueueLength + 10) {
		broker.Publish(api.Event{Kind: api.EventRegistry, RegistryHeight: &height})
		expected = append(expected, fmt.Appendf(nil, "event: registry\ndata: {\"kind\":\"registry\",\"registry_height\":%d}\n\n", height))
		<-fast.Ready()
		if taken = fast.TakeFrames(taken); !reflect.DeepEqual(taken, expected[height:]) {
			t.Fatalf("fast stream has the frames %q, expected %q", taken, expected[height:])
		}
	}
	var received [][]byte
	for range slow.Ready() {
		received = append(received, slow.TakeFrames(nil)...)
	}
	if !reflect.DeepEqual(received, expected[:QueueLength]) {
		t.Errorf("slow stream has %d frames, expected the first %d", len(received), QueueLength)
	}
}
