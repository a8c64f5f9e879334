// Package epochs is the runtime of package lifecycle. It feeds the chain's calls, the ceremonies' results and the timer to the
// machine, carries out its effects, and answers reads of any stored epoch.
//
// An event runs on the goroutine that delivers it, under Manager.mutex. Nothing blocks or calls another service under that
// mutex: each access to the disk has its own goroutine, and commands and notifications each have a queue. So a stalled disk
// blocks only the callers that wait for a write. No ceremony signs, verifies or sends outside Run.
package epochs

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// These are the types of package lifecycle that the other services read.
type (
	// Record is the fixed-size description of a stored epoch.
	Record = lifecycle.Record
	// Snapshot is the durable state of the epochs in memory.
	Snapshot = lifecycle.Snapshot
	// MemberSets lists the members of the node's epochs.
	MemberSets = lifecycle.MemberSets
)

// Config connects a Manager to the rest of the node. The callbacks must not block, except for DeleteRounds and
// SyncRounds. Open calls none of them.
type Config struct {
	Self chain.ValidatorID
	// Ceremonies holds the dependencies of the ceremonies. Open sets its Store, Queue and OnFailure.
	Ceremonies ceremonyrunner.Config
	Store      Store
	// RetainEpochs is [lifecycle.Config.RetainCount].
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
	// OnPlanChange is called after a change of an epoch's record, role or result, and after a step of the clock.
	OnPlanChange func()
	// OnEpochChange receives an epoch when it is announced or cancelled, and when its state or phase has changed.
	OnEpochChange func(View)
}

// Manager is safe for concurrent use.
type Manager struct {
	config  Config
	network *chain.Network
	catalog catalog
	queue   *commitqueue.Queue
	runtime *ceremonyrunner.Runtime

	// lifetime ends with errStopped in Close, or with the first storage error.
	lifetime context.Context
	stop     context.CancelCauseFunc
	close    func() error
	// opened is closed when the epochs of the plan are in memory, and closed after the last commit.
	opened, closed chan struct{}
	// resumed is the result of GetResumed.
	resumed    chan struct{}
	goroutines sync.WaitGroup

	commands, notifications *serialQueue
	deferred                *deferredFrames
	// snapshot is the machine's, for readers that must not wait for an event.
	snapshot atomic.Pointer[Snapshot]

	mutex   sync.Mutex
	machine *lifecycle.Machine
	timer   *clock.WakeTimer
	slots   map[uint64]*runnerSlot
	replies map[lifecycle.RequestKey]*pendingReply
}

var errStopped = api.Errorf(api.ErrUnavailable, "the node has stopped")

// Open migrates the data of an older release, and reads the epochs that have a role. The caller must call Close.
func Open(config Config) (*Manager, error) {
	m := &Manager{
		config: config, network: config.Ceremonies.Network,
		catalog: catalog{store: config.Store, network: config.Ceremonies.Network},
		queue:   commitqueue.New(config.Ceremonies.Clock, config.Store.Write),
		opened:  make(chan struct{}), closed: make(chan struct{}), resumed: make(chan struct{}),
		commands: newSerialQueue(), notifications: newSerialQueue(), deferred: newDeferredFrames(),
		slots: map[uint64]*runnerSlot{}, replies: map[lifecycle.RequestKey]*pendingReply{},
	}
	m.lifetime, m.stop = context.WithCancelCause(context.Background())
	m.close = sync.OnceValue(m.shutDown)
	m.timer = clock.NewWakeTimer(config.Ceremonies.Clock, func() { m.handleEvent(m.machine.HandleTimer) })
	config.Ceremonies.Store = config.Store
	config.Ceremonies.Queue = m.queue
	config.Ceremonies.OnFailure = m.stop
	m.runtime = ceremonyrunner.New(config.Ceremonies)
	if err := newMigrator(m.catalog, config.Ceremonies).migrate(m.readClock().Wall); err != nil {
		m.Close()
		return nil, err
	}

	m.startGoroutine(func() error { return m.queue.Run(m.lifetime) })
	m.goroutines.Go(m.routeDeferredFrames)
	m.goroutines.Go(func() { m.commands.run(m.lifetime) })
	m.goroutines.Go(func() { m.notifications.run(m.lifetime) })
	m.handleEvent(func(now timing.Instant) (output lifecycle.Output) {
		m.machine, output = lifecycle.Open(lifecycle.Config{Network: m.network, RetainCount: config.RetainEpochs}, now)
		return output
	})
	select {
	case <-m.opened:
		return m, nil
	case <-m.lifetime.Done():
		return nil, m.close()
	}
}

// Run drives the ceremonies until ctx ends or the store fails, and then closes the Manager.
func (m *Manager) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { m.stop(errStopped) })()
	m.runtime.MarkRunning()
	m.handleEvent(m.machine.HandleRun)
	m.watchResumption()
	ticks := wakeup.NewSignal()
	timer := m.config.Ceremonies.Clock.AfterFunc(0, ticks.Send)
	defer timer.Stop()
	for ticks.Wait(m.lifetime) {
		readings := m.collectReadings()
		m.handleEvent(func(now timing.Instant) lifecycle.Output { return m.machine.HandleReadings(now, readings) })
		timer.Reset(lifecycle.PollInterval)
	}
	return m.close()
}

