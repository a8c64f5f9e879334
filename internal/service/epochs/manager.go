// Package epochs keeps a node's epochs. It stores their announcements, cancellations and certificates, and carries out
// the plan of package handover: which ceremonies run, who is in the mesh, and what is pruned.
//
// Invariants:
//   - A stored announcement and its period never change, a cancelled epoch never signs again, and a pruned
//     one never votes or aborts again.
//   - A change is on disk before a read or a callback shows it, and a read changes nothing.
//   - Only the epochs of the current plan are in memory, and only those that are in use have their transcript there.
//   - No lock is held across a sync, and no ceremony signs, verifies or sends outside Run.
//
// The lock order is runnerSlot.mutex, then those of package ceremonyrunner. No lock is taken under window.mutex.
package epochs

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Config connects a Manager to the rest of the node. The callbacks must not block, except for DeleteRounds and
// SyncRounds.
type Config struct {
	Self chain.ValidatorID
	// Ceremonies holds the dependencies of the ceremonies. Open sets its Store, Queue and OnFailure.
	Ceremonies ceremonyrunner.Config
	Store      Store
	// RetainEpochs is the retainCount of [handover.ComputePlan].
	RetainEpochs int
	// ListClockOffsets returns connected peers' wall clocks minus this node's. faultLimit validators cannot raise them by dialing.
	ListClockOffsets func(faultLimit int) []time.Duration
	// CountValidators returns the number of identities that may connect.
	CountValidators func() int
	// RequestConnections opens short-lived mesh connections, and RedialPeers ends the backoff of expected ones.
	RequestConnections, RedialPeers func([]chain.ValidatorID)
	// DeleteRounds deletes an epoch's beacon rounds durably.
	DeleteRounds func(epoch uint64) error
	// SyncRounds returns when all verified beacon rounds are on disk.
	SyncRounds func(context.Context) error
	// HasOverdueRound reports whether a due round of an epoch has failed to arrive, so that it may need this member's share.
	HasOverdueRound func(epoch uint64) bool
	// OnMembers receives the first member sets during Run, and then each change.
	OnMembers func(MemberSets)
	// OnPlanChange is called after a change of the snapshot, of an epoch's role or result, and after a step of the clock.
	OnPlanChange func()
	// OnEpochChange receives an epoch when it is announced or cancelled, and when its state or phase has changed.
	OnEpochChange func(View)
}

// Manager is safe for concurrent use.
type Manager struct {
	config  Config
	network *chain.Network
	catalog catalog
	window  *window
	queue   *commitqueue.Queue
	runtime *ceremonyrunner.Runtime

	// lifetime ends with errStopped in Close, or with the first storage error.
	lifetime context.Context
	stop     context.CancelCauseFunc
	close    func() error
	// closed is closed after the last commit.
	closed chan struct{}
	// isRunning is false before Run, when only archived ceremonies start.
	isRunning atomic.Bool

	planSignal, storageSignal, startSignal signal

	starts   pendingStarts
	deferred *deferredFrames
	// pruningClock and its last result, confirmedWall, belong to the loop of maintainStorage.
	pruningClock  timing.ConfirmedClock
	confirmedWall time.Time
	// eventMutex is held from the reading of a view until OnEpochChange has returned, so the last event is the newest.
	eventMutex sync.Mutex
	// announcing lets one caller store an epoch number, and gives concurrent callers its result.
	announcing singleflight.Group
	// isWindowStale means that an epoch which is not in memory may have a role again.
	isWindowStale atomic.Bool
	// uncertifiedEpochs lists the started, retained epochs that had no certificate at the last pruning pass.
	uncertifiedEpochs atomic.Pointer[[]uint64]
}

var errStopped = api.Errorf(api.ErrUnavailable, "the node has stopped")

