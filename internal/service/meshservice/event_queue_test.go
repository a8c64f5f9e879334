package meshservice

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func startQueue(ctx context.Context, queue *EventQueue) {
	go func() { _ = queue.Run(ctx) }()
	synctest.Wait()
}

func TestBeaconFramePassesTheQueuedCeremonyFramesOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ceremonies, beacon, queue := &countingReceiver[wire.CeremonyFrame]{}, &countingReceiver[wire.BeaconFrame]{}, NewEventQueue()
		router := Router{Ceremonies: ceremonies, QueueEvent: queue.AddEvent, Beacon: beacon, RecordFrame: func(chain.ValidatorID) {}}
		for _, payload := range []string{"\x0a\x00", "\x0a\x00", "\x12\x00"} {
			require.NoError(t, router.HandleFrame(t.Context(), chain.ValidatorID{1}, []byte(payload)))
		}
		if beacon.frameCount != 1 || ceremonies.frameCount != 0 {
			t.Errorf("%d beacon and %d ceremony frames are handled, expected 1 and 0", beacon.frameCount, ceremonies.frameCount)
		}
		startQueue(t.Context(), queue)
		if ceremonies.frameCount != 2 {
			t.Errorf("%d ceremony frames are handled, expected 2", ceremonies.frameCount)
		}
	})
}

func TestPeersTakeTurnsAndKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewEventQueue()
		var order []string
		for _, name := range []string{"a1", "a2", "a3", "b1", "c1", "b2"} {
			queue.AddEvent(chain.ValidatorID{name[0]}, 0, func() { order = append(order, name) })
		}
		startQueue(t.Context(), queue)
		if expected := []string{"a1", "b1", "c1", "a2", "b2", "a3"}; !slices.Equal(order, expected) || len(queue.peers) > 0 {
			t.Errorf("the order is %v and %d peers remain, expected %v and none", order, len(queue.peers), expected)
		}
	})
}

func TestReaderWaitsAboveItsLimitAndLosesNoEvent(t *testing.T) {
	const eventCount = 40
	for size, expectedCount := range map[int]int32{0: 16, maxQueuedBytes / 2: 2, maxQueuedBytes + 1: 0} {
		synctest.Test(t, func(t *testing.T) {
			queue, runCount := NewEventQueue(), 0
			var addedCount atomic.Int32
			go func() {
				for range eventCount {
					queue.AddEvent(chain.ValidatorID{1}, size, func() { runCount++ })
					addedCount.Add(1)
				}
			}()
			synctest.Wait()
			queue.AddEvent(chain.ValidatorID{2}, 0, func() {})
			if count := addedCount.Load(); count != expectedCount {
				t.Errorf("%d calls with size %d have returned, expected %d", count, size, expectedCount)
			}
			startQueue(t.Context(), queue)
			if runCount != eventCount {
				t.Errorf("%d events of size %d have run, expected %d", runCount, size, eventCount)
			}
		})
	}
}

func TestStopUnblocksAWaitingReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, returned := NewEventQueue(), make(chan struct{})
		go func() {
			for range 2 {
				queue.AddEvent(chain.ValidatorID{1}, maxQueuedBytes+1, func() { t.Error("an event ran after the stop") })
			}
			close(returned)
		}()
		synctest.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, queue.Run(ctx))
		<-returned
	})
}
