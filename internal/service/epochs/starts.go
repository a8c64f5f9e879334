package epochs

import (
	"context"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// pendingStarts holds the chain-paced epochs that have a verified round and no marker on disk yet. Each one's channel
// closes when its start is in effect.
type pendingStarts struct {
	mutex       sync.Mutex
	doneByEpoch map[uint64]chan struct{}
}

func (p *pendingStarts) addEpoch(number uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.doneByEpoch[number] == nil {
		p.doneByEpoch[number] = make(chan struct{})
	}
}

func (p *pendingStarts) completeEpoch(number uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.doneByEpoch[number])
	delete(p.doneByEpoch, number)
}

func (p *pendingStarts) listEpochs() map[uint64]chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.doneByEpoch)
}

// MarkStarted reports that this node has verified a round of a chain-paced epoch. It is idempotent and does not block:
// the epoch starts when its marker is on disk.
func (m *Manager) MarkStarted(number uint64) {
	m.starts.addEpoch(number)
	m.startSignal.send()
}

// WaitForStarts returns when the epochs of all earlier calls of MarkStarted have started, or when ctx ends.
func (m *Manager) WaitForStarts(ctx context.Context) {
	for _, done := range m.starts.listEpochs() {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

func (m *Manager) storeStarts(timing.Instant) (time.Duration, error) {
	for number := range m.starts.listEpochs() {
		if err := m.useEntry(number, nil, m.storeStart); err != nil {
			return 0, fmt.Errorf("store the start of epoch %d: %w", number, err)
		}
		m.starts.completeEpoch(number)
	}
	return math.MaxInt64, nil
}

// storeStart syncs the rounds first: the marker retires the predecessor, and lets older epochs be pruned.
func (m *Manager) storeStart(started *entry) error {
	record := started.record.Load()
	if record.HasVerifiedRound {
		return nil
	}
	if err := m.config.SyncRounds(m.lifetime); err != nil {
		return err
	}
	if err := m.writeRecords(record.encodeMarker(tagVerifiedRound)); err != nil {
		return err
	}
	m.window.updateRecord(started, func(record *Record) { record.applyMarker(tagVerifiedRound) })
	m.config.Ceremonies.Logger.Info("chain-paced epoch has started", "epoch", record.Number)
	m.notifyChange()
	return nil
}
