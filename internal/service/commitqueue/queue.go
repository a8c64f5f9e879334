// Package commitqueue orders a service's writes, syncs and effects: no effect runs before the records that it depends
// on are synced.
package commitqueue

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// DefaultLazyDelay is how long records that can be fetched or computed again wait for a commit to share.
	DefaultLazyDelay = 200 * time.Millisecond
	// maxQueuedEffects is the backlog at which ceremony frames are deferred, which bounds memory while the disk stalls.
	maxQueuedEffects = 4096
	// maxWriteSize is the size after which later submissions go into another write, because the database copies a write
	// twice. A transcript's records are not copied, and do not count.
	maxWriteSize = 2 << 20
	// maxLatencyIncrease limits the effect on the timeouts of one commit that spanned a pause or a stall of the disk.
	maxLatencyIncrease = 5 * time.Second
)

// Queue writes records in order and runs each effect after the records that it depends on are synced. State
// machines keep processing events meanwhile, so one commit covers everything that arrived during the previous one.
//
// A node calls Run. A simulator instead calls StartFlush whenever HasWork is true.
type Queue struct {
	clock      clock.Clock
	write      func(...store.Record) error
	workSignal wakeup.Signal
	// latency is the result of GetLatency, in nanoseconds.
	latency atomic.Int64
	// writeError belongs to the running flush.
	writeError error

	mutex sync.Mutex
	// writes holds the queued records. lastWriteSize is the size of the values in its last element.
	writes        [][]store.Record
	lastWriteSize int
	effects       []func()
	mustSync      bool
	// isFlushing means that Flush has taken a requested sync or an effect, and has not finished it.
	isFlushing bool
	// lazyDeadline is armed while records wait for a commit to share. lazyTimer wakes Run then.
	lazyDeadline timing.Deadline
	lazyTimer    *clock.WakeTimer
	// taken is closed when the queued effects are taken.
	taken chan struct{}
}

// New returns a Queue that commits with write, which must return only when the records are synced.
func New(source clock.Clock, write func(...store.Record) error) *Queue {
	q := &Queue{clock: source, write: write, workSignal: wakeup.NewSignal(), taken: make(chan struct{})}
	q.lazyTimer = clock.NewWakeTimer(source, q.workSignal.Send)
	return q
}

// Submit queues records, which are written atomically, and an optional effect. With mustSync, this and all later
// effects wait until these and all earlier records are synced. Without it, the records wait up to DefaultLazyDelay.
func (q *Queue) Submit(records []store.Record, mustSync bool, effect func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.mustSync = q.mustSync || mustSync
	q.addRecords(records, DefaultLazyDelay)
	if effect != nil {
		q.effects = append(q.effects, effect)
	}
	if mustSync || effect != nil {
		q.workSignal.Send()
	}
}

// SubmitLazy queues records that no effect depends on. They join the next commit, which starts within maxDelay.
func (q *Queue) SubmitLazy(records []store.Record, maxDelay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addRecords(records, maxDelay)
}

func (q *Queue) addRecords(records []store.Record, maxDelay time.Duration) {
	if len(records) == 0 {
		return
	}
	if len(q.writes) == 0 || q.lastWriteSize >= maxWriteSize {
		q.writes = append(q.writes, nil)
		q.lastWriteSize = 0
	}
	q.writes[len(q.writes)-1] = append(q.writes[len(q.writes)-1], records...)
	for _, record := range records {
		if record.Bucket != store.TranscriptBucket {
			q.lastWriteSize += len(record.Value)
		}
	}
	if q.mustSync {
		return
	}
	q.lazyDeadline.ArmBy(q.clock.Now().Monotonic + maxDelay)
	q.lazyTimer.SetDeadline(q.lazyDeadline)
}

// IsSynced reports whether every sync and effect that was submitted has finished. The caller may then run an effect
// itself, which saves a wakeup and does not wait for a lazy commit.
func (q *Queue) IsSynced() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.mustSync && !q.isFlushing && len(q.effects) == 0
}

// HasWork reports whether Flush(false) would write a record or run an effect.
func (q *Queue) HasWork() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.mustSync || q.lazyDeadline.IsDue(q.clock.Now().Monotonic) || len(q.effects) > 0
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

// IsFull reports whether WaitForCapacity would block.
func (q *Queue) IsFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.effects) >= maxQueuedEffects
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
		select {
		case <-ctx.Done():
			return nil
		case <-q.workSignal:
		}
		if err := q.Flush(false); err != nil {
			return err
		}
	}
}

// Flush runs the queued effects. It first writes the queued records if a sync is required, due or forced. Flushes must
// not overlap. After a failed write, every call returns that error and runs nothing.
func (q *Queue) Flush(forceSync bool) error {
	q.StartFlush(forceSync, func(records []store.Record, finish func(error)) { finish(q.write(records...)) })
	return q.writeError
}

// StartFlush is Flush with an asynchronous write. The flush lasts until every write has called finish.
func (q *Queue) StartFlush(forceSync bool, startWrite func(records []store.Record, finish func(error))) {
	if q.writeError != nil {
		return
	}
	writes, effects := q.takeWork(forceSync)
	if len(writes) == 0 {
		q.runEffects(effects)
		return
	}
	startedAt := q.clock.Now().Monotonic
	var finish func(error)
	finish = func(err error) {
		switch {
		case err != nil:
			q.writeError = fmt.Errorf("commit %d records: %w", len(writes[0]), err)
		case len(writes) > 1:
			writes[0] = nil
			writes = writes[1:]
			startWrite(writes[0], finish)
		default:
			q.latency.Store(int64(min(q.clock.Now().Monotonic-startedAt, 2*q.GetLatency()+maxLatencyIncrease)))
			q.runEffects(effects)
		}
	}
	startWrite(writes[0], finish)
}

func (q *Queue) runEffects(effects []func()) {
	for _, effect := range effects {
		effect()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isFlushing = false
}

func (q *Queue) takeWork(forceSync bool) (writes [][]store.Record, effects []func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isFlushing = q.mustSync || len(q.effects) > 0
	if q.mustSync || q.lazyDeadline.IsDue(q.clock.Now().Monotonic) || forceSync {
		q.lazyDeadline.Stop()
		q.lazyTimer.Stop()
		writes = q.writes
		q.writes = nil
		q.mustSync = false
	}
	close(q.taken)
	effects = q.effects
	q.effects = nil
	q.taken = make(chan struct{})
	return writes, effects
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetLatency returns the duration of the last commit, but at most twice its previous result plus maxLatencyIncrease.
func (q *Queue) GetLatency() time.Duration { return time.Duration(q.latency.Load()) }
