package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A history shows a node's certificates and cancellations only at the moments of some calls. So it does not determine
// the active epoch, but bounds it: the epoch that is known to be eligible, or any later one.

// listEpochsDescending orders the epochs by epoch_start and then by number, the last one first.
func (c *checker) listEpochsDescending() []*epochRecord {
	return slices.SortedFunc(maps.Values(c.epochs), func(a, b *epochRecord) int {
		return cmp.Or(b.announcement.EpochStart.Compare(a.announcement.EpochStart), cmp.Compare(b.announcement.Epoch, a.announcement.Epoch))
	})
}

// findEligibleEpoch returns the last epoch that had started by start, and is known to be eligible on node from then until
// end. It also returns the epochs after it, or all if there is none.
func (c *checker) findEligibleEpoch(node validatorID, start, end time.Time) (eligible *epochRecord, later []*epochRecord) {
	for _, epoch := range c.listEpochsDescending() {
		if c.isKnownEligible(epoch, node, start, end) && c.isKnownStarted(epoch, node, start, end) {
			return epoch, later
		}
		later = append(later, epoch)
	}
	return nil, later
}

func (c *checker) isKnownEligible(epoch *epochRecord, node validatorID, start, end time.Time) bool {
	keyAt, hasKey := epoch.keyHeldAt[node]
	return hasKey && keyAt.Before(start) && !epoch.mayBeCancelledAt(end) && !c.faults.hasFault(node, keyAt, end, FaultDiskLost, FaultDuplicate)
}

// isKnownStarted reports whether an eligible epoch had started on node by start, and stayed so until end.
func (c *checker) isKnownStarted(epoch *epochRecord, node validatorID, start, end time.Time) bool {
	if !epoch.announcement.IsChainPaced() {
		return !epoch.announcement.EpochStart.After(start)
	}
	return slices.ContainsFunc(epoch.roundServedAt[node], func(servedAt time.Time) bool {
		return servedAt.Before(start) && !c.faults.hasFault(node, servedAt, end, FaultDiskLost, FaultDuplicate)
	})
}

// mayHaveStartedWithKey reports whether the epoch can have been active on a node with the right clock by the given time.
func (e *epochRecord) mayHaveStartedWithKey(at time.Time) bool {
	if e.announcement.IsChainPaced() {
		return !e.isKeyless() && e.mayHaveRound(1, at)
	}
	return !e.isKeyless() && !e.announcement.EpochStart.After(at)
}

func (c *checker) mayBeSuperseded(epoch *epochRecord, at time.Time) bool {
	epochs := c.listEpochsDescending()
	return slices.ContainsFunc(epochs[:slices.Index(epochs, epoch)], func(later *epochRecord) bool { return later.mayHaveStartedWithKey(at) })
}

// requiresMesh reports whether node must have kept the mesh of epoch from start to end.
func (c *checker) requiresMesh(epoch *epochRecord, node validatorID, start, end time.Time) bool {
	eligible, later := c.findEligibleEpoch(node, start, end)
	for _, other := range append(later, eligible) {
		if other == epoch {
			return !epoch.mayBeCancelledAt(end)
		}
		if other == nil || other.mayHaveStartedWithKey(end) || (epoch != eligible && !other.announcement.EpochStart.After(end)) {
			break
		}
	}
	return false
}

// mayBeCancelledAt reports whether a cancellation had been sent to any node by the given time.
func (e *epochRecord) mayBeCancelledAt(at time.Time) bool {
	return !e.cancelledAt.IsZero() && !e.cancelledAt.After(at)
}

// isKeyless reports whether the history shows that the epoch ended without a key.
func (e *epochRecord) isKeyless() bool { return len(e.keyHeldAt) == 0 && e.hasEnded }

// noteView updates the summary of the views. A later reply replaces one that preceded a loss of the node's disk.
func (e *epochRecord) noteView(faults faultTable, view observation[epochView]) {
	e.hasEnded = e.hasEnded || view.value.State != stateRunning
	if len(view.value.GroupKey) == 0 {
		return
	}
	e.groupKey = view.value.GroupKey
	if keyAt, hasKey := e.keyHeldAt[view.node]; !hasKey || faults.hasFault(view.node, keyAt, view.end, FaultDiskLost) {
		e.keyHeldAt[view.node] = view.end
	}
}
