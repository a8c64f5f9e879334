package ceremony

import (
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/chain"
)

// dealingPreparationTime is how long before ceremony_start a member computes its dealing, to take that off the critical
// path. It exceeds clockCheckInterval, so an event falls into it.
const dealingPreparationTime = 2 * clockCheckInterval

func (c *Ceremony) deal() {
	summary := c.outcome.summary
	if summary.DealingHash != nil {
		return
	}
	isStartNear := c.isStarted() || c.announcement.CeremonyStart.Sub(c.clock.Wall) <= dealingPreparationTime
	if !c.hasSigned(KindDealing) && isStartNear && !c.isExpired() && c.preparedDealing == nil {
		c.preparedDealing = c.session.Deal(c.self, c.config.Key.DealingSeed())
	}
	if c.preparedDealing != nil {
		c.sign(Message{Kind: KindDealing, Body: c.preparedDealing})
	}
	if own := c.transcript.listByAuthor(KindDealing, c.self); len(own) > 0 {
		summary.DealingHash, c.outcome.isDirty = own[0].Hash[:], true
	}
}

func (c *Ceremony) advanceBroadcast(round *broadcastRound) {
	if round.decidedItems != nil {
		return
	}
	round.updateReadiness(round == c.dealings && c.canBurn() && c.verification.hasLongBacklog(c.dealings))
	if c.canSign(KindPrevote) {
		syncPeriod := c.sync.GetPeriodCount()
		for message, ok := round.selectStatement(syncPeriod); ok && c.sign(message); {
			message, ok = round.selectStatement(syncPeriod)
		}
		round.forwardLock(&c.outbox)
	}
	if round.updateDecision() && round == c.dealings {
		c.outbox.output.CancelledJobs = c.verification.setAgreedDealings(round.decidedItems)
		c.reports.collectReports()
	}
}

func (c *Ceremony) canBurn() bool {
	isUseless := c.outcome.success == nil && (c.outcome.failure != nil || c.isExpired())
	return c.isStarted() && !c.isStandby && c.outcome.keyError == nil && !isUseless
}

func (c *Ceremony) scheduleJobs() {
	if c.canBurn() {
		c.outbox.output.Jobs = c.verification.startJobs(c.dealings)
	}
}

func (c *Ceremony) complain() {
	if !c.canSign(KindComplaint) {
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
	if _, isDecided := c.reports.agreement.Decision(); isDecided || !c.verification.isComplete() || c.hasSigned(KindReport) {
		return
	}
	var body []byte
	for _, dealing := range c.dealings.decidedItems {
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
	if c.verification.isComplete() && c.outcome.deriveShare(c.verification.results) {
		c.outbox.output.MustSync = true
	}
}

func (c *Ceremony) confirmOrAbort() {
	summary := c.outcome.summary
	isConfirmationDue := summary.Share != nil && !c.hasSigned(KindConfirmation) && c.canSign(KindConfirmation)
	if isConfirmationDue || c.abortCheck.isSyncing {
		// Neither message can be taken back, so it must not rest on outdated clocks.
		c.memberClocks.readClocks(&c.clock, c.peers.listConnected())
	}
	if isConfirmationDue {
		c.sign(Message{Kind: KindConfirmation, Subject: chain.Hash(summary.ResultDigest)})
	}
	c.updateAbortCheck()
	c.sign(Message{Kind: KindAbort})
}

func (c *Ceremony) assembleCertificates() {
	for certificate := c.outcome.buildCertificate(); certificate != nil; certificate = c.outcome.buildCertificate() {
		c.adoptCertificate(certificate)
		c.outbox.storeCertificate(certificate)
	}
}
