package lifecycle

import (
	"slices"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// storageState is the step that an epoch's current change has reached.
type storageState int

const (
	storageIdle storageState = iota
	// storagePreparing syncs or deletes rounds, which are not part of the commit.
	storagePreparing
	storageCommitting
)

// storage applies one change of an epoch at a time. Epochs do not wait for each other.
type storage struct {
	state storageState
	// change is zero in storageIdle.
	change Change
	// indexed is the record in the index. Only its outcome can be older than the entry's.
	indexed  Record
	requests requestSet
}

func (s *storage) isBusy() bool { return s.state != storageIdle || len(s.requests) > 0 }

// advanceStorage prunes for one epoch at a time, so that the commit of a handover is behind at most one deletion.
func (m *Machine) advanceStorage() {
	isPruning := slices.ContainsFunc(m.window.entries, func(e *entry) bool { return e.storage.change.isPruning() })
	for _, e := range m.window.entries {
		m.replyToRequests(e)
		if e.storage.state != storageIdle {
			continue
		}
		change := m.selectChange(e)
		if change == 0 || (change.isPruning() && isPruning) {
			continue
		}
		isPruning = isPruning || change.isPruning()
		m.beginChange(e, change)
	}
}

// selectChange returns the most urgent change that the epoch needs, or zero.
func (m *Machine) selectChange(e *entry) Change {
	switch requests := e.storage.requests; {
	case requests.findRequest(ChangeStart) != nil:
		return ChangeStart
	case requests.findRequest(ChangeCancellation) != nil && !e.record.IsCancelled:
		return ChangeCancellation
	case e.storage.indexed.Outcome != e.record.Outcome:
		return GetOutcomeChange(e.record.Outcome)
	case requests.findRequest(ChangeInclusion) != nil:
		return ChangeInclusion
	case m.phase == phaseRunning:
		return e.selectRetentionChange()
	default:
		return 0
	}
}

func (m *Machine) beginChange(e *entry, change Change) {
	e.storage.change = change
	switch change {
	case ChangeStart, ChangeCancellation:
		// Both end an epoch's beacon, after which no peer may supply the rounds that a crash loses.
		m.runStorageTask(e, storagePreparing, TaskSyncRounds)
	case ChangePruneRounds:
		// After a crash between the two steps, the record still says that there are rounds to delete.
		m.runStorageTask(e, storagePreparing, TaskDeleteRounds)
	default:
		m.runStorageTask(e, storageCommitting, TaskCommit)
	}
}

func (m *Machine) runStorageTask(e *entry, state storageState, kind TaskKind) {
	e.storage.state = state
	m.addTask(Task{Kind: kind, Epoch: e.record.Number, Change: e.storage.change, Record: e.record})
}

// HandleTaskDone completes the epoch's task, unless that is a TaskRead.
func (m *Machine) HandleTaskDone(now timing.Instant, number uint64) Output {
	switch e := m.window.findEntry(number); {
	case e == nil:
		m.addTask(Task{Kind: TaskRead, Epoch: number}) // The announcement is stored.
	case e.storage.state == storagePreparing:
		m.runStorageTask(e, storageCommitting, TaskCommit)
	default:
		m.completeChange(e)
	}
	return m.advance(now)
}

func (m *Machine) completeChange(e *entry) {
	change, previous := e.storage.change, e.record
	e.storage.state = storageIdle
	e.storage.change = 0
	e.storage.indexed = e.storage.indexed.Apply(change)
	e.record = e.record.Apply(change)
	if e.record != previous {
		m.window.invalidateSnapshot()
		m.output.HasPlanChanged = true
	}
	if change == ChangeCancellation {
		e.hasUnreportedChange = true
	}
	if !change.isPruning() {
		m.markScansStale()
	}
}
