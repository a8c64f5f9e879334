package epochs

import (
	"context"
	"maps"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// The rate limit per peer, in the units of ceremony.Output.Cost: about 0.1 ms of CPU each.
const (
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
	if isConnected {
		m.connected[peer] = true
	} else {
		delete(m.connected, peer)
	}
	m.mutex.Unlock()
	for _, loaded := range m.listRunners() {
		if member := loaded.announcement.ShareIndex(peer); member != 0 {
			loaded.runLocked(func(r *runner) { r.apply(r.machine.HandleConnection(time.Now(), member, isConnected)) })
		}
	}
}

// HandleFrame passes a frame to its ceremony, then blocks while the peer exceeds its rate limit. A frame for an unknown
// ceremony is dropped: the sync that follows a late announcement fetches its content.
func (m *Manager) HandleFrame(ctx context.Context, peer chain.ValidatorID, frame *wire.CeremonyFrame) error {
	if err := m.queue.waitForCapacity(ctx); err != nil {
		return err
	}
	var ceremonyID chain.Hash
	copy(ceremonyID[:], frame.GetCeremonyId())
	m.mutex.Lock()
	entry, limiter := m.entriesByID[ceremonyID], m.limiters[peer]
	if limiter == nil {
		limiter = rate.NewLimiter(peerCostRate, peerCostBurst)
		m.limiters[peer] = limiter
	}
	isRunnable := entry != nil && !entry.isPruned
	m.mutex.Unlock()

	cost := 1 + proto.Size(frame)/ceremony.BytesPerCostUnit
	if isRunnable {
		err := m.useRunner(entry, func(r *runner) { cost += r.handleFrame(peer, frame) })
		if err != nil {
			return err
		}
	}
	return limiter.WaitN(ctx, min(cost, peerCostBurst))
}

// handleFrame returns the cost of the frame. The caller holds the mutex.
func (r *runner) handleFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) int {
	output, err := r.machine.HandleFrame(time.Now(), r.announcement.ShareIndex(peer), frame)
	r.apply(output)
	if err == nil {
		return output.Cost
	}
	r.manager.invalidFrameLog.Do(func() {
		r.manager.config.Logger.Warn("dropped an invalid ceremony frame", "epoch", r.entry.number, "peer", peer, "error", err)
	})
	return output.Cost + invalidFrameCost
}

// removeIdleLimiters keeps a limiter across reconnections until it has refilled.
func (m *Manager) removeIdleLimiters() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.limiters, func(peer chain.ValidatorID, limiter *rate.Limiter) bool {
		return !m.connected[peer] && limiter.Tokens() >= peerCostBurst
	})
}
