package events

import (
	"encoding/json"
	"fmt"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
)

// Stream is a subscription to events in the format of server-sent events. All streams share one encoding of an event, and a
// queue takes memory only for what it holds, so thousands of streams are cheap.
type Stream struct {
	broker *Broker
	ready  wakeup.Signal

	mutex    sync.Mutex
	frames   [][]byte
	isClosed bool
}

// Ready delivers a signal after frames were queued. It closes, after its last signal, when the subscription has ended.
func (s *Stream) Ready() <-chan struct{} { return s.ready }

// TakeFrames empties the queue, and then reuses spare for it. The caller must not change the frames.
func (s *Stream) TakeFrames(spare [][]byte) [][]byte {
	clear(spare)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.frames
	s.frames = spare[:0]
	return taken
}

// Close ends the subscription before it returns.
func (s *Stream) Close() { s.broker.unsubscribe(s) }

func (s *Stream) enqueue(_ api.Event, getFrame func() []byte) bool {
	frame := getFrame()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if frame == nil || len(s.frames) == QueueLength {
		return false
	}
	s.frames = append(s.frames, frame)
	s.ready.Send()
	return true
}

// Wake makes Ready deliver a signal without a frame.
func (s *Stream) Wake() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.ready.Send()
	}
}

func (s *Stream) closeQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	close(s.ready)
}

// encodeFrame returns nil for an event that JSON cannot represent, such as one with a time after the year 9999.
func encodeFrame(event api.Event) []byte {
	data, err := json.Marshal(event)
	if err != nil {
		return nil
	}
	return fmt.Appendf(nil, "event: %s\ndata: %s\n\n", event.Kind, data)
}
