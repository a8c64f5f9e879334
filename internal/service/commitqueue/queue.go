// Package commitqueue orders a service's writes, syncs and effects: no effect runs before the records that it depends
// on are synced.
package commitqueue

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	// lazyCommitDelay is how long records that can be fetched or computed again wait for a commit to share.
	lazyCommitDelay = 200 * time.Millisecond
	// maxQueuedEffects is the backlog at which frames are no longer read, which bounds memory while the disk stalls.
	maxQueuedEffects = 4096
)

// Queue writes records in order and runs each effect after the records that it depends on are synced. State
// machines keep processing events meanwhile, so one commit covers everything that arrived during the previous one.
type Queue struct {
	write      func(...store.Record) error
	workSignal chan struct{}
	lazyTimer  *time.Timer
	// latency is the duration of the last commit, in nanoseconds.
	latency atomic.Int64

	mutex    sync.Mutex
	records  []store.Record
	effects  []func()
	mustSync bool
	// taken is closed when the queued effects are taken.
	taken chan struct{}
}

// New returns a Queue that commits with write.
func New(write func(...store.Record) error) *Queue {
	return &Queue{
		write: write, workSignal: make(chan struct{}, 1), lazyTimer: time.NewTimer(0), taken: make(chan struct{}),
	}
}

// Submit queues records and an optional effect. With mustSync, this and all later effects wait until these and all
// earlier records are synced.
func (q *Queue) Submit(records []store.Record, mustSync bool, effect func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.records) == 0 && len(records) > 0 {
		q.lazyTimer.Reset(lazyCommitDelay)
	}
	q.records = append(q.records, records...)
	q.mustSync = q.mustSync || mustSync
	if effect != nil {
		q.effects = append(q.effects, effect)
	}
	if mustSync || effect != nil {
		sendWakeup(q.workSignal)
	}
}

// Sync returns when all queued records are synced and all queued effects have run.
func (q *Queue) Sync(ctx context.Context) error {
	q.Submit(nil, true, nil)
	return q.WaitForEffects(ctx)
}

// WaitForEffects returns when all queued effects have run, so after every sync that was requested before.
func (q *Queue) WaitForEffects(ctx context.Context) error {
	done := make(chan struct{})
	q.Submit(nil, false, func() { close(done) })
	return waitForClose(ctx, done)
}

// WaitForCapacity blocks while the backlog of effects is at its limit.
func (q *Queue) WaitForCapacity(ctx context.Context) error {
	q.mutex.Lock()
	isFull, taken := len(q.effects) >= maxQueuedEffects, q.taken
	q.mutex.Unlock()
	if !isFull {
		return nil
	}
	return waitForClose(ctx, taken)
}

// Run commits until ctx ends or a write fails.
func (q *Queue) Run(ctx context.Context) error {
	for {
		isLazyCommitDue := false
		select {
		case <-ctx.Done():
			return nil
		case <-q.workSignal:
		case <-q.lazyTimer.C:
			isLazyCommitDue = true
		}
		if err := q.Flush(isLazyCommitDue); err != nil {
			return err
		}
	}
}

// Flush runs the queued effects. It first writes the queued records if a sync is required or forced.
func (q *Queue) Flush(forceSync bool) error {
	q.mutex.Lock()
	var records []store.Record
	if q.mustSync || forceSync {
		records, q.records, q.mustSync = q.records, nil, false
	}
	effects := q.effects
	close(q.taken)
	q.effects, q.taken = nil, make(chan struct{})
	q.mutex.Unlock()

	if len(records) > 0 {
		startedAt := time.Now()
		if err := q.write(records...); err != nil {
			return fmt.Errorf("store ceremony state: %w", err)
		}
		q.latency.Store(int64(time.Since(startedAt)))
	}
	for _, effect := range effects {
		effect()
	}
	return nil
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetLatency returns the duration of the last commit.
func (q *Queue) GetLatency() time.Duration { return time.Duration(q.latency.Load()) }

// sendWakeup never blocks: wakeups coalesce in the channel's one-element buffer.
func sendWakeup(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
