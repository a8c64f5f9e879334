package lifecycle

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// MaxServedEpochs bounds the retired epochs whose transcripts are in memory because a member asked for them.
	MaxServedEpochs = 4
	// servingInterval is how long such an epoch stays loaded after the last frame. If more than MaxServedEpochs are
	// requested, they are served in rotation for this long each, so no member's requests can exclude another's.
	servingInterval = 10 * time.Second
	// servingIdleTime is the time without a frame after which a loaded epoch yields its position to a requested one.
	servingIdleTime = 2 * time.Second
	// maxQueuedRequestSize fits every request of a sync pass.
	maxQueuedRequestSize = 4 << 10
)

// Route says what the caller does with a frame.
type Route int

const (
	// RouteUnknown means that this node shares no such ceremony with the sender.
	RouteUnknown Route = iota
	// RouteNone means that the Machine has queued or dropped the frame. A later sync fetches the content of a dropped one.
	RouteNone
	// RouteRunner means that the epoch's runner takes the frame once it has started.
	RouteRunner
)

// serving is the other members' demand for an epoch's ceremony.
type serving struct {
	// requestedUntil is servingInterval after the last frame, in monotonic time.
	requestedUntil time.Duration
	// hasPosition means that the epoch is one of the MaxServedEpochs. Others can claim the position from turnEnd on.
	hasPosition bool
	turnEnd     time.Duration
	// requests holds each member's last sync request that found the ceremony unloaded. The member's retries back off, so
	// they would miss the epoch's turn.
	requests map[chain.ValidatorID]*wire.CeremonyFrame
}

// HandleFrame routes a ceremony frame, and returns its epoch with RouteRunner.
func (m *Machine) HandleFrame(now timing.Instant, frame Frame) (Route, uint64, Output) {
	var ceremonyID chain.Hash
	copy(ceremonyID[:], frame.Frame.GetCeremonyId())
	e := m.window.entriesByID[ceremonyID]
	switch {
	case e == nil || !e.isMember() || !e.hasMember(frame.Peer):
		return RouteUnknown, 0, m.takeOutput()
	case m.isArchived(e):
		return RouteNone, 0, m.takeOutput()
	}
	wasInUse := e.serving.isInUse(now)
	e.serving.requestedUntil = now.Monotonic + servingInterval
	output := m.takeOutput()
	// Only the first frame of a series can change a decision, so a flood costs no further advance.
	if !wasInUse && e.runner.state == runnerAbsent {
		output = m.advance(now)
	}
	if e.runner.state == runnerLoading || e.runner.state == runnerRunning {
		return RouteRunner, e.record.Number, output
	}
	e.serving.queueRequest(frame)
	return RouteNone, 0, output
}

// HandleConnectionChange keeps a restarted peer from taking the reply to an old request for that to a new one with the same ID.
func (m *Machine) HandleConnectionChange(peer chain.ValidatorID) {
	for _, e := range m.window.entries {
		delete(e.serving.requests, peer)
	}
}

func (s *serving) queueRequest(frame Frame) {
	isRequest := frame.Frame.GetInventoryRequest() != nil || frame.Frame.GetFetchRequest() != nil
	if !isRequest || proto.Size(frame.Frame) > maxQueuedRequestSize {
		return
	}
	if s.requests == nil {
		s.requests = map[chain.ValidatorID]*wire.CeremonyFrame{}
	}
	s.requests[frame.Peer] = frame.Frame
}

// takeRequests counts the requests as new, so that the epoch keeps its position until they are answered.
func (s *serving) takeRequests(now timing.Instant) (frames []Frame) {
	for _, peer := range slices.SortedFunc(maps.Keys(s.requests), chain.ValidatorID.Compare) {
		frames = append(frames, Frame{peer, s.requests[peer]})
		s.requestedUntil = now.Monotonic + servingInterval
	}
	s.requests = nil
	return frames
}

func (s *serving) isInUse(now timing.Instant) bool {
	return len(s.requests) > 0 || now.Monotonic < s.requestedUntil-servingInterval+servingIdleTime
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
	// A slow load must not use up the turn, or the frames that wait for it would never be answered.
	isAwaitingStart := e.runner.state == runnerLoading || e.runner.state == runnerLoaded
	switch s := &e.serving; {
	case s.hasPosition && (isAwaitingStart || (s.isInUse(now) && now.Monotonic < s.turnEnd)):
		return rankInTurn
	case s.isInUse(now):
		return rankRequested
	case s.hasPosition && now.Monotonic < s.requestedUntil:
		return rankIdle
	default:
		return rankUnused
	}
}

// assignServingPositions selects the ceremonies that stay loaded only for other members. Of equal rank, the one whose last
// turn is the oldest goes first.
func (m *Machine) assignServingPositions() {
	var served []*entry
	for _, e := range m.window.entries {
		if !m.isCeremonyRequired(e) && !m.isArchived(e) && e.getServingRank(m.now) != rankUnused {
			served = append(served, e)
		}
	}
	slices.SortStableFunc(served, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.getServingRank(m.now), b.getServingRank(m.now)), cmp.Compare(a.serving.turnEnd, b.serving.turnEnd))
	})
	served = served[:min(len(served), MaxServedEpochs)]
	for _, e := range m.window.entries {
		hasPosition := slices.Contains(served, e)
		if hasPosition && (!e.serving.hasPosition || e.runner.state != runnerRunning) {
			e.serving.turnEnd = m.now.Monotonic + servingInterval
		}
		e.serving.hasPosition = hasPosition
	}
}

// countUnrequiredTranscripts includes the runners that are unloading, which takes as long as the disk stalls.
func (m *Machine) countUnrequiredTranscripts() (count int) {
	for _, e := range m.window.entries {
		if e.runner.canSign() && !m.isCeremonyRequired(e) {
			count++
		}
	}
	return count
}
