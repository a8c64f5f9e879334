package epochs

import (
	"context"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// The rate limit per peer, in units of costUnit.
const (
	costUnit         = 100 * time.Microsecond
	bytesPerCostUnit = 1024
	// peerCostRate lets a flooding peer use about 1% of a core.
	peerCostRate = 100
	// peerCostBurst covers a whole transcript of a committee of 300.
	peerCostBurst    = 10_000
	invalidFrameCost = 500

	invalidFrameLogInterval = time.Minute
)

// PeerConnected tells the ceremonies that a mesh connection opened or was replaced.
func (m *Manager) PeerConnected(peer chain.ValidatorID) {
	m.setConnected(peer, true)
}

// PeerDisconnected tells the ceremonies that a mesh connection closed.
func (m *Manager) PeerDisconnected(peer chain.ValidatorID) {
	m.setConnected(peer, false)
}

func (m *Manager) setConnected(peer chain.ValidatorID, isConnected bool) {
	m.mutex.Lock()
	version := 0
	if isConnected {
		version = 1
		m.connected[peer] = true
	} else {
		delete(m.connected, peer)
	}
	m.mutex.Unlock()
	for _, loaded := range m.listRunners() {
		if member := loaded.announcement.ShareIndex(peer); member != 0 {
			loaded.runLocked(func(r *runner) { r.apply(r.machine.HandleConnection(r.manager.readClock(), member, version)) })
		}
	}
}

// AdmitFrame blocks while the peer exceeds its rate limit, then charges it for a mesh frame of size bytes. It precedes
// decoding, whose cost the decoded frame does not show.
func (m *Manager) AdmitFrame(ctx context.Context, peer chain.ValidatorID, size int) error {
	if err := m.getLimiter(peer).WaitN(ctx, 0); err != nil {
		return err
	}
	m.chargePeer(peer, size/bytesPerCostUnit)
	return nil
}

// HandleFrame passes an admitted frame to its ceremony, and charges the peer for the work. A frame for an unknown
// ceremony is dropped: the sync that follows a late announcement fetches its content.
func (m *Manager) HandleFrame(ctx context.Context, peer chain.ValidatorID, frame *wire.CeremonyFrame) error {
	if err := m.queue.WaitForCapacity(ctx); err != nil {
		return err
	}
	var ceremonyID chain.Hash
	copy(ceremonyID[:], frame.GetCeremonyId())
	m.mutex.Lock()
	entry := m.entriesByID[ceremonyID]
	isRunnable := entry != nil && !entry.isPruned
	m.mutex.Unlock()

	cost := 1
	if isRunnable {
		err := m.useRunner(entry, func(r *runner) { cost += r.handleFrame(peer, frame) })
		if err != nil {
			return err
		}
	}
	m.chargePeer(peer, cost)
	return nil
}

// chargePeer does not use Limiter.WaitN, which would refund the cost when the peer closes its connection.
func (m *Manager) chargePeer(peer chain.ValidatorID, cost int) {
	for ; cost > 0; cost -= peerCostBurst {
		m.getLimiter(peer).ReserveN(time.Now(), min(cost, peerCostBurst))
	}
}

func (m *Manager) getLimiter(peer chain.ValidatorID) *rate.Limiter {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.limiters[peer] == nil {
		m.limiters[peer] = rate.NewLimiter(peerCostRate, peerCostBurst)
	}
	return m.limiters[peer]
}

// handleFrame returns the cost of the frame. The caller holds the mutex.
func (r *runner) handleFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) int {
	output, err := r.machine.HandleFrame(r.manager.readClock(), r.announcement.ShareIndex(peer), frame)
	r.apply(output)
	if err == nil {
		return int(output.Cost / costUnit)
	}
	r.manager.invalidFrameLog.Do(func() {
		r.manager.config.Logger.Warn("dropped an invalid ceremony frame", "epoch", r.entry.number, "peer", peer, "error", err)
	})
	return int(output.Cost/costUnit) + invalidFrameCost
}

// removeIdleLimiters keeps a limiter across reconnections until it has refilled.
func (m *Manager) removeIdleLimiters() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.limiters, func(peer chain.ValidatorID, limiter *rate.Limiter) bool {
		return !m.connected[peer] && limiter.Tokens() >= peerCostBurst
	})
}
