package epochs

import (
	"slices"
	"time"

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
func (m *Manager) GetSnapshot() *Snapshot { return m.window.snapshot.Load() }

// publishSnapshot replaces the snapshot. The caller holds the mutex.
func (w *window) publishSnapshot() {
	snapshot := &Snapshot{RetainCount: w.retainCount, IsStandby: w.isStandby}
	for _, entry := range w.entries {
		snapshot.Epochs = append(snapshot.Epochs, entry.record.Load().Epoch)
	}
	slices.SortFunc(snapshot.Epochs, handover.Epoch.Compare)
	w.snapshot.Store(snapshot)
}
