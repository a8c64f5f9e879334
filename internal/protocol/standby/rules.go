package standby

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// failoverCycleCount consecutive cycles without a rival precede a takeover. It is above 1, so that a quick restart causes no
	// failover, and so that both processes have time to link to the rendezvous peers.
	failoverCycleCount = 2
	// lagTimeout is how long a rival may lack an announcement or a release, or the connections at the validator's addresses.
	lagTimeout = 10 * time.Second
	// statusTimeout is how long two processes may be active while neither learns the other's status.
	statusTimeout = 30 * time.Second
)

// outranks decides which of two active processes stays. Both compute the same order from their signed statuses.
// isReached means that peers reach this process at the addresses, which tells copies of one directory apart.
func outranks(own Status, nonce Nonce, isReached bool, rival *process) bool {
	return cmp.Or(
		compareBooleans(!own.HasFailedDisk, !rival.status.HasFailedDisk),
		compareBooleans(own.IsVoting, rival.status.IsVoting),
		cmp.Compare(own.Version, rival.status.Version),
		compareBooleans(isReached, rival.isReached),
		bytes.Compare(nonce[8:], rival.nonce[8:]),
	) > 0
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// watch is what consecutive cycles have shown about the rivals.
type watch struct {
	emptyCycleCount int
	// unrankedUntil ends the statusTimeout of a rival without a status.
	unrankedUntil timing.Deadline
	// lag holds the own progress that the rival has yet to reach, and displacement the rival's progress from when the
	// addresses began to lead to this process.
	lag, displacement progressMark
}

// progressMark is a Progress and the end of its lagTimeout. It is unset while that is not armed.
type progressMark struct {
	Progress
	deadline timing.Deadline
}

func newProgressMark(progress Progress, since time.Duration) progressMark {
	return progressMark{Progress: progress, deadline: timing.NewDeadline(since + lagTimeout)}
}

// isServing reports whether a process in standby keeps waiting for rival. own is its progress at the start of r.
func (w *watch) isServing(now time.Duration, r *cycle, own Progress, rival *process) bool {
	if rival.status == nil {
		return true
	}
	isLagging, isDisplaced := w.isLagging(now, r, own, rival.status.Progress), w.isDisplaced(now, r, own, rival)
	// A rival that votes would outrank this process right after its takeover.
	return !rival.status.HasFailedDisk && (rival.status.IsVoting || (!isLagging && !isDisplaced))
}

// isLagging reports whether the rival lacks what this process had a lagTimeout ago, as a sidecar without a chain node does.
func (w *watch) isLagging(now time.Duration, r *cycle, own, rival Progress) bool {
	if !rival.isBehind(w.lag.Progress) {
		w.lag = newProgressMark(own, r.startedAt)
	}
	return rival.isBehind(w.lag.Progress) && w.lag.deadline.IsDue(now)
}

// isDisplaced reports whether the rival's addresses have led only to this process for a lagTimeout, as after the move of a shared
// DNS name. This process must also keep up with the rival, which would otherwise take over again.
func (w *watch) isDisplaced(now time.Duration, r *cycle, own Progress, rival *process) bool {
	switch isDue := w.displacement.deadline.IsDue(now); {
	case rival.isReached || !r.isReached() || rival.status.Version != r.record.Stamp().Version:
		w.displacement = progressMark{}
	case isDue && !own.isBehind(w.displacement.Progress):
		return true
	case isDue || !w.displacement.deadline.IsArmed():
		w.displacement = newProgressMark(rival.status.Progress, now)
	}
	return false
}
