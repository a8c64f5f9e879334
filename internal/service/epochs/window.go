package epochs

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxTimelineLength bounds an epoch's timeline when a node keeps entering and leaving standby.
const maxTimelineLength = 64

// entry is an epoch in memory. The window holds one for each epoch of the plan, and for each that is being changed: an
// epoch changes only through its entry.
type entry struct {
	announcement *chain.Announcement
	// record and result are on disk. record is replaced under window.mutex, and result by the commit queue.
	record atomic.Pointer[Record]
	result atomic.Pointer[ceremonyrunner.Result]
	slot   runnerSlot
	// The planner sets isShareDeferred, unless isShareRequired.
	isShareDeferred, isShareRequired atomic.Bool

	// window.mutex guards the remaining fields. The entry stays in memory while useCount is positive.
	useCount int
	timeline []api.PhaseChange
	// requestedUntil is the monotonic time until which a member's last frame counts as a request to stay loaded.
	requestedUntil time.Duration
	// isServing means that the entry holds one of the maxServedEpochs positions. Others can claim it from turnEnd on.
	isServing bool
	turnEnd   time.Duration
	// queuedRequests holds each member's last sync request that found the ceremony unloaded.
	queuedRequests map[chain.ValidatorID]*wire.CeremonyFrame
}

func (e *entry) isMember() bool { return e.result.Load().Status.ShareIndex != 0 }

// window holds the epochs that are in memory. It never reads the disk, and is safe for concurrent use.
type window struct {
	retainCount int
	snapshot    atomic.Pointer[Snapshot]

	mutex       sync.Mutex
	entries     map[uint64]*entry
	entriesByID map[chain.Hash]*entry
	isStandby   bool
	// evictionCount lets a reader of the disk detect that an entry came and went meanwhile.
	evictionCount uint64
}

func newWindow(retainCount int) *window {
	w := &window{retainCount: retainCount, entries: map[uint64]*entry{}, entriesByID: map[chain.Hash]*entry{}}
	w.publishSnapshot()
	return w
}

func (w *window) setStandby(isStandby bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStandby = isStandby
	w.publishSnapshot()
}

// findEntry returns nil if the epoch is not in memory.
func (w *window) findEntry(number uint64) *entry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.entries[number]
}

// listEntries returns the newest epoch first, so that a restarted node resumes its running ceremony before the finished ones.
func (w *window) listEntries() []*entry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.SortedFunc(maps.Values(w.entries), func(a, b *entry) int { return cmp.Compare(b.announcement.Epoch, a.announcement.Epoch) })
}

// acquireEntry increments the useCount of the epoch's entry. If there is none, it adds read, provided that no entry was
// evicted since readAtEvictionCount: an evicted one could have changed the epoch after it was read.
func (w *window) acquireEntry(number uint64, read *entry, readAtEvictionCount uint64) (acquired *entry, evictionCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.entries[number] == nil && read != nil && readAtEvictionCount == w.evictionCount {
		w.entries[number] = read
		w.entriesByID[read.record.Load().CeremonyID] = read
		w.publishSnapshot()
	}
	acquired = w.entries[number]
	if acquired != nil {
		acquired.useCount++
	}
	return acquired, w.evictionCount
}

func (w *window) releaseEntry(acquired *entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	acquired.useCount--
}

// evictEntries removes the entries that have no role at now and are not in use.
func (w *window) evictEntries(now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	plan, previousCount := w.snapshot.Load().ComputePlan(now), w.evictionCount
	if len(plan.Epochs) == len(w.entries) {
		return
	}
	for number, entry := range w.entries {
		if _, hasRole := plan.FindEpoch(number); !hasRole && entry.useCount == 0 && entry.slot.getRunner() == nil {
			delete(w.entries, number)
			delete(w.entriesByID, entry.record.Load().CeremonyID)
			w.evictionCount++
		}
	}
	if w.evictionCount != previousCount {
		w.publishSnapshot()
	}
}

// updateRecord applies change to a copy of the entry's record, and reports whether that differs.
func (w *window) updateRecord(entry *entry, change func(*Record)) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record := *entry.record.Load()
	change(&record)
	if record == *entry.record.Load() {
		return false
	}
	entry.record.Store(&record)
	w.publishSnapshot()
	return true
}

// addPhaseChange appends the phase of the entry's result to its timeline.
func (w *window) addPhaseChange(entry *entry, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	kept := entry.timeline[max(0, len(entry.timeline)+1-maxTimelineLength):]
	entry.timeline = slices.Concat(kept, []api.PhaseChange{{Phase: entry.result.Load().Status.Phase, At: now.UTC()}})
}

// buildView returns the view of the last published result.
func (w *window) buildView(entry *entry) View {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return View{Record: *entry.record.Load(), Announcement: entry.announcement, Status: entry.result.Load().Status, Timeline: entry.timeline}
}

func (w *window) setRoundsPruned(number uint64) {
	if found := w.findEntry(number); found != nil {
		w.updateRecord(found, func(record *Record) {
			record.AreRoundsPruned = true
			record.AreRoundsResumed = false
		})
	}
}