// collectReadings asks the other services, which may call the Manager, and so runs without the mutex.
func (m *Manager) collectReadings() lifecycle.Readings {
	// Gossip peers need not be members, so the fault limit is that of all validators.
	readings := lifecycle.Readings{FaultLimit: (m.config.CountValidators() - 1) / 3}
	for _, state := range m.listEpochs() {
		number := state.Record.Number
		if state.Result.NeedsShare && m.config.HasOverdueRound(number) {
			readings.OverdueEpochs = append(readings.OverdueEpochs, number)
		}
		// The status of a running ceremony is costly, and its mesh serves its reveals anyway.
		if slot := m.findLoadedSlot(number); slot != nil && (state.Result.Certificate != nil || !state.HasMesh) {
			if status, _ := slot.runner.GetStatus(); status.HasUnsignedReveal {
				readings.RevealingEpochs = append(readings.RevealingEpochs, number)
			}
		}
	}
	readings.At = m.readClock()
	readings.ClockOffsets = m.config.ListClockOffsets(readings.FaultLimit)
	return readings
}

// Close stops the Manager. It may be called more than once, and without Run, which reports the errors.
func (m *Manager) Close() { _ = m.close() }

func (m *Manager) shutDown() error {
	defer close(m.closed)
	m.stop(errStopped)
	// No event starts a goroutine or the timer after this.
	m.mutex.Lock()
	m.timer.SetDeadline(timing.Deadline{})
	m.mutex.Unlock()
	m.runtime.Close()
	m.goroutines.Wait()
	if failure := m.getFailure(); failure != nil {
		return failure
	}
	// This saves the verification results that were waiting for a commit.
	return m.queue.Flush(true)
}

// getFailure returns the error that has stopped the Manager, or nil. Close is no failure.
func (m *Manager) getFailure() error {
	if cause := context.Cause(m.lifetime); !errors.Is(cause, errStopped) {
		return cause
	}
	return nil
}

// WatchFailure calls handle with the error that stops the Manager, also before Run.
func (m *Manager) WatchFailure(handle func(error)) {
	context.AfterFunc(m.lifetime, func() {
		if failure := m.getFailure(); failure != nil {
			handle(failure)
		}
	})
}

// SetStandby makes every ceremony stop signing, or catch up and continue.
func (m *Manager) SetStandby(isStandby bool) {
	m.runtime.SetStandby(isStandby)
	m.handleEvent(func(now timing.Instant) lifecycle.Output { return m.machine.HandleStandby(now, isStandby) })
}

// NotifyTenure must follow a change of the result of Config.Ceremonies.GetTenure.
func (m *Manager) NotifyTenure() { m.runtime.NotifyTenure() }

// IsVoting reports whether this process votes in a ceremony that still runs. It does not block.
func (m *Manager) IsVoting() bool { return m.runtime.IsVoting() }

// handleEvent calls event with the mutex held, and starts its effects.
func (m *Manager) handleEvent(event func(now timing.Instant) lifecycle.Output) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runEvent(event)
}

// runEvent requires the mutex. After the stop, the machine still learns what the last commits have stored, but has no further effect.
func (m *Manager) runEvent(event func(now timing.Instant) lifecycle.Output) {
	output := event(m.readClock())
	m.snapshot.Store(m.machine.GetSnapshot())
	if m.lifetime.Err() != nil {
		return
	}
	for _, task := range output.Tasks {
		m.startGoroutine(func() error { return m.runTask(task) })
	}
	for _, scan := range output.Scans {
		m.startGoroutine(func() error { return m.runScan(scan) })
	}
	for _, command := range output.Commands {
		m.submitCommand(command)
	}
	m.submitNotifications(output)
	m.timer.SetDeadline(output.WakeAt)
}

// submitNotifications requires the mutex.
func (m *Manager) submitNotifications(output lifecycle.Output) {
	config := &m.config
	if committees := output.Committees; committees != nil {
		m.notifications.add(func() { config.OnMembers(committees.BuildMemberSets(config.Self)) })
	}
	if requested := output.Requested; len(requested) > 0 {
		m.notifications.add(func() { config.RequestConnections(lifecycle.ListPeers(requested, config.Self)) })
	}
	if redialed := output.Redialed; len(redialed) > 0 {
		m.notifications.add(func() { config.RedialPeers(lifecycle.ListPeers(redialed, config.Self)) })
	}
	if output.HasPlanChanged {
		m.notifications.add(config.OnPlanChange)
	}
	for _, state := range output.Events {
		m.notifications.add(func() { config.OnEpochChange(buildView(state)) })
	}
	for _, reply := range output.Replies {
		m.submitReply(reply)
	}
	if output.IsOpened {
		close(m.opened)
	}
}

// startGoroutine stops the Manager if run fails.
func (m *Manager) startGoroutine(run func() error) {
	m.goroutines.Go(func() {
		if err := run(); err != nil {
			m.stop(err)
		}
	})
}

func (m *Manager) readClock() timing.Instant { return m.config.Ceremonies.Clock.Now() }
