package ceremony

import (
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/chain"
)

// dealingPreparationTime is how long before ceremony_start a member computes its dealing, to take that off the critical
// path. It exceeds clockCheckInterval, so an event falls into it.
const dealingPreparationTime = 2 * clockCheckInterval

// sign signs, stores and broadcasts a message, unless the guard refuses it or this member already has a message in
// its slot. It reports whether it did.
func (c *Ceremony) sign(unsigned Message) bool {
	unsigned.Author = c.self
	isReplacement := unsigned.Kind == KindRoundChange
	if (!isReplacement && len(c.transcript.bySlot[unsigned.getSlot()]) > 0) || !c.guard.canSign(unsigned.Kind) {
		return false
	}
	message := unsigned
	message.Sign(c.id, c.config.Key)
	c.outbox.storeMessage(messagePrefix, &message)
	c.outbox.output.MustSync = true
	if !c.isStoredValue(&message) {
		c.outbox.signedMessages = append(c.outbox.signedMessages, &message)
	}
	c.insert(&message)
	c.sync.ResetBackoff()
	return true
}

func (c *Ceremony) deal() {
	summary := c.outcome.summary
	if summary.DealingHash != nil {
		return
	}
	isStartNear := c.guard.isStarted() || c.announcement.CeremonyStart.Sub(c.clock.Wall) <= dealingPreparationTime
	if !c.guard.hasSigned(KindDealing) && isStartNear && !c.guard.isExpired() && c.preparedDealing == nil {
		c.preparedDealing = c.session.Deal(c.self, c.config.Key.DealingSeed())
	}
	if c.preparedDealing != nil {
		c.sign(Message{Kind: KindDealing, Body: c.preparedDealing})
	}
	if own := c.transcript.listByAuthor(KindDealing, c.self); len(own) > 0 {
		summary.DealingHash = own[0].Hash[:]
		c.outcome.isDirty = true
	}
}

func (c *Ceremony) advanceStage(stage *stageState) {
	if !stage.isComplete() {
		stage.items.updateReadiness(stage.agreement.IsUnderway(), stage.holdsHonestVotersValue)
		if c.guard.canSign(KindPrevote) {
			stage.signStatements(c.sign)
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

// canBurn holds until the deadline has passed on both the own and the corrected clock, since either may be wrong.
func (c *Ceremony) canBurn() bool {
	isExpired := c.guard.isExpired() && c.guard.isExpiredAt(c.clock.Wall)
	isUseless := c.outcome.success == nil && (c.outcome.failure != nil || isExpired)
	return c.guard.isStarted() && !c.guard.isStandby && c.outcome.keyError == nil && !isUseless
}

func (c *Ceremony) scheduleJobs() {
	c.verification.isEnabled = c.canBurn()
	c.outbox.output.Jobs = c.verification.startJobs()
}

func (c *Ceremony) complain() {
	if !c.guard.canSign(KindComplaint) {
		return
	}
	for _, result := range c.verification.unsignedComplaints {
		complaint := Message{Kind: KindComplaint, Subject: result.DealingHash, Body: result.Complaint}
		if c.transcript.proofs[result.DealingHash] == nil {
			complaint.verdict = verdictValid
		}
		c.sign(complaint)
	}
	c.verification.unsignedComplaints = nil
}

// report accuses only the dealers that cheated this member, so even an empty disk reproduces the same report.
func (c *Ceremony) report() {
	if _, isDecided := c.reports.agreement.GetDecision(); isDecided || !c.verification.isComplete() || c.guard.hasSigned(KindReport) {
		return
	}
	var body []byte
	for _, dealing := range c.dealings.decidedEntries {
		if len(c.verification.results[dealing.Hash].Complaint) > 0 {
			body = binary.BigEndian.AppendUint16(body, uint16(dealing.Author))
		}
	}
	c.sign(Message{Kind: KindReport, Subject: c.dealings.decision, Body: body})
}

// revealShares publishes this member's share of each qualified dealing that is proven faulty. Its dealer is
// malicious, so the adversary already knows these shares.
func (c *Ceremony) revealShares() {
	if len(c.transcript.proofs) == 0 {
		return
	}
	c.hasUnsignedReveal = false
	for _, dealing := range c.outcome.qualifiedDealings {
		if c.transcript.proofs[dealing.Hash] == nil {
			continue
		}
		if result, isVerified := c.verification.results[dealing.Hash]; isVerified && len(result.Complaint) == 0 {
			reveal := Message{Kind: KindReveal, Author: c.self, Subject: dealing.Hash, Body: result.Share[:]}
			c.sign(reveal)
			c.hasUnsignedReveal = c.hasUnsignedReveal || len(c.transcript.bySlot[reveal.getSlot()]) == 0
		}
	}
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

func (c *Ceremony) confirmOrAbort() {
	summary := c.outcome.summary
	isConfirmationDue := summary.Share != nil && !c.guard.hasSigned(KindConfirmation) && c.guard.canSign(KindConfirmation)
	if isConfirmationDue || c.guard.abortCheck.isSyncing {
		// Neither message can be taken back, so it must not rest on outdated clocks.
		c.guard.readMemberClocks()
	}
	if isConfirmationDue {
		c.sign(Message{Kind: KindConfirmation, Subject: chain.Hash(summary.ResultDigest)})
	}
	c.guard.updateAbortCheck()
	c.sign(Message{Kind: KindAbort})
}

func (c *Ceremony) assembleCertificates() {
	for certificate := c.outcome.buildCertificate(); certificate != nil; certificate = c.outcome.buildCertificate() {
		c.adoptCertificate(certificate)
		c.outbox.storeCertificate(certificate)
	}
}
