package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// abortSyncTimeout, plus latenciesPerAbortSync latencies, bounds how long malicious members can delay an abort by
	// answering without ever finishing their sync.
	abortSyncTimeout      = 40 * time.Second
	latenciesPerAbortSync = 16
)

// abortCheck establishes that an abort, which cannot be taken back, does not rest on a minority's view. After the deadline
// the member syncs with members that form a majority with it. Any quorum of confirmations overlaps that majority.
//
// In protocol versions 1 and 2, malicious members can complete a valid failure certificate from one honest abort. So the
// member first has the time to reconnect, and also waits for every other connected member that answers.
type abortCheck struct {
	step abortStep
	// waitEnd is the monotonic end of the step's wait, or 0.
	waitEnd time.Duration
}

type abortStep uint8

const (
	abortNotDue abortStep = iota
	abortSyncingMajority
	abortSyncingRemainder
	abortPermitted
)

// hasReasonToAbort holds after the deadline if this member knows of no success, and is sure that it has not confirmed.
func (g *signingGuard) hasReasonToAbort() bool {
	return g.outcome.summary.MayAbort && g.outcome.success == nil && g.isExpired() &&
		!g.hasSigned(KindConfirmation) && !g.outcome.hasConfirmationQuorum() && g.getRole() == roleVoter
}

func (g *signingGuard) updateAbortCheck() {
	check, now := &g.abortCheck, g.clock.Monotonic
	switch {
	case g.isStandby || g.hasSigned(KindAbort) || !g.hasReasonToAbort():
		*check = abortCheck{}
	case now < g.clock.getRedialEnd():
		*check = abortCheck{waitEnd: g.clock.getRedialEnd()}
	case check.step == abortNotDue:
		*check = abortCheck{step: abortSyncingMajority}
		g.sync.Restart()
	case check.step == abortSyncingMajority && g.getSyncedWeight() >= g.committee.GetMajority():
		*check = abortCheck{step: abortSyncingRemainder, waitEnd: now + abortSyncTimeout + latenciesPerAbortSync*g.peers.getLatency()}
	}
	if check.step == abortSyncingRemainder && (!g.sync.HasPendingPeer() || now >= check.waitEnd) {
		check.step = abortPermitted
		g.memberClocks.discardReading()
	}
}

// updateAbortPermission stores whether this disk holds everything that this member has signed: it does if a process
// has used it since before ceremony_start. A clock can be wrong at boot, so the claim needs f+1 clocks, with
// the own one, and the process that made it withdraws it when its clock is corrected.
func (g *signingGuard) updateAbortPermission() {
	mayAbort := g.outcome.summary.MayAbort
	switch isEarly := g.isEarlyProcess(g.clock.Instant); {
	case g.hasIncompleteDisk:
		mayAbort = false
	case g.isStandby || g.outcome.success != nil || g.outcome.failure != nil:
	case !mayAbort && isEarly:
		faultLimit := g.committee.GetFaultLimit()
		mayAbort = g.getSyncedWeight() > faultLimit && g.memberClocks.getMedian().weight > faultLimit && g.isEarlyOnMedianClock()
		g.hasGrantedAbort = mayAbort
	case mayAbort && g.hasGrantedAbort && !isEarly:
		mayAbort = g.isEarlyOnMedianClock()
	}
	if mayAbort != g.outcome.summary.MayAbort {
		g.outcome.summary.MayAbort = mayAbort
		g.outcome.isDirty = true
	}
}

func (g *signingGuard) isEarlyOnMedianClock() bool {
	return g.isEarlyProcess(timing.Instant{Wall: g.clock.Wall.Add(g.memberClocks.getMedian().later), Monotonic: g.clock.Monotonic})
}
