package epochs

import (
	"encoding/binary"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// followSchedule stores the announcements that are due, and returns when the next one is. That is zero without a schedule,
// and after its last epoch.
func (m *Manager) followSchedule(now time.Time) (time.Time, error) {
	announcements, nextAt := m.network.ScheduledAnnouncements(now)
	for _, announcement := range announcements {
		if !m.isInSchedule(announcement.Epoch) {
			return time.Time{}, nil
		}
		if err := m.storeAnnouncement(announcement); err != nil {
			return time.Time{}, err
		}
	}
	return nextAt, nil
}

// isInSchedule is false for an epoch whose times are too late for a valid announcement.
func (m *Manager) isInSchedule(number uint64) bool {
	_, err := m.network.DeriveAnnouncement(number)
	return err == nil
}

// deleteEpochsAfterSchedule deletes the invalid announcements that older releases derive from a clock in the far future.
func (m *Manager) deleteEpochsAfterSchedule() error {
	for m.network.Schedule != nil {
		last, err := m.config.Store.ReadPage(announcementBucket, nil, 1, store.Descending)
		if err != nil || len(last) == 0 {
			return err
		}
		key := last[0].Key
		if _, invalid := chain.ParseAnnouncement(last[0].Value); invalid == nil || m.isInSchedule(binary.BigEndian.Uint64(key)) {
			return nil
		}
		deletions := []store.Record{{Bucket: announcementBucket, Key: key}, {Bucket: positionBucket, Key: key}}
		position, err := m.config.Store.Get(positionBucket, key)
		if position != nil {
			err = m.config.Store.Scan(indexBucket, position, func(key, _ []byte) error {
				deletions = append(deletions, store.Record{Bucket: indexBucket, Key: key})
				return nil
			})
		}
		if err != nil {
			return err
		}
		if err := m.writeRecords(deletions...); err != nil {
			return err
		}
	}
	return nil
}
