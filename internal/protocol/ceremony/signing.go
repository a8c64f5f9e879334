package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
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
	// getVotingRight may be nil.
	getVotingRight      func() standby.VotingRight
	ignoresForeignVotes bool
	// startedAt is the monotonic time at which this process started or last left standby.
	startedAt time.Duration
	isStandby bool
	// hasEarlierSigner means that another process may have signed for this member, whatever the clock says.
	hasEarlierSigner bool
	// hasIncompleteDisk means that such a process did not use this disk.
	hasIncompleteDisk bool
	isCaughtUp        bool
	// witnesses holds the members whose signed history counts as a sync.
	witnesses  memberBitmap
	abortCheck abortCheck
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
		g.witnesses = nil
		g.peers.extendRedialGrace()
		g.sync.Restart()
	}
	g.isStandby = isStandby
}

// PostponeStart raises Config.StartedAt to startedAt. It must precede the first event.
func (c *Ceremony) PostponeStart(startedAt time.Duration) {
	c.guard.startedAt = max(c.guard.startedAt, startedAt)
}

// recordEarlierSignature notes an own message that this process did not sign.
func (g *signingGuard) recordEarlierSignature() {
	g.hasEarlierSigner = true
}

// recordForeignSignature notes an own message that this disk lacked. Where one vote is missing, more may be, and no
// number of syncs is certain to find them all.
func (g *signingGuard) recordForeignSignature(message *Message) {
	g.hasIncompleteDisk = true
	if _, isVote := message.toStatement(); isVote && !g.ignoresForeignVotes && !g.outcome.summary.HasForeignVote {
		g.outcome.summary.HasForeignVote = true
		g.outcome.isDirty = true
	}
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
	case KindAbort:
		return g.abortCheck.isComplete && g.hasReasonToAbort()
	case KindReport:
		return !g.isExpired()
	case KindConfirmation:
		// It conflicts only with an abort.
		return !g.isExpired() && g.hasRightSinceBeforeDeadline() && g.memberClocks.permitsConfirmation(g.clock)
	default:
		// After a success the transcript may have been pruned, with this member's votes.
		return !g.isExpired() && g.isOnlyVoter() && g.outcome.success == nil
	}
}

func (g *signingGuard) readVotingRight() standby.VotingRight {
	if g.getVotingRight == nil {
		return standby.VotingRight{State: standby.RightHeld}
	}
	return g.getVotingRight()
}

// isOnlyVoter reports whether no other data directory has voted or can vote for this member in this ceremony.
func (g *signingGuard) isOnlyVoter() bool {
	right := g.readVotingRight()
	if right.State != standby.RightHeld || g.outcome.summary.HasForeignVote {
		return false
	}
	return right.Since.IsZero() || g.memberClocks.isLagBelow(g.announcement.CeremonyStart.Sub(right.Since))
}

// hasRightSinceBeforeDeadline reports whether no other data directory has aborted or can abort for this member.
func (g *signingGuard) hasRightSinceBeforeDeadline() bool {
	right := g.readVotingRight()
	return right.State == standby.RightHeld && (right.Since.IsZero() || g.memberClocks.isBeforeDeadline(right.Since))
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
	if g.isCatchingUp() && !g.isStandby && g.countCatchUpSources() > g.faultLimit {
		g.isCaughtUp = true
		g.dealings.agreement.LockHighestQuorum()
		g.reports.agreement.LockHighestQuorum()
	}
}
