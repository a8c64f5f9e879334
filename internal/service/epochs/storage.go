package epochs

import (
	"encoding/binary"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Every key starts with the big-endian epoch number.
const (
	announcementBucket store.Bucket = "announcements"
	// ceremonyBucket holds the ceremony's records under their own keys.
	ceremonyBucket store.Bucket = "ceremonies"
	// prunedBucket marks the epochs whose transcript was deleted.
	prunedBucket store.Bucket = "pruned_epochs"
)

const epochKeySize = 8

func buildKey(epoch uint64, suffix string) []byte {
	return append(binary.BigEndian.AppendUint64(nil, epoch), suffix...)
}

func (m *Manager) readEntries() error {
	err := m.config.Store.Scan(announcementBucket, nil, func(key, value []byte) error {
		announcement, err := chain.ParseAnnouncement(value)
		if err != nil {
			return fmt.Errorf("stored announcement %x: %w", key, err)
		}
		m.addEntry(announcement)
		return nil
	})
	if err != nil {
		return err
	}
	for index, entry := range m.entries {
		marker, err := m.config.Store.Get(prunedBucket, buildKey(entry.number, ""))
		if err != nil {
			return err
		}
		entry.isPruned = marker != nil
		if entry.isPruned && index < len(m.entries)-gossipedOutcomeCount {
			continue
		}
		result, err := m.readResult(entry)
		if err != nil {
			return err
		}
		entry.setResult(result)
	}
	return nil
}

func (m *Manager) readAnnouncement(epoch uint64) (*chain.Announcement, error) {
	data, err := m.config.Store.Get(announcementBucket, buildKey(epoch, ""))
	if err != nil {
		return nil, err
	}
	return chain.ParseAnnouncement(data)
}

// readResult reads the result of an epoch that is not in memory, without its transcript.
func (m *Manager) readResult(entry *entry) (*result, error) {
	announcement, err := m.readAnnouncement(entry.number)
	if err != nil {
		return nil, err
	}
	machine, err := m.readCeremony(announcement, true)
	if err != nil {
		return nil, err
	}
	machine.HandleTimer(m.readClock())
	return captureResult(announcement, machine), nil
}

func (m *Manager) readCeremony(announcement *chain.Announcement, isArchived bool) (*ceremony.Ceremony, error) {
	prefix := ""
	if isArchived {
		prefix = ceremony.ResultPrefix
	}
	var records []ceremony.Record
	err := m.config.Store.Scan(ceremonyBucket, buildKey(announcement.Epoch, prefix), func(key, value []byte) error {
		records = append(records, ceremony.Record{Key: string(key[epochKeySize:]), Value: value})
		return nil
	})
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	startedAt := m.startedAt
	m.mutex.Unlock()
	return ceremony.New(ceremony.Config{
		ChainID:         m.config.Network.ChainID,
		Announcement:    announcement,
		Key:             m.config.Key,
		DealingWindow:   m.config.Network.DealingWindow,
		ComplaintWindow: m.config.Network.ComplaintWindow,
		// One queued job keeps the workers busy while a result is processed.
		JobLimit:   m.config.Pacer.Workers() + 1,
		StartedAt:  startedAt,
		IsArchived: isArchived,
	}, records)
}

// pruneTranscript deletes the transcript of an epoch that is not in memory, atomically with the marker.
func (m *Manager) pruneTranscript(entry *entry) error {
	records := []store.Record{{Bucket: prunedBucket, Key: buildKey(entry.number, ""), Value: []byte{1}}}
	err := m.config.Store.Scan(ceremonyBucket, buildKey(entry.number, ceremony.TranscriptPrefix), func(key, _ []byte) error {
		records = append(records, store.Record{Bucket: ceremonyBucket, Key: key})
		return nil
	})
	if err == nil {
		err = m.config.Store.Write(records...)
	}
	if err != nil {
		return fmt.Errorf("prune epoch %d: %w", entry.number, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry.isPruned, entry.timeline = true, nil
	return nil
}
