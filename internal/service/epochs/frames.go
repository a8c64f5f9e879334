package epochs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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
	// servingIdleTime is the time without a frame after which a loaded epoch yields its position to a requested one.
	servingIdleTime = 2 * time.Second
	// maxQueuedRequestSize fits every request of a sync pass.
	maxQueuedRequestSize = 4 << 10
)

// PeerConnected tells the ceremonies that a mesh connection opened or was replaced.
func (m *Manager) PeerConnected(peer chain.ValidatorID) {
	m.window.dropRequests(peer)
	m.runtime.HandleConnection(peer, true)
}

// PeerDisconnected tells the ceremonies that a mesh connection closed.
func (m *Manager) PeerDisconnected(peer chain.ValidatorID) {
	m.window.dropRequests(peer)
	m.runtime.HandleConnection(peer, false)
}

// HandleFrame passes a frame to its ceremony. If that cannot be loaded now, it queues a sync request, and drops any other frame:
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
		m.runtime.HandleUnknownFrame(peer, frame)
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
		if isRunning := runner.HandleFrame(peer, frame); !isRunning {
			m.window.queueRequest(requested, peer, frame)
		}
		return nil
	}
	planned, _ := m.GetSnapshot().ComputePlan(now.Wall).FindEpoch(requested.announcement.Epoch)
	if !planned.HasMesh {
		isReserved := m.window.reserveServingPosition(requested, now)
		if !isReserved {
			m.window.queueRequest(requested, peer, frame)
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

// queueRequest keeps a member's last sync request until the ceremony is loaded. The member's retries back off, so they would
// miss the epoch's turn.
func (w *window) queueRequest(requested *entry, peer chain.ValidatorID, frame *wire.CeremonyFrame) {
	if (frame.GetInventoryRequest() == nil && frame.GetFetchRequest() == nil) || proto.Size(frame) > maxQueuedRequestSize {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if requested.queuedRequests == nil {
		requested.queuedRequests = map[chain.ValidatorID]*wire.CeremonyFrame{}
	}
	requested.queuedRequests[peer] = frame
}

// dropRequests keeps a restarted peer from taking the reply to an old request for that to a new one with the same ID.
func (w *window) dropRequests(peer chain.ValidatorID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, requested := range w.entries {
		delete(requested.queuedRequests, peer)
	}
}

// takeRequests counts the requests as new, so that the entry keeps its position until they are routed.
func (w *window) takeRequests(requested *entry, now timing.Instant) map[chain.ValidatorID]*wire.CeremonyFrame {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	requests := requested.queuedRequests
	if len(requests) > 0 {
		requested.requestedUntil = now.Monotonic + servingInterval
	}
	requested.queuedRequests = nil
	return requests
}

func (w *window) reserveServingPosition(requested *entry, now timing.Instant) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	servingCount := 0
	for _, other := range w.entries {
		if other.isServing {
			servingCount++
		}
	}
	requested.setServing(requested.isServing || servingCount < maxServedEpochs, now)
	return requested.isServing
}

func (e *entry) setServing(isServing bool, now timing.Instant) {
	if isServing && !e.isServing {
		e.turnEnd = now.Monotonic + servingInterval
	}
	e.isServing = isServing
}

// servingRank orders the claims on a position, strongest first.
type servingRank int

const (
	rankInTurn servingRank = iota
	rankRequested
	rankIdle
	rankUnused
)

func (e *entry) getServingRank(now timing.Instant) servingRank {
	isInUse := len(e.queuedRequests) > 0 || now.Monotonic < e.requestedUntil-servingInterval+servingIdleTime
	switch {
	case isInUse && e.isServing && now.Monotonic < e.turnEnd:
		return rankInTurn
	case isInUse:
		return rankRequested
	case e.isServing && now.Monotonic < e.requestedUntil:
		return rankIdle
	default:
		return rankUnused
	}
}

// assignServingPositions returns those of candidates that stay loaded for other members. Of equal rank, the one whose last
// turn is the oldest goes first.
func (w *window) assignServingPositions(candidates []*entry, now timing.Instant) []*entry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	served := slices.DeleteFunc(candidates, func(candidate *entry) bool { return candidate.getServingRank(now) == rankUnused })
	slices.SortStableFunc(served, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.getServingRank(now), b.getServingRank(now)), cmp.Compare(a.turnEnd, b.turnEnd))
	})
	served = served[:min(len(served), maxServedEpochs)]
	for _, other := range w.entries {
		other.setServing(slices.Contains(served, other), now)
	}
	return served
}
