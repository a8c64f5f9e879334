package epochs

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// useEntry calls use while the entry of a stored epoch is in memory. announcement may be nil, and otherwise saves a read.
func (m *Manager) useEntry(number uint64, announcement *chain.Announcement, use func(*entry) error) error {
	used, evictionCount := m.window.acquireEntry(number, nil, 0)
	for used == nil {
		read, err := m.readEntry(number, announcement)
		if err != nil {
			return err
		}
		used, evictionCount = m.window.acquireEntry(number, read, evictionCount)
	}
	defer m.window.releaseEntry(used)
	m.indexOutcome(used)
	return use(used)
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

// indexOutcome copies the outcome of the stored certificate to the index. The marker needs no sync, because reading the
// entry restores one that a crash has lost.
func (m *Manager) indexOutcome(entry *entry) {
	if certificate := entry.result.Load().Certificate; certificate != nil {
		tag := tagByOutcome[certificate.Outcome]
		hasChanged := m.window.updateRecord(entry, func(record *Record) { record.applyMarker(tag) })
		if hasChanged {
			m.queue.Submit([]store.Record{entry.record.Load().encodeMarker(tag)}, false, m.storageSignal.send)
		}
	}
}
