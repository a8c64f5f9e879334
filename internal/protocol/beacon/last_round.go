package beacon

import (
	"math"
	"slices"
	"time"
)

// isPruned reports whether the epoch has returned to retention, and no peer has supplied one of its deleted rounds yet.
func (e *epochState) isPruned() bool {
	return e.WasPruned && e.isRetired() && e.highestRound == 0
}

// hasScheduledEnd reports whether all nodes can compute the epoch's last round from the announcements.
func (e *epochState) hasScheduledEnd() bool {
	return e.ticker != nil && !e.End.IsZero() && !e.isStopped
}

// getLastRound returns the last round that this node signs. It depends only on the node's own plan and verified rounds, so
// later rounds exist if enough members have another plan. Those have one value too, and the chain says which epoch governs.
func (e *epochState) getLastRound() uint64 {
	if e.IsCancelled || e.isPruned() {
		return 0
	}
	lastRound := uint64(math.MaxUint64)
	if e.ticker == nil {
		return lastRound
	}
	if !e.End.IsZero() {
		lastRound = e.ticker.schedule.GetCurrentRound(e.End.Add(-time.Nanosecond))
	}
	// A chain-paced successor starts at another time on each node, but the nodes converge on the highest round.
	if e.isStopped {
		lastRound = min(lastRound, e.highestRound)
	}
	return lastRound
}

// updateStops stops the clock of each epoch that a chain-paced one has replaced. That one's first verified round suffices,
// because a stalled disk delays the plan. A clock-paced epoch in between shields the earlier ones only if it has a round:
// otherwise it may never have been active.
func (t *roundTable) updateStops() {
	isReplaced := false
	for _, e := range slices.Backward(t.epochs) {
		wasStopped := e.isStopped
		e.isStopped = isReplaced || (e.isRetired() && e.End.IsZero())
		if wasStopped && !e.isStopped {
			e.resetBackoff()
		}
		hasRound := e.highestRound > 0
		switch {
		case !e.IsEligible():
		case e.IsChainPaced():
			isReplaced = isReplaced || hasRound || e.HasStarted
		case hasRound && e.HasStarted:
			isReplaced = false
		}
	}
}
