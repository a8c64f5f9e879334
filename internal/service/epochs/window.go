package epochs

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// entry is an epoch in memory. The window holds one for each epoch of the plan, and for each that is being changed: an
// epoch changes only through its entry.
type entry struct {
	announcement *chain.Announcement
	// record and result are on disk. record is replaced under Manager.mutex, and result by the commit queue.
	record atomic.Pointer[Record]
	result atomic.Pointer[ceremonyrunner.Result]
	slot   runnerSlot

	// Manager.mutex guards the remaining fields. The entry stays in memory while useCount is positive.
	useCount int
	timeline []PhaseChange
	// requestedUntil is the monotonic time until which a member's last frame counts as a request to stay loaded.
	requestedUntil time.Duration
	// isServing means that the entry holds one of the maxServedEpochs positions.
	isServing bool
}

func (e *entry) isMember() bool { return e.result.Load().Status.ShareIndex != 0 }

// findEntry returns nil if the epoch is not in memory.
func (m *Manager) findEntry(number uint64) *entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.entries[number]
}

func (m *Manager) listEntries() []*entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.entries))
}

// useEntry calls use while the entry of a stored epoch is in memory. announcement may be nil, and otherwise saves a read.
func (m *Manager) useEntry(number uint64, announcement *chain.Announcement, use func(*entry) error) error {
	used, evictionCount := m.acquireEntry(number, nil, 0)
	for used == nil {
		read, err := m.readEntry(number, announcement)
		if err != nil {
			return err
		}
		used, evictionCount = m.acquireEntry(number, read, evictionCount)
	}
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		used.useCount--
	}()
	m.indexOutcome(used)
	return use(used)
}

// acquireEntry increments the useCount of the epoch's entry. If there is none, it adds read, provided that no entry was
// evicted since readAtEvictionCount: an evicted one could have changed the epoch after it was read.
func (m *Manager) acquireEntry(number uint64, read *entry, readAtEvictionCount uint64) (acquired *entry, evictionCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[number] == nil && read != nil && readAtEvictionCount == m.evictionCount {
		m.entries[number], m.entriesByID[read.record.Load().CeremonyID] = read, read
		m.publishSnapshot()
	}
	if acquired = m.entries[number]; acquired != nil {
		acquired.useCount++
	}
	return acquired, m.evictionCount
}

// readEntry reads an epoch without its transcript, and does not add it to the window.
func (m *Manager) readEntry(number uint64, announcement *chain.Announcement) (*entry, error) {
	record, err := m.catalog.readRecord(number)
	if err == nil && announcement == nil {
		announcement, err = m.catalog.readAnnouncement(number)
	}
	if err != nil {
		return nil, err
	}
	archived, err := m.runtime.Load(announcement, true)
	if err != nil {
		return nil, err
	}
	read := &entry{announcement: announcement}
	read.record.Store(&record)
	read.result.Store(archived.GetResult())
	return read, nil
}

// loadWindow adds the epochs that have a role at now.
func (m *Manager) loadWindow(now time.Time) error {
	plan, err := m.catalog.readPlan(now, m.config.RetainEpochs)
	for _, planned := range plan.Epochs {
		if err == nil {
			err = m.useEntry(planned.Number, nil, func(*entry) error { return nil })
		}
	}
	return err
}

// evictEntries removes the entries that have no role at now and are not in use.
func (m *Manager) evictEntries(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	plan, previousCount := m.GetSnapshot().ComputePlan(now), m.evictionCount
	if len(plan.Epochs) == len(m.entries) {
		return
	}
	for number, entry := range m.entries {
		if _, hasRole := plan.FindEpoch(number); !hasRole && entry.useCount == 0 && entry.slot.getRunner() == nil {
			delete(m.entries, number)
			delete(m.entriesByID, entry.record.Load().CeremonyID)
			m.evictionCount++
		}
	}
	if m.evictionCount != previousCount {
		m.publishSnapshot()
	}
}

// updateRecord applies change to a copy of the entry's record, and reports whether that differs.
func (m *Manager) updateRecord(entry *entry, change func(*Record)) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := *entry.record.Load()
	if change(&record); record == *entry.record.Load() {
		return false
	}
	entry.record.Store(&record)
	m.publishSnapshot()
	return true
}

// indexOutcome copies the outcome of the stored certificate to the index. The marker needs no sync, because reading the
// entry restores one that a crash has lost.
func (m *Manager) indexOutcome(entry *entry) {
	if certificate := entry.result.Load().Certificate; certificate != nil {
		tag := tagByOutcome[certificate.Outcome]
		if m.updateRecord(entry, func(record *Record) { record.applyMarker(tag) }) {
			m.queue.Submit([]store.Record{entry.record.Load().encodeMarker(tag)}, false, nil)
		}
	}
}
