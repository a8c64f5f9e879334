package standby

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// maxPeerOffset is how far peers can move PeerSince past the local clock. A larger offset makes Since provisional.
	maxPeerOffset = time.Hour
	// sufficientClockCount clocks can always replace PeerSince.
	sufficientClockCount = 5
)

// getRight returns the current right with the time from which it counts. A loaded time is limited to the process's start,
// but stays stored, because this clock may be the wrong one.
func (h *rightHolder) getRight() VotingRight {
	right := h.selectRightTime()
	if right.State == RightHeld && right.heldAt == nil && right.Since.After(h.startRight.Since) {
		return h.startRight
	}
	return right
}

// selectRightTime returns the current right. It has heldAt if this process has obtained it, or has loaded it as provisional.
func (h *rightHolder) selectRightTime() VotingRight {
	right := h.current.VotingRight
	switch loaded := h.config.Right; {
	case right.State != RightHeld || right.Since.IsZero() || right.heldAt != nil:
	case loaded.PeerSince.IsZero():
		return h.startRight
	case loaded.PeerSince.After(right.Since):
		right.Since = loaded.PeerSince
	}
	return right
}

// DateNewRight must be called in each step, so that a right is provisional only until enough clocks are known.
func (d *Detector) DateNewRight(now timing.Instant) {
	if d.right.requiredClockCount == 0 && d.right.selectRightTime().heldAt != nil {
		d.right.correctSince(now)
	}
}

// correctSince stores the right again after a step of the wall clock, or a change of the peers' clocks.
func (h *rightHolder) correctSince(now timing.Instant) {
	h.startRight = h.startRight.FollowClockStep(now)
	corrected := *h.current
	corrected.VotingRight = corrected.FollowClockStep(now)
	if heldAt := h.selectRightTime().heldAt; heldAt != nil {
		if peerSince, hasEnoughClocks := h.convertToPeerTime(now.ConvertToWall(*heldAt)); hasEnoughClocks {
			corrected.PeerSince = peerSince
		}
	}
	if h.current.hasClockStepped(now) || corrected.PeerSince.Sub(h.current.PeerSince).Abs() > clockStepTolerance {
		h.storeRight(corrected)
	}
}

// convertToPeerTime returns wall on the upper median of the peers' clocks, or the zero time if that exceeds maxPeerOffset.
func (h *rightHolder) convertToPeerTime(wall time.Time) (peerTime time.Time, hasEnoughClocks bool) {
	offsets, minCount := h.config.Host.ListClockOffsets()
	if len(offsets) < max(minCount, h.requiredClockCount) {
		return time.Time{}, false
	}
	h.requiredClockCount = min(len(offsets), sufficientClockCount)
	if _, offset, _ := timing.ComputeOffsetRange(offsets, 0); offset <= maxPeerOffset {
		peerTime = wall.Add(offset)
	}
	return peerTime, true
}
