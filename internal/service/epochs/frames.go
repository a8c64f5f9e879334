package epochs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// maxServedEpochs bounds the retired epochs whose transcripts are in memory because a member asked for them.
	maxServedEpochs = 4
	// servingInterval is how long such an epoch stays loaded after the last frame. If more than maxServedEpochs are
	// requested, they are served in rotation for this long each, so no member's requests can exclude another's.
	servingInterval = 10 * time.Second
)

// PeerConnected tells the ceremonies that a mesh connection opened or was replaced.
func (m *Manager) PeerConnected(peer chain.ValidatorID) {
	m.runtime.HandleConnection(peer, m.config.GetVersion(peer))
}

// PeerDisconnected tells the ceremonies that a mesh connection closed.
func (m *Manager) PeerDisconnected(peer chain.ValidatorID) { m.runtime.HandleConnection(peer, 0) }

// HandleFrame passes a frame to its ceremony. It drops a frame for a ceremony that is unknown or cannot be loaded now:
// a later sync fetches its content. It never waits for the disk, because the connection also carries the beacon's frames.
func (m *Manager) HandleFrame(_ context.Context, peer chain.ValidatorID, frame *wire.CeremonyFrame) error {
	return m.routeFrame(peer, frame, false)
}

// routeFrame defers a frame that needs the disk, unless it isDeferred already.
func (m *Manager) routeFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame, isDeferred bool) error {
	var ceremonyID chain.Hash
	copy(ceremonyID[:], frame.GetCeremonyId())
	now := m.readClock()
	requested := m.window.noteRequest(ceremonyID, peer, now)
	if requested == nil {
		m.runtime.HandleUnknownFrame(peer, m.config.GetVersion(peer), frame)
		return nil
	}
	if m.isArchived(requested) {
		return nil
	}
	runner := requested.slot.getRunner()
	if !isDeferred && (runner == nil || m.queue.IsFull()) {
		m.deferred.addFrame(peer, frame)
		return nil
	}
	if runner != nil {
		runner.HandleFrame(peer, frame)
		return nil
	}
	planned, _ := m.GetSnapshot().ComputePlan(now.Wall).FindEpoch(requested.announcement.Epoch)
	if !planned.HasMesh {
		isReserved := m.window.reserveServingPosition(requested)
		if !isReserved {
			return nil
		}
	}
	return m.useEntry(requested.announcement.Epoch, requested.announcement, func(used *entry) error {
		runner, err := m.startRunner(used)
		if err == nil {
			runner.HandleFrame(peer, frame)
		}
		return err
	})
}

// noteRequest returns the entry of a ceremony that this node and peer take part in, or nil.
func (w *window) noteRequest(ceremonyID chain.Hash, peer chain.ValidatorID, now timing.Instant) *entry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	requested := w.entriesByID[ceremonyID]
	if requested == nil || !requested.isMember() || requested.announcement.ShareIndex(peer) == 0 {
		return nil
	}
	requested.requestedUntil = now.Monotonic + servingInterval
	return requested
}

func (w *window) reserveServingPosition(requested *entry) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	servingCount := 0
	for _, other := range w.entries {
		if other.isServing {
			servingCount++
		}
	}
	requested.isServing = requested.isServing || servingCount < maxServedEpochs
	return requested.isServing
}

// assignServingPositions returns those of candidates that stay loaded for other members.
func (w *window) assignServingPositions(candidates []*entry, now timing.Instant) []*entry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	served := slices.DeleteFunc(candidates, func(candidate *entry) bool { return candidate.requestedUntil <= now.Monotonic })
	if len(served) > maxServedEpochs {
		slices.SortFunc(served, func(a, b *entry) int { return cmp.Compare(a.announcement.Epoch, b.announcement.Epoch) })
		offset := int(now.Monotonic/servingInterval) * maxServedEpochs % len(served)
		served = slices.Concat(served[offset:], served[:offset])[:maxServedEpochs]
	}
	for _, other := range w.entries {
		other.isServing = slices.Contains(served, other)
	}
	return served
}
