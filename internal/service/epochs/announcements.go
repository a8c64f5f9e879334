package epochs

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Announce stores a finalized announcement and starts its ceremony. It is idempotent.
func (m *Manager) Announce(_ context.Context, announcement *chain.Announcement) (chain.Hash, error) {
	if m.config.Network.Schedule != nil {
		return chain.Hash{}, api.Errorf(api.ErrConflict, "the network file has a schedule, so epochs cannot be announced")
	}
	announcement, err := announcement.Normalize()
	if err != nil {
		return chain.Hash{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	entry, err := m.storeAnnouncement(announcement)
	if err != nil {
		return chain.Hash{}, err
	}
	if ceremonyID := announcement.CeremonyID(m.config.Network.ChainID); ceremonyID != entry.ceremonyID {
		return chain.Hash{}, api.Errorf(api.ErrConflict,
			"epoch %d is already announced with other content: its ceremony_id is %s, this announcement's is %s",
			entry.number, entry.ceremonyID, ceremonyID)
	}
	return entry.ceremonyID, nil
}

// storeAnnouncement returns the existing entry if the epoch is known, whatever its content.
func (m *Manager) storeAnnouncement(announcement *chain.Announcement) (*entry, error) {
	m.loadMutex.Lock()
	defer m.loadMutex.Unlock()
	if entry, err := m.findEntry(announcement.Epoch); err == nil {
		return entry, nil
	}
	data, err := json.Marshal(announcement)
	if err == nil {
		err = m.config.Store.Write(store.Record{Bucket: announcementBucket, Key: buildKey(announcement.Epoch, ""), Value: data})
	}
	if err != nil {
		return nil, m.reportFailure(fmt.Errorf("store the announcement of epoch %d: %w", announcement.Epoch, err))
	}
	entry := m.addEntry(announcement)
	sendWakeup(m.maintenanceSignal)
	_, err = m.loadRunnerLocked(entry)
	return entry, err
}

// followSchedule stores the announcements that are due, and returns when the next one is.
func (m *Manager) followSchedule(now time.Time) (time.Time, error) {
	announcements, next := m.config.Network.ScheduledAnnouncements(now)
	for _, announcement := range announcements {
		if _, err := m.storeAnnouncement(announcement); err != nil {
			return time.Time{}, err
		}
	}
	return next, nil
}

func (m *Manager) addEntry(announcement *chain.Announcement) *entry {
	added := &entry{
		number: announcement.Epoch, ceremonyID: announcement.CeremonyID(m.config.Network.ChainID),
		deadline: announcement.CeremonyDeadline, epochStart: announcement.EpochStart,
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, _ := m.searchEntries(added.number)
	m.entries = slices.Insert(m.entries, index, added)
	m.entriesByID[added.ceremonyID] = added
	return added
}

func (m *Manager) searchEntries(epoch uint64) (int, bool) {
	return slices.BinarySearchFunc(m.entries, epoch, func(entry *entry, epoch uint64) int {
		return cmp.Compare(entry.number, epoch)
	})
}

func (m *Manager) findEntry(epoch uint64) (*entry, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, isKnown := m.searchEntries(epoch)
	if !isKnown {
		return nil, api.Errorf(api.ErrNotFound, "epoch %d is not announced", epoch)
	}
	return m.entries[index], nil
}

// findActiveIndex returns the index of the latest entry that has started, or -1. The caller holds the mutex.
func (m *Manager) findActiveIndex(now time.Time) int {
	index := len(m.entries) - 1
	for index >= 0 && m.entries[index].epochStart.After(now) {
		index--
	}
	return index
}

// Announcement returns a stored announcement, which the caller must not modify.
func (m *Manager) Announcement(epoch uint64) (*chain.Announcement, error) {
	entry, err := m.findEntry(epoch)
	if err != nil {
		return nil, err
	}
	if runner := m.getRunner(entry); runner != nil {
		return runner.announcement, nil
	}
	return m.readAnnouncement(epoch)
}

// EpochNumbers returns the numbers of all stored epochs in ascending order.
func (m *Manager) EpochNumbers() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	numbers := make([]uint64, len(m.entries))
	for index, entry := range m.entries {
		numbers[index] = entry.number
	}
	return numbers
}

// Current returns the active epoch's announcement, or nil, and those of the later epochs in ascending order.
func (m *Manager) Current() (active *chain.Announcement, announced []*chain.Announcement) {
	m.mutex.Lock()
	activeIndex := m.findActiveIndex(time.Now())
	entries := slices.Clone(m.entries[max(activeIndex, 0):])
	m.mutex.Unlock()
	for index, entry := range entries {
		switch announcement, err := m.Announcement(entry.number); {
		case err != nil:
			_ = m.reportFailure(err)
		case index == 0 && activeIndex >= 0:
			active = announcement
		default:
			announced = append(announced, announcement)
		}
	}
	return active, announced
}

// EpochEnd returns the earliest epoch_start of a later epoch, if one is announced.
func (m *Manager) EpochEnd(epoch uint64) (time.Time, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var end time.Time
	index, _ := m.searchEntries(epoch)
	for _, entry := range m.entries[index:] {
		if entry.number > epoch && (end.IsZero() || entry.epochStart.Before(end)) {
			end = entry.epochStart
		}
	}
	return end, !end.IsZero()
}
