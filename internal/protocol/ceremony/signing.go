package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// signingGuard knows whether this process may sign: what time it is, and whether another process may have signed for
// this member.
type signingGuard struct {
	*parameters
	clock             *clockState
	peers             *peerTable
	transcript        *transcript
	sync              *transcriptsync.Syncer
	outcome           *outcome
	dealings, reports *stageState

	memberClocks *memberClocks
	// getTenure may be nil.
	getTenure func(announcedAt time.Time) standby.Tenure
	// startedAt is the monotonic time at which this process started or last left standby.
	startedAt time.Duration
	isStandby bool
	// hasEarlierSigner means that another process may have signed for this member, whatever the clock says.
	hasEarlierSigner bool
	// hasIncompleteDisk means that such a process has voted, and did not use this disk.
	hasIncompleteDisk bool
	isCaughtUp        bool
	// caughtUpAt is the monotonic time at which the last catch-up ended, or 0.
	caughtUpAt time.Duration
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
		g.hasGrantedAbort = false
		g.isCaughtUp = false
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

// recordForeignSignature notes an own message that this disk lacked. A spare signs the deterministic kinds too. A
// vote proves that this disk may also lack a confirmation.
func (g *signingGuard) recordForeignSignature(message *Message) {
	g.setPrecedence(wire.Precedence_PRECEDENCE_LATER)
	if _, isVote := message.toStatement(); isVote {
		g.hasIncompleteDisk = true
	}
}

// canSign is the one place that decides whether signing a kind of message is safe now.
func (g *signingGuard) canSign(kind Kind) bool {
	if g.isStandby || !g.isStarted() {
		return false
	}
	if kind == KindDealing {
		// A dealing is deterministic, so a lost disk cannot make it conflict. A directory that must prove to be the first
		// looks for an earlier one's dealing, which it could not tell from its own afterwards.
		return !g.isExpired() && (!g.isCatchingUp() || g.getRole() != roleUndecided)
	}
	if g.isCatchingUp() {
		return false
	}
	switch kind {
	case KindComplaint, KindReveal:
		// A member may return for its share at any time.
		return true
	case KindAbort:
		return g.abortCheck.step == abortPermitted && g.hasReasonToAbort()
	case KindReport:
		return !g.isExpired()
	case KindConfirmation:
		return !g.isExpired() && g.getRole() == roleVoter
	default:
		// After a success the transcript may have been pruned, with this member's votes.
		return !g.isExpired() && g.getRole() == roleVoter && g.outcome.success == nil
	}
}

func (g *signingGuard) hasSigned(kind Kind) bool {
	return g.transcript.hasMessage(kind, g.self)
}

// isExpired reports whether the deadline has passed on the own clock and on the median, so that this member has stopped
// working towards a key. Other members' clocks can thus postpone the deadline, but never advance it.
func (g *signingGuard) isExpired() bool {
	return g.isExpiredAt(g.clock.Wall.Add(g.getClockCorrection()))
}

// getClockCorrection returns how far the median is behind the own clock, as a negative offset. It reads no clock
// before the own one has reached the deadline.
func (g *signingGuard) getClockCorrection() time.Duration {
	if g.self == 0 || g.clock.Wall.Before(g.announcement.CeremonyDeadline) {
		return 0
	}
	return min(0, g.memberClocks.getMedian().earlier)
}

// isExpiredAt stays true after an abort, even if the clock steps back.
func (g *signingGuard) isExpiredAt(wall time.Time) bool {
	return !wall.Before(g.announcement.CeremonyDeadline) || g.hasSigned(KindAbort)
}

// isStarted holds from ceremony_start on, or earlier when f+1 dealings prove that an honest member's clock has reached it.
func (g *signingGuard) isStarted() bool {
	return !g.clock.Wall.Before(g.announcement.CeremonyStart) || g.dealings.items.authors.ExceedsFaultLimit()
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
	if g.isCatchingUp() && !g.isStandby && g.hasSyncedForCatchUp() {
		g.isCaughtUp = true
		g.caughtUpAt = g.clock.Monotonic
		g.dealings.agreement.LockHighestQuorum()
		g.reports.agreement.LockHighestQuorum()
	}
}

// hasSyncedForCatchUp holds after syncs with f+1 members, of which one is honest. A member with fewer links needs all of
// them, once it has had the time to connect to others. A silent one counts too: it may be the only honest one.
func (g *signingGuard) hasSyncedForCatchUp() bool {
	synced := g.sync.GetSynced()
	if synced.ExceedsFaultLimit() {
		return true
	}
	isPending := func(member int) bool { return !synced.Contains(member) }
	return synced.GetWeight() > 0 && g.clock.Monotonic >= g.clock.getRedialEnd() && !slices.ContainsFunc(g.peers.listConnected(), isPending)
}

// getSyncedWeight returns the weight of this member and those that it has synced with.
func (g *signingGuard) getSyncedWeight() committee.Weight {
	return g.committee.GetWeight(g.self) + g.sync.GetSynced().GetWeight()
}
