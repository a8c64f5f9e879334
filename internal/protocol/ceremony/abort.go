package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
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
func (c *Ceremony) hasReasonToAbort() bool {
	return c.isExpiredAt(c.clock.Wall) && c.outcome.summary.MayAbort && c.outcome.success == nil &&
		!c.hasSigned(KindConfirmation) && !c.outcome.hasConfirmationQuorum()
}

func (c *Ceremony) updateAbortCheck() {
	check, now := &c.abortCheck, c.clock.Monotonic
	switch redialEnd := c.clock.stableSince + timing.RedialTime; {
	case c.isStandby || c.hasSigned(KindAbort) || !c.hasReasonToAbort():
		*check = abortCheck{}
	case now < redialEnd:
		*check = abortCheck{nextCheckAt: redialEnd}
	case c.memberClocks.computeMedian(c.clock.Instant).Wall.Before(c.announcement.CeremonyDeadline):
		*check = abortCheck{nextCheckAt: now + clockReadInterval}
	case !check.isSyncing:
		*check = abortCheck{isSyncing: true}
		c.sync.Restart()
	case c.sync.GetSyncedCount() >= c.faultLimit:
		if !check.hasEnoughPeers {
			check.hasEnoughPeers, check.hasEnoughPeersAt = true, now
		}
		check.nextCheckAt = check.hasEnoughPeersAt + abortSyncTimeout + latenciesPerAbortSync*c.peers.getLatency()
		check.isComplete = !c.sync.HasPendingPeer() || now >= check.nextCheckAt
	}
}

// updateAbortPermission stores whether this disk holds everything that this member has signed: it does if a process
// has used it since before ceremony_start. A clock can be wrong at boot, so the claim needs the clocks of f other
// members, and the process that made it withdraws it when its clock is corrected.
func (c *Ceremony) updateAbortPermission() {
	mayAbort := c.outcome.summary.MayAbort
	switch isEarly := c.isEarlyProcess(c.clock.Instant); {
	case c.hasIncompleteDisk:
		mayAbort = false
	case c.isStandby || c.Certificate() != nil:
	case !mayAbort && isEarly:
		mayAbort = c.sync.GetSyncedCount() >= c.faultLimit && c.isEarlyProcess(c.memberClocks.computeMedian(c.clock.Instant))
		c.hasGrantedAbort = mayAbort
	case mayAbort && c.hasGrantedAbort && !isEarly:
		mayAbort = c.isEarlyProcess(c.memberClocks.computeMedian(c.clock.Instant))
	}
	if mayAbort != c.outcome.summary.MayAbort {
		c.outcome.summary.MayAbort, c.outcome.isDirty = mayAbort, true
	}
}
