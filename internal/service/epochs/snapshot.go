package epochs

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// Snapshot is the durable state of the epochs that have a role. It is immutable, and holds nothing derived from the time.
type Snapshot struct {
	Epochs      []handover.Epoch
	RetainCount int
	IsStandby   bool
}

// ComputePlan returns each epoch's role at now.
func (s *Snapshot) ComputePlan(now time.Time) handover.Plan {
	return handover.ComputePlan(s.Epochs, now, s.RetainCount)
}

// GetSnapshot returns the current snapshot. It never waits for the disk.
func (m *Manager) GetSnapshot() *Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	snapshot := &Snapshot{RetainCount: m.config.RetainEpochs, IsStandby: m.isStandby}
	for _, entry := range m.entries {
		snapshot.Epochs = append(snapshot.Epochs, m.convertEntry(entry))
	}
	return snapshot
}

func (m *Manager) convertEntry(entry *entry) handover.Epoch {
	epoch := handover.Epoch{
		Number: entry.number, CeremonyDeadline: entry.deadline, Start: entry.epochStart,
		BeaconPeriod: m.config.Network.BeaconPeriod, Outcome: entry.outcome,
	}
	if entry.runner != nil {
		epoch.CeremonyStart = entry.runner.announcement.CeremonyStart
	}
	return epoch
}

// Record is the fixed-size description of a stored epoch.
type Record struct {
	handover.Epoch
	CeremonyID                          chain.Hash
	IsTranscriptPruned, AreRoundsPruned bool
}

// GetRecord returns the record of any stored epoch.
func (m *Manager) GetRecord(number uint64) (Record, error) {
	entry, err := m.findEntry(number)
	if err != nil {
		return Record{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Record{Epoch: m.convertEntry(entry), CeremonyID: entry.ceremonyID, IsTranscriptPruned: entry.isPruned}, nil
}

// GetAnnouncement returns a stored announcement, which the caller must not modify.
func (m *Manager) GetAnnouncement(number uint64) (*chain.Announcement, error) {
	return m.Announcement(number)
}

// GetCertificate returns the epoch's certificate, which the caller must not modify.
func (m *Manager) GetCertificate(number uint64) (*chain.Certificate, error) {
	return m.Certificate(number)
}

// GetSigningKey returns this member's share of a succeeded epoch.
func (m *Manager) GetSigningKey(number uint64) (SigningKey, error) { return m.SigningKey(number) }

// GetOutcomes returns the outcome of each epoch in gossip's window.
func (m *Manager) GetOutcomes() map[uint64]chain.Outcome { return m.Outcomes() }

// LacksSuccessCertificate reports whether AcceptCertificate would adopt a valid success certificate of the epoch.
func (m *Manager) LacksSuccessCertificate(number uint64) bool {
	record, err := m.GetRecord(number)
	return err == nil && !record.HasKey()
}
