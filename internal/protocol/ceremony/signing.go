package ceremony

// canSign is the one guard that decides whether signing a kind of message is safe now.
func (c *Ceremony) canSign(kind Kind) bool {
	if c.isStandby || !c.isStarted {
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
		return c.isExpired() && c.summary.MayAbort && !c.hasSigned(KindConfirmation)
	default:
		return !c.isExpired()
	}
}

// sign signs, stores and broadcasts a message, unless the guard refuses it or this member already has a message in
// its slot. It reports whether it did.
func (c *Ceremony) sign(message Message) bool {
	message.Author = c.self
	isReplacement := message.Kind == KindRoundChange
	if !c.canSign(message.Kind) || (!isReplacement && len(c.transcript.bySlot[message.slot()]) > 0) {
		return false
	}
	message.Sign(c.id, c.config.Key)
	c.storeMessage(messagePrefix, &message)
	c.output.MustSync = true
	c.insert(&message)
	c.signedMessages = append(c.signedMessages, &message)
	return true
}

func (c *Ceremony) hasSigned(kind Kind) bool {
	return c.hasMessage(kind, c.self)
}

// isExpired stays true after an abort, even if the clock steps back.
func (c *Ceremony) isExpired() bool {
	return !c.now.Before(c.config.Announcement.CeremonyDeadline) || c.hasSigned(KindAbort)
}

func (c *Ceremony) isCatchingUp() bool {
	return c.needsCatchUp && !c.isCaughtUp
}

// updateStart starts at ceremony_start, or earlier when f+1 dealings prove that an honest member's clock has reached
// it. In that case the local clock cannot show that this process predates the ceremony, so the member catches up.
func (c *Ceremony) updateStart() {
	switch {
	case c.isStarted:
	case !c.now.Before(c.config.Announcement.CeremonyStart):
		// The dealings are in flight during the first sync interval, and a sync would fetch them again.
		c.isStarted, c.delivery.lastSyncAt = true, c.elapsed
	case len(c.collectItems(c.dealings)) > c.config.Announcement.FaultLimit():
		c.isStarted, c.needsCatchUp = true, true
	}
}

func (c *Ceremony) updateCatchUp() {
	if c.isCatchingUp() && !c.isStandby && c.delivery.syncedCount > c.config.Announcement.FaultLimit() {
		c.isCaughtUp = true
		c.dealings.agreement.LockHighestQuorum()
		c.reports.agreement.LockHighestQuorum()
	}
}
