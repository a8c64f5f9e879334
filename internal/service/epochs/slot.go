package epochs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
)

// runnerSlot is the one owner of an epoch's started runner. It is empty, running or unloading. A new runner starts only
// after the records of the previous one are on disk, so it knows everything that this member has signed.
type runnerSlot struct {
	mutex sync.Mutex
	// started is nil in an empty slot, and is replaced under the mutex.
	started atomic.Pointer[startedRunner]
}

type startedRunner struct {
	*ceremonyrunner.Runner
	isArchived, isShareDeferred bool
	// unloaded is nil while the runner is running, and is closed when the slot is empty again.
	unloaded chan struct{}
}

// getRunner returns the running or unloading runner, or nil.
func (s *runnerSlot) getRunner() *startedRunner { return s.started.Load() }

// startRunner loads and starts the epoch's ceremony if the slot is empty, and returns the slot's runner. The caller is
// the planner, or keeps the entry in use.
func (m *Manager) startRunner(entry *entry) (*startedRunner, error) {
	entry.slot.mutex.Lock()
	defer entry.slot.mutex.Unlock()
	if started := entry.slot.getRunner(); started != nil {
		return started, nil
	}
	isArchived := m.isArchived(entry)
	runner, err := m.runtime.Load(entry.announcement, isArchived)
	if err != nil {
		m.stop(err)
		return nil, err
	}
	planned, _ := m.GetSnapshot().ComputePlan(m.readClock().Wall).FindEpoch(entry.announcement.Epoch)
	role := entry.buildRole(planned)
	runner.Start(role, func(result *ceremonyrunner.Result) { m.publishResult(entry, result) })
	started := &startedRunner{Runner: runner, isArchived: isArchived, isShareDeferred: role.IsShareDeferred}
	entry.slot.started.Store(started)
	return started, nil
}

func (e *entry) buildRole(planned handover.PlannedEpoch) ceremonyrunner.Role {
	return ceremonyrunner.Role{IsRetired: !planned.HasMesh, IsActive: planned.IsActive, IsShareDeferred: e.isShareDeferred.Load()}
}

// isArchived reports whether the epoch's ceremony may only adopt certificates.
func (m *Manager) isArchived(entry *entry) bool {
	record := entry.record.Load()
	return record.IsCancelled || record.IsTranscriptPruned || !m.isRunning.Load()
}

// unloadRunner stops the slot's runner, and returns it or nil. The slot is empty once the queued effects have run.
func (m *Manager) unloadRunner(entry *entry) *startedRunner {
	entry.slot.mutex.Lock()
	defer entry.slot.mutex.Unlock()
	started := entry.slot.getRunner()
	if started == nil || started.unloaded != nil {
		return started
	}
	// Cancel queues the summary, from which the epoch's view is read from now on.
	started.Cancel()
	started.Stop()
	unloading := &startedRunner{started.Runner, started.isArchived, started.isShareDeferred, make(chan struct{})}
	entry.slot.started.Store(unloading)
	m.queue.Submit(nil, true, func() {
		// Nothing else replaces an unloading runner, so this needs no mutex.
		entry.slot.started.Store(nil)
		close(unloading.unloaded)
		m.planSignal.send()
	})
	return unloading
}

// waitUntilUnloaded returns at once for nil and for a running runner.
func (r *startedRunner) waitUntilUnloaded(ctx context.Context) error {
	if r == nil || r.unloaded == nil {
		return nil
	}
	select {
	case <-r.unloaded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// publishResult makes a result visible. The commit queue calls it after the result's records are synced.
func (m *Manager) publishResult(entry *entry, result *ceremonyrunner.Result) {
	previous := entry.result.Swap(result)
	planned, _ := m.GetSnapshot().ComputePlan(m.readClock().Wall).FindEpoch(entry.announcement.Epoch)
	if isTakingPart(result.Status) && !planned.IsSuperseded {
		entry.isShareRequired.Store(true)
	}
	m.reportResult(entry, previous, result)
}

// publishDeadline publishes the state that the deadline gives an epoch without a runner, which has no timer of its own.
func (m *Manager) publishDeadline(entry *entry, now time.Time) error {
	previous := entry.result.Load()
	isCurrent := previous.Certificate != nil || (previous.Status.State == api.StateRunning) == now.Before(entry.announcement.CeremonyDeadline)
	if isCurrent || entry.slot.getRunner() != nil {
		return nil
	}
	archived, err := m.runtime.Load(entry.announcement, true)
	if err == nil && entry.result.CompareAndSwap(previous, archived.GetResult()) {
		m.reportResult(entry, previous, archived.GetResult())
	}
	return err
}

func (m *Manager) reportResult(entry *entry, previous, result *ceremonyrunner.Result) {
	// A ceremony that is loaded again passes through states that were already published.
	if previous.Status.State == result.Status.State && previous.Status.Phase == result.Status.Phase {
		if previous.Status.ProgressAtEnd == nil && result.Status.ProgressAtEnd != nil {
			m.publishView(entry) // The reason now names the missing members.
		}
		return
	}
	m.window.addPhaseChange(entry, m.readClock().Wall)
	m.indexOutcome(entry)
	m.notifyEpochChange(entry)
}

func (m *Manager) notifyEpochChange(entry *entry) {
	m.notifyChange()
	m.publishView(entry)
}

func (m *Manager) publishView(entry *entry) {
	m.eventMutex.Lock()
	defer m.eventMutex.Unlock()
	m.config.OnEpochChange(m.window.buildView(entry))
}
