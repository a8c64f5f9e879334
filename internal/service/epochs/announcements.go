package epochs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Announce stores a finalized announcement. It is idempotent, also for a cancelled epoch.
func (m *Manager) Announce(announcement *chain.Announcement) (chain.Hash, error) {
	if m.network.Schedule != nil {
		return chain.Hash{}, api.Errorf(api.ErrConflict, "the network file has a schedule, so epochs cannot be announced")
	}
	announcement, err := announcement.Normalize()
	if err != nil {
		return chain.Hash{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	if err := m.storeAnnouncement(announcement); err != nil {
		return chain.Hash{}, err
	}
	record, err := m.GetRecord(announcement.Epoch)
	if ceremonyID := announcement.CeremonyID(m.network.ChainID); err == nil && ceremonyID != record.CeremonyID {
		return chain.Hash{}, api.Errorf(api.ErrConflict,
			"epoch %d is already announced with other content: its ceremony_id is %s, this announcement's is %s",
			record.Number, record.CeremonyID, ceremonyID)
	}
	return record.CeremonyID, err
}

// storeAnnouncement does nothing if the epoch's number is known, whatever its content.
func (m *Manager) storeAnnouncement(announcement *chain.Announcement) error {
	_, err, _ := m.announcing.Do(strconv.FormatUint(announcement.Epoch, 10), func() (any, error) {
		if _, err := m.GetRecord(announcement.Epoch); !errors.Is(err, api.ErrNotFound) {
			return nil, err
		}
		if err := m.writeAnnouncement(announcement); err != nil {
			return nil, fmt.Errorf("store the announcement of epoch %d: %w", announcement.Epoch, err)
		}
		return nil, m.useEntry(announcement.Epoch, announcement, func(added *entry) error {
			m.window.addPhaseChange(added, m.readClock().Wall)
			m.notifyEpochChange(added)
			m.storageSignal.send()
			return nil
		})
	})
	return err
}

func (m *Manager) writeAnnouncement(announcement *chain.Announcement) error {
	value, err := json.Marshal(announcement)
	if err != nil {
		return err
	}
	encoded := store.Record{Bucket: announcementBucket, Key: encodeNumber(announcement.Epoch), Value: value}
	return m.writeRecords(append(m.buildRecord(announcement).encodeDescriptor(), encoded)...)
}

func (m *Manager) buildRecord(announcement *chain.Announcement) Record {
	return m.catalog.buildRecord(handover.NewEpoch(announcement, m.network.BeaconPeriod), announcement.CeremonyID(m.network.ChainID))
}

// Cancel cancels an epoch durably. It is idempotent. When it returns, the epoch's ceremony has sent its last frame.
func (m *Manager) Cancel(ctx context.Context, number uint64) error {
	if m.network.Schedule != nil {
		return api.Errorf(api.ErrConflict, "the network file has a schedule, so epochs cannot be cancelled")
	}
	isStored := func(record Record) bool { return record.IsCancelled }
	return m.runWrite(ctx, number, isStored, func(ctx context.Context) error { return m.cancelEpoch(ctx, number) })
}

func (m *Manager) cancelEpoch(ctx context.Context, number uint64) error {
	return m.useEntry(number, nil, func(cancelled *entry) error {
		if record := cancelled.record.Load(); !record.IsCancelled {
			if err := m.storeCancellation(ctx, record); err != nil {
				return fmt.Errorf("store the cancellation of epoch %d: %w", number, err)
			}
		}
		isFirst := m.window.updateRecord(cancelled, func(record *Record) { record.IsCancelled = true })
		unloading := m.unloadRunner(cancelled)
		m.isWindowStale.Store(true)
		m.notifyChange()
		if isFirst {
			m.publishView(cancelled)
		}
		return unloading.waitUntilUnloaded(ctx)
	})
}

func (m *Manager) storeCancellation(ctx context.Context, record *Record) error {
	if err := m.config.SyncRounds(ctx); err != nil {
		return err
	}
	return m.writeRecords(record.encodeMarker(tagCancelled))
}
