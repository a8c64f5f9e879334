// Package logqueue passes log records to a handler on another goroutine, so that a full pipe or a stalled disk blocks
// no caller. Records keep their order. An empty queue has no goroutine.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedCount is the backlog at which each new record displaces the oldest one.
	maxQueuedCount = 4096
	flushTimeout   = time.Second
)

// Handler is a [slog.Handler] that never blocks. A caller must not modify the values that it has logged.
type Handler struct {
	*queue
	target slog.Handler
}

// New returns a Handler that writes to target, or target itself if that is a Handler.
func New(target slog.Handler) *Handler {
	if handler, isQueued := target.(*Handler); isQueued {
		return handler
	}
	return &Handler{&queue{dropLogger: slog.New(target)}, target}
}

// Enabled asks the target.
func (h *Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.target.Enabled(ctx, level)
}

// Handle queues record.
func (h *Handler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	h.Submit(func() { _ = h.target.Handle(ctx, record) }) // slog.Logger discards this error too.
	return nil
}

// WithAttrs returns a Handler with the same queue.
func (h *Handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &Handler{h.queue, h.target.WithAttrs(attributes)}
}

// WithGroup returns a Handler with the same queue.
func (h *Handler) WithGroup(name string) slog.Handler {
	return &Handler{h.queue, h.target.WithGroup(name)}
}

type queue struct {
	dropLogger *slog.Logger

	mutex        sync.Mutex
	writes       []func()
	droppedCount int
	// drained is closed when runWrites returns. It is nil unless that is running.
	drained chan struct{}
	// isStalled means that no write has finished since a Flush timed out.
	isStalled bool
}

// Submit queues a function that writes to the log's destination.
func (q *queue) Submit(write func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writes) == maxQueuedCount {
		q.writes = q.writes[1:]
		q.droppedCount++
	}
	q.writes = append(q.writes, write)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.runWrites()
	}
}

// Flush waits up to a second until the queue is empty. It does not wait for the same blocked write twice.
func (q *queue) Flush() {
	q.mutex.Lock()
	drained, isStalled := q.drained, q.isStalled
	q.mutex.Unlock()
	if drained == nil || isStalled {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.isStalled = q.drained == drained
	}
}

func (q *queue) runWrites() {
	for write := q.takeWrite(); write != nil; write = q.takeWrite() {
		write()
	}
}

// takeWrite returns nil if the queue is empty, and runWrites must then return.
func (q *queue) takeWrite() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStalled = false
	if len(q.writes) == 0 {
		close(q.drained)
		q.drained = nil
		q.writes = nil
		return nil
	}
	write, droppedCount := q.writes[0], q.droppedCount
	q.writes = q.writes[1:]
	q.droppedCount = 0
	return func() {
		if droppedCount > 0 {
			q.dropLogger.Warn("dropped log records", "count", droppedCount)
		}
		write()
	}
}
