package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// canSign is the one guard that decides whether signing a kind of message is safe now.
func (c *Ceremony) canSign(kind Kind) bool {
	if c.isStandby || !c.isStarted() {
		return false
	}
	if kind == KindDealing {
		// A dealing is deterministic, so a lost disk cannot make it conflict.
		return !c.isExpired()
	}
	if c.isCatchingUp() {
		return false
	}
	switch kind {
	case KindComplaint, KindReveal:
		// A member may return for its share at any time.
		return true
	case KindAbort:
		return c.abortCheck.isComplete && c.hasReasonToAbort()
	default:
		return !c.isExpired()
	}
}

// sign signs, stores and broadcasts a message, unless the guard refuses it or this member already has a message in
// its slot. It reports whether it did.
func (c *Ceremony) sign(unsigned Message) bool {
	unsigned.Author = c.self
	isReplacement := unsigned.Kind == KindRoundChange
	if (!isReplacement && len(c.transcript.bySlot[unsigned.getSlot()]) > 0) || !c.canSign(unsigned.Kind) {
		return false
	}
	message := unsigned
	message.Sign(c.id, c.config.Key)
	c.outbox.storeMessage(messagePrefix, &message)
	c.outbox.output.MustSync = true
	c.outbox.signedMessages = append(c.outbox.signedMessages, &message)
	c.insert(&message)
	c.sync.ResetBackoff()
	return true
}

func (c *Ceremony) hasSigned(kind Kind) bool {
	return c.transcript.hasMessage(kind, c.self)
}

// isExpired reports whether this member has stopped working towards a key. It uses the corrected clock.
func (c *Ceremony) isExpired() bool {
	return c.isExpiredAt(c.clock.Wall.Add(c.memberClocks.correction))
}

// isExpiredAt stays true after an abort, even if the clock steps back.
func (c *Ceremony) isExpiredAt(wall time.Time) bool {
	return !wall.Before(c.announcement.CeremonyDeadline) || c.hasSigned(KindAbort)
}

// isStarted holds from ceremony_start on, or earlier when f+1 dealings prove that an honest member's clock has reached it.
func (c *Ceremony) isStarted() bool {
	return !c.clock.Wall.Before(c.announcement.CeremonyStart) || c.dealings.itemCount > c.faultLimit
}

// isEarlyProcess reports whether, according to a clock, this process has run since before ceremony_start.
func (c *Ceremony) isEarlyProcess(clock timing.Instant) bool {
	return clock.ConvertToWall(c.config.StartedAt).Before(c.announcement.CeremonyStart)
}

// isCatchingUp holds while this member may have signed messages that this process does not know.
func (c *Ceremony) isCatchingUp() bool {
	return !c.isCaughtUp && (c.hasEarlierSigner || !c.isEarlyProcess(c.clock.Instant))
}

func (c *Ceremony) updateCatchUp() {
	// If the ceremony has started before this clock says so, the clock cannot show that this process predates it.
	c.hasEarlierSigner = c.hasEarlierSigner || (c.isStarted() && c.clock.Wall.Before(c.announcement.CeremonyStart))
	if c.isCatchingUp() && !c.isStandby && c.sync.GetSyncedCount() > c.faultLimit {
		c.isCaughtUp = true
		c.dealings.agreement.LockHighestQuorum()
		c.reports.agreement.LockHighestQuorum()
	}
}
