package history

import (
	"slices"
	"time"
)

// endOfTime is the end of a fault that has not ended.
var endOfTime = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// faultUnreachable is inferred from failed calls in a history with Header.ExternalFaults.
const faultUnreachable FaultKind = "unreachable"

type faultInterval struct {
	kind       FaultKind
	start, end time.Time
}

// faultTable lists the faults of each node.
type faultTable map[validatorID][]faultInterval

// apply begins or ends fault on node, and ignores fault.Nodes.
func (t faultTable) apply(node validatorID, fault Fault) {
	openIndex := slices.IndexFunc(t[node], func(interval faultInterval) bool {
		return interval.kind == fault.Kind && interval.end.Equal(endOfTime)
	})
	switch {
	case fault.Ended && openIndex >= 0:
		t[node][openIndex].end = fault.At
	case !fault.Ended && openIndex < 0:
		t[node] = append(t[node], faultInterval{fault.Kind, fault.At, endOfTime})
	}
}

// hasFault reports whether node had a fault at any time from start to end. If kinds is not empty, only they count.
func (t faultTable) hasFault(node validatorID, start, end time.Time, kinds ...FaultKind) bool {
	return slices.ContainsFunc(t[node], func(interval faultInterval) bool {
		return !interval.start.After(end) && !interval.end.Before(start) && (len(kinds) == 0 || slices.Contains(kinds, interval.kind))
	})
}

// isStoppedThroughout reports whether node was down or paused for the whole time from start to end.
func (t faultTable) isStoppedThroughout(node validatorID, start, end time.Time) bool {
	return slices.ContainsFunc(t[node], func(interval faultInterval) bool {
		return (interval.kind == FaultDown || interval.kind == FaultPaused) && interval.start.Before(start) && interval.end.After(end)
	})
}

// mayLackOwnVotes reports whether node lost its disk or ran twice after start. Such a member may be unaware
// of a vote that it signed, and counts as malicious.
func (t faultTable) mayLackOwnVotes(node validatorID, start time.Time) bool {
	return t.hasFault(node, start, endOfTime, FaultDiskLost, FaultDuplicate)
}
