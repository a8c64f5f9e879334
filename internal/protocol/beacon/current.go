package beacon

import (
	"cmp"
	"slices"
	"time"
)

// currentTimers ask for a current round if no push delivers it.
type currentTimers struct {
	backoff
	// dueSince is the monotonic time at which the round became due.
	dueSince time.Duration
	// isBackfilled means that backfill has taken over the requests.
	isBackfilled bool
	// wasResumed means that the end of a stall has restarted the attempts.
	wasResumed bool
}

func (p *pendingRound) isBackfilled() bool { return p.timers != nil && p.timers.isBackfilled }

// openCurrentRounds starts the timers of the rounds that have become due. A round stays current when later ones follow, so
// a late one keeps its collectors, its partial signatures and its proxies.
func (t *roundTable) openCurrentRounds(e *epochState) {
	dueRound := e.marks.due
	for _, round := range e.listNewCurrent(dueRound) {
		if p := e.openRound(round, t.now.Monotonic); p.timers == nil {
			t.startTimers(p)
		}
	}
	e.openedRound = dueRound
	excessCount := len(e.current) - maxCurrentRoundCount
	e.current = slices.DeleteFunc(e.current, func(p *pendingRound) bool {
		excessCount--
		isOld := excessCount >= 0 || (p.isBackfilled() && dueRound-p.Round >= maxBurstSize)
		if p.isClosed || isOld || p.Round > min(dueRound, e.getLastRound()) {
			p.timers = nil
		}
		return p.timers == nil
	})
}

// listNewCurrent returns the missing ones of the newest rounds, or of all that have become due at once, as after a burst of
// releases or a pause. Backfill would produce those without collectors, at several times the cost.
func (e *epochState) listNewCurrent(dueRound uint64) []uint64 {
	burstSize := dueRound - min(dueRound, max(e.openedRound, e.Rounds.GetHighest()))
	isBurst := burstSize <= maxBurstSize
	if e.ticker != nil {
		isBurst = burstSize <= currentRoundCount && e.openedRound > 0
	}
	if isBurst && burstSize > e.getCurrentCount() && !e.isRetired() {
		return e.Rounds.ListMissing(dueRound, burstSize)
	}
	return e.listMissingCurrent(dueRound)
}

func (t *roundTable) startTimers(p *pendingRound) {
	e := p.epoch
	p.timers = &currentTimers{dueSince: t.now.Monotonic}
	if e.ticker != nil {
		p.timers.dueSince += e.getDueTime(p.Round).Sub(t.now.Wall)
		// No chain stops a stalled schedule, so its rounds share one backoff.
		if e.isStalled() {
			p.timers.attemptCount = e.failedAttemptCount
		}
	}
	p.timers.dueAt = p.timers.dueSince + pushTimeout
	t.freeSlots(p)
	index, _ := slices.BinarySearchFunc(e.current, p, func(a, b *pendingRound) int { return cmp.Compare(a.Round, b.Round) })
	e.current = slices.Insert(e.current, index, p)
}

func (e *epochState) listNewestCurrent() []*pendingRound {
	return e.current[max(0, len(e.current)-currentRoundCount):]
}

// isStalled reports whether all fallbacks have failed for a round after the newest one.
func (e *epochState) isStalled() bool { return e.failedAttemptCount > firstProbeAttempt }

// resumeCurrentRounds is called when a stall has ended. The newest rounds that it has left to backfill start again, with
// the collectors among the members that are connected by then. A round below the highest due one does so only once: to a
// node whose clock or chain node is ahead of the others, every new round looks like the end of a stall.
func (t *roundTable) resumeCurrentRounds(e *epochState) {
	for _, p := range e.listNewestCurrent() {
		if p.timers.attemptCount > firstProbeAttempt && e.mayBeDueOnPeers(p.Round) && (!p.timers.wasResumed || p.Round == e.openedRound) {
			p.timers.wasResumed = true
			p.timers.backoff = backoff{dueAt: t.now.Monotonic + pushTimeout}
			p.timers.isBackfilled = false
			p.signing.stage = stageUnsent
		}
	}
}

// restartLaterTimers is called on evidence that the current rounds after p are queued behind it, and not lost: p was
// pushed, or its job leaves others waiting. After a burst of releases their timers would otherwise multiply the work just
// when the CPU is short.
func (t *roundTable) restartLaterTimers(p *pendingRound) {
	for _, later := range p.epoch.current {
		if later.Round <= p.Round {
			continue
		}
		restartedAt := min(t.now.Monotonic, later.timers.dueSince+t.load.scaleTimeout(maxTimerRestart))
		later.timers.dueAt = max(later.timers.dueAt, restartedAt+pushTimeout)
		later.signing.reserveAt = max(later.signing.reserveAt, restartedAt+reserveDelay)
	}
}