// Open indexes the epochs of an older release and reads those that have a role. The caller must call Close.
func Open(config Config) (*Manager, error) {
	m := &Manager{
		config: config, network: config.Ceremonies.Network,
		catalog:    catalog{store: config.Store, schedule: config.Ceremonies.Network.Schedule},
		queue:      commitqueue.New(config.Ceremonies.Clock, config.Store.Write),
		planSignal: newSignal(), storageSignal: newSignal(), startSignal: newSignal(),
		starts: pendingStarts{doneByEpoch: map[uint64]chan struct{}{}},
		window: newWindow(config.RetainEpochs),
	}
	m.uncertifiedEpochs.Store(new([]uint64))
	m.lifetime, m.stop = context.WithCancelCause(context.Background())
	config.Ceremonies.Store = config.Store
	config.Ceremonies.Queue = m.queue
	config.Ceremonies.OnFailure = m.stop
	m.runtime = ceremonyrunner.New(config.Ceremonies)

	var committer sync.WaitGroup
	committer.Go(func() { m.stop(m.queue.Run(m.lifetime)) })
	m.deferred = newDeferredFrames()
	committer.Go(func() { m.stop(m.routeDeferredFrames()) })
	m.closed = make(chan struct{})
	m.close = sync.OnceValue(func() error {
		defer close(m.closed)
		m.stop(errStopped)
		m.runtime.Close()
		committer.Wait()
		if cause := context.Cause(m.lifetime); !errors.Is(cause, errStopped) {
			return cause
		}
		// This saves the verification results that were waiting for a commit.
		return m.queue.Flush(true)
	})
	if err := m.loadState(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Manager) loadState() error {
	pinPeriod := func() error { return m.catalog.pinBeaconPeriod(m.network.BeaconPeriod) }
	for _, step := range []func() error{m.deleteEpochsAfterSchedule, m.checkOlderBeaconPeriod, pinPeriod, m.indexOlderEpochs} {
		if err := step(); err != nil {
			return err
		}
	}
	return m.loadWindow(m.readClock().Wall)
}

// Run drives the ceremonies until ctx ends or the store fails, and then closes the Manager.
func (m *Manager) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { m.stop(errStopped) })()
	m.runtime.MarkRunning()
	m.isRunning.Store(true)
	var loops sync.WaitGroup
	// The loops are separate so that a stalled disk delays no clock-paced handover, and pruning no chain-paced one.
	loops.Go(func() { m.runLoop(m.planSignal, (&planner{manager: m}).applyPlan) })
	loops.Go(func() { m.runLoop(m.storageSignal, m.maintainStorage) })
	loops.Go(func() { m.runLoop(m.startSignal, m.storeStarts) })
	loops.Wait()
	return m.close()
}

// Close stops the Manager. It may be called more than once, and without Run, which reports the errors.
func (m *Manager) Close() { _ = m.close() }

// WatchFailure calls handle with the error that stops the Manager, also before Run. Close is no such error.
func (m *Manager) WatchFailure(handle func(error)) {
	context.AfterFunc(m.lifetime, func() {
		if cause := context.Cause(m.lifetime); !errors.Is(cause, errStopped) {
			handle(cause)
		}
	})
}

// runLoop calls step until the Manager stops: at once, after each wakeup, and after the delay that it returns.
func (m *Manager) runLoop(wakeups signal, step func(timing.Instant) (time.Duration, error)) {
	timer := m.config.Ceremonies.Clock.AfterFunc(0, wakeups.send)
	defer timer.Stop()
	for {
		select {
		case <-m.lifetime.Done():
			return
		case <-wakeups:
		}
		delay, err := step(m.readClock())
		if err != nil {
			m.stop(err)
			return
		}
		timer.Reset(delay)
	}
}

// maintainStorage follows the schedule and prunes. The planner requests it whenever the plan changes or the clock steps.
func (m *Manager) maintainStorage(now timing.Instant) (time.Duration, error) {
	nextAt, err := m.followSchedule(now.Wall)
	if err == nil {
		// A start can give a role to a waiting epoch that the previous plan omitted.
		err = m.loadWindow(now.Wall)
	}
	if err == nil {
		err = m.resumeEpochs(now.Wall)
	}
	if err != nil {
		return 0, err
	}
	isComplete, err := m.pruneEpochs(now)
	if err == nil && !m.confirmedWall.IsZero() {
		// A member whose clock is several epochs ahead needs the announcement of the ceremony that its peers run.
		_, err = m.followSchedule(m.confirmedWall)
	}
	delay := time.Duration(math.MaxInt64)
	if !isComplete {
		delay = pruningRetryInterval
	}
	if !nextAt.IsZero() {
		delay = min(delay, nextAt.Sub(m.readClock().Wall))
	}
	return delay, err
}

// SetStandby makes every ceremony stop signing, or catch up and continue.
func (m *Manager) SetStandby(isStandby bool) {
	m.runtime.SetStandby(isStandby)
	m.window.setStandby(isStandby)
	m.notifyChange()
}

// NotifyTenure must follow a change of the result of Config.Ceremonies.GetTenure.
func (m *Manager) NotifyTenure() { m.runtime.NotifyTenure() }

// IsVoting reports whether this process votes in a ceremony that still runs. It does not block.
func (m *Manager) IsVoting() bool { return m.runtime.IsVoting() }

func (m *Manager) notifyChange() {
	m.planSignal.send()
	m.config.OnPlanChange()
}

// writeRecords returns when records are synced. A failure stops the Manager.
func (m *Manager) writeRecords(records ...store.Record) error {
	if m.lifetime.Err() != nil {
		return errStopped
	}
	err := m.config.Store.Write(records...)
	if err != nil {
		m.stop(err)
	}
	return err
}

func (m *Manager) readClock() timing.Instant { return m.config.Ceremonies.Clock.Now() }

// signal wakes a loop. Wakeups coalesce in its one-element buffer.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}
