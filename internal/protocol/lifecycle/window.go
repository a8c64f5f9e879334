package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// window holds the epochs that are in memory, and those that are on their way there.
type window struct {
	// entries descend by number, which is usually the order of urgency.
	entries     []*entry
	entriesByID map[chain.Hash]*entry
	loading     map[uint64]*loadingEpoch
	// snapshot is nil after a change.
	snapshot *Snapshot
	// scan finds the epochs of the plan that are not in memory. It is outdated from the wall time rescanAt on, unless that is zero.
	scan     scanState
	rescanAt time.Time
}

// loadingEpoch is being read, or stored for the first time and then read. It holds the epoch's requests meanwhile, so no
// change can make the read outdated.
type loadingEpoch struct {
	requests requestSet
	isNew    bool
}

func newWindow() window {
	return window{entriesByID: map[chain.Hash]*entry{}, loading: map[uint64]*loadingEpoch{}}
}

func (w *window) searchEntry(number uint64) (int, bool) {
	return slices.BinarySearchFunc(w.entries, number, func(e *entry, number uint64) int { return cmp.Compare(number, e.record.Number) })
}

// findEntry returns nil if the epoch is not in memory.
func (w *window) findEntry(number uint64) *entry {
	if index, isFound := w.searchEntry(number); isFound {
		return w.entries[index]
	}
	return nil
}

func (w *window) addEntry(e *entry) {
	index, _ := w.searchEntry(e.record.Number)
	w.entries = slices.Insert(w.entries, index, e)
	w.entriesByID[e.record.CeremonyID] = e
	w.invalidateSnapshot()
}

// evictEntries removes the entries that have neither a role nor unfinished work.
func (w *window) evictEntries() {
	w.entries = slices.DeleteFunc(w.entries, func(e *entry) bool {
		if e.isPlanned || e.storage.isBusy() || e.runner.state != runnerAbsent || e.expiry.hasExpiredData() {
			return false
		}
		delete(w.entriesByID, e.record.CeremonyID)
		w.invalidateSnapshot()
		return true
	})
}

func (w *window) invalidateSnapshot() { w.snapshot = nil }

func (w *window) listEpochs() []handover.Epoch {
	epochs := make([]handover.Epoch, len(w.entries))
	for index, e := range w.entries {
		epochs[index] = e.record.Epoch
	}
	slices.SortFunc(epochs, handover.Epoch.Compare)
	return epochs
}

// isReading ignores a new epoch, whose commit can stall.
func (w *window) isReading() bool {
	for _, loading := range w.loading {
		if !loading.isNew {
			return true
		}
	}
	return false
}

// isSettled reports whether no task or scan is outstanding.
func (w *window) isSettled() bool {
	return w.scan == scanCurrent && len(w.loading) == 0 && !slices.ContainsFunc(w.entries, func(e *entry) bool { return e.storage.isBusy() })
}

// loadEpoch reads the epoch unless it is in memory or loading, and returns its requests.
func (m *Machine) loadEpoch(number uint64) *requestSet {
	if e := m.window.findEntry(number); e != nil {
		return &e.storage.requests
	}
	if m.window.loading[number] == nil {
		m.window.loading[number] = &loadingEpoch{}
		m.addTask(Task{Kind: TaskRead, Epoch: number})
	}
	return &m.window.loading[number].requests
}

func (m *Machine) addTask(task Task) { m.output.Tasks = append(m.output.Tasks, task) }

// HandleRead completes a TaskRead. stored is nil if the epoch is not on disk.
func (m *Machine) HandleRead(now timing.Instant, number uint64, stored *Stored) Output {
	loading := m.window.loading[number]
	switch announcement := loading.requests.findAnnouncement(); {
	case stored != nil:
		delete(m.window.loading, number)
		e := newEntry(*stored, loading.requests)
		m.window.addEntry(e)
		if loading.isNew {
			e.reportPhase(now.Wall)
			m.markScansStale()
			m.output.HasPlanChanged = true
		}
	case announcement != nil:
		loading.isNew = true
		m.addTask(Task{Kind: TaskCommit, Epoch: number, Change: ChangeAnnouncement, Announcement: announcement})
	default:
		delete(m.window.loading, number)
		for _, request := range loading.requests {
			m.output.Replies = append(m.output.Replies, Reply{Key: request.RequestKey, IsUnknown: true})
		}
	}
	return m.advance(now)
}
