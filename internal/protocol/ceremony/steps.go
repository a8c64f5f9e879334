package ceremony

// advance takes every step that the current state permits, in protocol order, and returns the event's effects.
func (c *Ceremony) advance() Output {
	if c.isParticipant() {
		c.guard.updateAbortPermission()
		c.guard.updateCatchUp()
		c.guard.updatePrecedence()
		c.publisher.deal()
		c.verification.isEnabled = c.canBurn()
		if c.guard.canSign(KindDealing) {
			c.dealings.items.start()
		}
		c.availability.offerVouchedDealings(c.dealings)
		c.advanceStage(c.dealings)
		c.outcome.setVerifiedCount(c.verification.countResults())
		c.publisher.complain()
		c.publisher.report()
		c.advanceStage(c.reports)
		c.outcome.deriveGroupKey(c.dealings, c.reports)
		c.publisher.revealShares()
		c.deriveShare()
		c.updateProgressAtEnd() // The check for an abort restarts the sync on which the record depends.
		c.publisher.confirmOrAbort()
		c.assembleCertificates()
		c.updateProgressAtEnd()
		c.scheduleJobs()
		c.advanceSync()
		c.advanceBodies()
	}
	return c.takeOutput()
}

func (c *Ceremony) advanceStage(stage *stageState) {
	if !stage.isComplete() {
		stage.items.updateReadiness(stage.agreement.IsUnderway(), stage.holdsHonestVotersValue)
		if c.guard.canSign(KindPrevote) {
			stage.signStatements(c.publisher.sign)
			stage.forwarder.forwardJustification(stage, &c.outbox)
		}
		stage.updateDecision()
		if stage == c.dealings && stage.isComplete() {
			c.outbox.output.CancelledJobs = c.verification.setAgreedDealings(stage.decidedEntries)
			c.reports.collectHeldItems()
		}
	}
	stage.forwarder.forwardDecision(stage, &c.outbox)
}

func (c *Ceremony) canBurn() bool {
	isUseless := c.outcome.success == nil && (c.outcome.failure != nil || c.guard.isExpired())
	return c.guard.isStarted() && !c.guard.isStandby && c.outcome.keyError == nil && !isUseless && !c.isShareDeferred && !c.HasEvictedBodies()
}

func (c *Ceremony) scheduleJobs() {
	c.verification.isEnabled = c.canBurn()
	c.verification.awaitsDealings = c.dealings.items.isCollecting() && !c.dealings.isComplete()
	c.outbox.output.Jobs = c.verification.startJobs()
}

func (c *Ceremony) deriveShare() {
	if !c.verification.isComplete() {
		return
	}
	isDerived := c.outcome.deriveShare(c.verification.results)
	if isDerived {
		c.outbox.output.MustSync = true
	}
}

func (c *Ceremony) assembleCertificates() {
	for certificate := c.outcome.buildCertificate(); certificate != nil; certificate = c.outcome.buildCertificate() {
		c.adoptCertificate(certificate)
		c.outbox.storeCertificate(certificate)
	}
}
