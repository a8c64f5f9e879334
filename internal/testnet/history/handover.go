package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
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
func (c *checker) findEligibleEpoch(node chain.ValidatorID, start, end time.Time) (eligible *epochRecord, later []*epochRecord) {
	for _, epoch := range c.listEpochsDescending() {
		keyAt, hasKey := epoch.keyHeldAt[node]
		if hasKey && keyAt.Before(start) && !epoch.announcement.EpochStart.After(start) && !epoch.mayBeCancelledAt(end) &&
			!c.faults.hasFault(node, keyAt, end, FaultDiskLost, FaultDuplicate) {
			return epoch, later
		}
		later = append(later, epoch)
	}
	return nil, later
}

// requiresMesh reports whether node must have kept the mesh of epoch from start to end.
func (c *checker) requiresMesh(epoch *epochRecord, node chain.ValidatorID, start, end time.Time) bool {
	eligible, later := c.findEligibleEpoch(node, start, end)
	for _, other := range append(later, eligible) {
		if other == epoch {
			return !epoch.mayBeCancelledAt(end)
		}
		if other == nil || (!other.announcement.EpochStart.After(end) && (epoch != eligible || !other.isKeyless())) {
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
	e.hasEnded = e.hasEnded || view.value.state != api.StateRunning
	if view.value.groupKey == (chain.Point{}) {
		return
	}
	e.groupKey = view.value.groupKey
	if keyAt, hasKey := e.keyHeldAt[view.node]; !hasKey || faults.hasFault(view.node, keyAt, view.end, FaultDiskLost) {
		e.keyHeldAt[view.node] = view.end
	}
}
