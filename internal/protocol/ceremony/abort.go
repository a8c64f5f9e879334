package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// abortSyncTimeout, plus latenciesPerAbortSync latencies, bounds how long malicious members can delay an abort by
	// answering without ever finishing their sync.
	abortSyncTimeout      = 40 * time.Second
	latenciesPerAbortSync = 16
)

// abortCheck establishes that an abort, which cannot be taken back, does not rest on this member's view alone. The
// deadline must have passed on the median clock too, and the member must have had time to reconnect. After that it
// syncs with at least f others, and with every connected member that answers. So an isolated instance never aborts, nor
// one that reaches an honest holder of the success certificate or of its own confirmation.
type abortCheck struct {
	isSyncing bool
	// hasEnoughPeers means that f members are synced, since hasEnoughPeersAt.
	hasEnoughPeers   bool
	hasEnoughPeersAt time.Duration
	isComplete       bool
	nextCheckAt      time.Duration
}

// hasReasonToAbort holds after the deadline if this member knows of no success, and is sure that it has not confirmed.
func (g *signingGuard) hasReasonToAbort() bool {
	return g.isExpiredAt(g.clock.Wall) && g.outcome.summary.MayAbort && g.outcome.success == nil &&
		!g.hasSigned(KindConfirmation) && !g.outcome.hasConfirmationQuorum() && g.isOnlyVoter()
}

func (g *signingGuard) updateAbortCheck() {
	check, now := &g.abortCheck, g.clock.Monotonic
	switch redialEnd := g.clock.stableSince + timing.RedialTime; {
	case g.isStandby || g.hasSigned(KindAbort) || !g.hasReasonToAbort():
		*check = abortCheck{}
	case now < redialEnd:
		*check = abortCheck{nextCheckAt: redialEnd}
	case g.memberClocks.isMedianBeforeDeadline(g.clock.Instant):
		*check = abortCheck{nextCheckAt: now + clockReadInterval}
	case !check.isSyncing:
		*check = abortCheck{isSyncing: true}
		g.sync.Restart()
	case g.sync.GetSyncedCount() >= g.faultLimit:
		if !check.hasEnoughPeers {
			check.hasEnoughPeers = true
			check.hasEnoughPeersAt = now
		}
		check.nextCheckAt = check.hasEnoughPeersAt + abortSyncTimeout + latenciesPerAbortSync*g.peers.getLatency()
		check.isComplete = !g.sync.HasPendingPeer() || now >= check.nextCheckAt
	}
}

// updateAbortPermission stores whether this disk holds everything that this member has signed: it does if a process
// has used it since before ceremony_start. A clock can be wrong at boot, so the claim needs the clocks of f connected
// members, and the process that made it withdraws it when its clock is corrected.
func (g *signingGuard) updateAbortPermission() {
	mayAbort := g.outcome.summary.MayAbort
	switch isEarly := g.isEarlyProcess(g.clock.Instant); {
	case g.hasIncompleteDisk:
		mayAbort = false
	case g.isStandby || g.outcome.success != nil || g.outcome.failure != nil:
	case !mayAbort && isEarly:
		mayAbort = g.sync.GetSyncedCount() >= g.faultLimit && len(g.memberClocks.connectedOffsets) >= g.faultLimit && g.isEarlyOnMedianClock()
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
	offset := computeUpperMedian(g.memberClocks.connectedOffsets)
	return g.isEarlyProcess(timing.Instant{Wall: g.clock.Wall.Add(offset), Monotonic: g.clock.Monotonic})
}

// computeUpperMedian returns the median of the members' clock offsets and of the own one, which is 0. An even count has the
// later clock, so that half of the clocks cannot make an event look earlier than ceremony_start.
func computeUpperMedian(memberOffsets []time.Duration) time.Duration {
	offsets := append([]time.Duration{0}, memberOffsets...)
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}
