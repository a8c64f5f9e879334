package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// signingGuard knows whether this process may sign: what time it is, and whether another process may have signed for
// this member.
type signingGuard struct {
	*committee
	clock             *clockState
	peers             *peerTable
	transcript        *transcript
	sync              *transcriptsync.Syncer
	outcome           *outcome
	dealings, reports *stageState

	memberClocks *memberClocks
	// startedAt is the monotonic time at which this process started or last left standby.
	startedAt time.Duration
	isStandby bool
	// hasEarlierSigner means that another process may have signed for this member, whatever the clock says.
	hasEarlierSigner bool
	// hasIncompleteDisk means that such a process did not use this disk.
	hasIncompleteDisk bool
	isCaughtUp        bool
	abortCheck        abortCheck
	// hasGrantedAbort means that this process has set may_abort in the summary.
	hasGrantedAbort bool
}

// setStandby starts a catch-up at the end of a standby, because another instance has signed under this identity.
func (g *signingGuard) setStandby(isStandby bool) {
	if g.isStandby && !isStandby {
		g.startedAt = g.clock.Monotonic
		g.clock.stableSince = g.clock.Monotonic
		g.hasEarlierSigner = g.hasEarlierSigner || g.isStarted()
		g.hasIncompleteDisk = g.hasEarlierSigner
		g.isCaughtUp = false
		g.peers.extendRedialGrace()
		g.sync.Restart()
	}
	g.isStandby = isStandby
}

// recordEarlierSignature notes an own message that this process did not sign. isReceived means that this disk lacked it.
func (g *signingGuard) recordEarlierSignature(isReceived bool) {
	g.hasEarlierSigner = true
	g.hasIncompleteDisk = g.hasIncompleteDisk || isReceived
}

func (g *signingGuard) readMemberClocks() {
	g.memberClocks.readClocks(g.clock, g.peers.listConnected())
}

// canSign is the one place that decides whether signing a kind of message is safe now.
func (g *signingGuard) canSign(kind Kind) bool {
	if g.isStandby || !g.isStarted() {
		return false
	}
	if kind == KindDealing {
		// A dealing is deterministic, so a lost disk cannot make it conflict.
		return !g.isExpired()
	}
	if g.isCatchingUp() {
		return false
	}
	switch kind {
	case KindComplaint, KindReveal:
		// A member may return for its share at any time.
		return true
	case KindConfirmation:
		return !g.isExpired() && g.memberClocks.permitsConfirmation(g.clock)
	case KindAbort:
		return g.abortCheck.isComplete && g.hasReasonToAbort()
	default:
		return !g.isExpired()
	}
}

func (g *signingGuard) hasSigned(kind Kind) bool {
	return g.transcript.hasMessage(kind, g.self)
}

// isExpired reports whether this member has stopped working towards a key. It uses the corrected clock.
func (g *signingGuard) isExpired() bool {
	return g.isExpiredAt(g.clock.Wall.Add(g.memberClocks.correction))
}

// isExpiredAt stays true after an abort, even if the clock steps back.
func (g *signingGuard) isExpiredAt(wall time.Time) bool {
	return !wall.Before(g.announcement.CeremonyDeadline) || g.hasSigned(KindAbort)
}

// isStarted holds from ceremony_start on, or earlier when f+1 dealings prove that an honest member's clock has reached it.
func (g *signingGuard) isStarted() bool {
	return !g.clock.Wall.Before(g.announcement.CeremonyStart) || g.dealings.items.count > g.faultLimit
}

// isEarlyProcess reports whether, according to a clock, this process has run since before ceremony_start.
func (g *signingGuard) isEarlyProcess(clock timing.Instant) bool {
	return clock.ConvertToWall(g.startedAt).Before(g.announcement.CeremonyStart)
}

// isCatchingUp holds while this member may have signed messages that this process does not know.
func (g *signingGuard) isCatchingUp() bool {
	return !g.isCaughtUp && (g.hasEarlierSigner || !g.isEarlyProcess(g.clock.Instant))
}

func (g *signingGuard) updateCatchUp() {
	// If the ceremony has started before this clock says so, the clock cannot show that this process predates it.
	g.hasEarlierSigner = g.hasEarlierSigner || (g.isStarted() && g.clock.Wall.Before(g.announcement.CeremonyStart))
	if g.isCatchingUp() && !g.isStandby && g.sync.GetSyncedCount() > g.faultLimit {
		g.isCaughtUp = true
		g.dealings.agreement.LockHighestQuorum()
		g.reports.agreement.LockHighestQuorum()
	}
}
