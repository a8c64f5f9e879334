package ceremony

import (
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/chain"
)

// dealingPreparationTime is how long before ceremony_start a member computes its dealing, to take that off the critical
// path. It exceeds clockCheckInterval, so an event falls into it.
const dealingPreparationTime = 2 * clockCheckInterval

// publisher holds this member's keys, and signs each of its messages once that is due and the guard permits it.
type publisher struct {
	*parameters
	key               Key
	clock             *clockState
	guard             *signingGuard
	transcript        *transcript
	dealings, reports *stageState
	verification      *verification
	outcome           *outcome
	outbox            *outbox
	substitution      *substitution
	// accept adds a signed message to the transcript.
	accept func(*Message)

	// preparedDealing is the body of this member's dealing.
	preparedDealing []byte
	// hasUnsignedReveal means that another member waits for a reveal which this member may not sign yet.
	hasUnsignedReveal bool
}

// sign signs, stores and broadcasts a message, unless the guard refuses it or this member already has a message in
// its slot. It reports whether it did. A dealing leaves through package dissemination instead.
func (p *publisher) sign(unsigned Message) bool {
	unsigned.Author = p.self
	isReplacement := unsigned.Kind == KindViewChange
	if (!isReplacement && len(p.transcript.bySlot[unsigned.getSlot()]) > 0) || !p.guard.canSign(unsigned.Kind) {
		return false
	}
	message := unsigned
	message.Sign(p.id, p.key)
	p.outbox.storeMessage(messagePrefix, &message)
	p.outbox.output.MustSync = true
	if !p.isStoredValue(&message) && message.Kind != KindDealing {
		p.outbox.signedMessages = append(p.outbox.signedMessages, &message)
	}
	p.accept(&message)
	return true
}

func (p *publisher) deal() {
	summary := p.outcome.summary
	if summary.DealingHash != nil {
		return
	}
	isDue := !p.guard.hasSigned(KindDealing) && p.guard.canSign(KindDealing) && p.isAskedToDeal()
	if p.preparedDealing == nil && (isDue || p.isPreparationDue()) {
		p.preparedDealing = p.session.Deal(p.self, p.key.DealingSeed())
	}
	if isDue {
		p.sign(Message{Kind: KindDealing, Subject: p.computeDealingSubject(p.self, p.preparedDealing), Body: p.preparedDealing})
	}
	if own := p.transcript.listByAuthor(KindDealing, p.self); len(own) > 0 {
		summary.DealingHash = own[0].Hash[:]
		p.outcome.isDirty = true
	}
}

func (p *publisher) isPreparationDue() bool {
	isStartNear := p.guard.isStarted() || p.announcement.CeremonyStart.Sub(p.clock.Wall) <= dealingPreparationTime
	return isStartNear && p.dealers.isCandidate(p.self) && !p.guard.hasSigned(KindDealing) && !p.guard.isExpired()
}

func (p *publisher) isAskedToDeal() bool {
	if p.dealers.isPrimary(p.self) {
		return true
	}
	// A member that is catching up cannot tell which dealings are missing.
	return p.outcome.success == nil && !p.guard.isCatchingUp() && p.substitution.isDue()
}

func (p *publisher) complain() {
	if !p.guard.canSign(KindComplaint) {
		return
	}
	for _, result := range p.verification.unsignedComplaints {
		complaint := Message{Kind: KindComplaint, Subject: result.DealingHash, Body: result.Complaint}
		if p.transcript.proofs[result.DealingHash] == nil {
			complaint.verdict = verdictValid
		}
		p.sign(complaint)
	}
	p.verification.unsignedComplaints = nil
}

// report accuses only the dealers that cheated this member, so even an empty disk reproduces the same report.
func (p *publisher) report() {
	if _, isDecided := p.reports.agreement.GetDecision(); isDecided || !p.verification.isComplete() || p.guard.hasSigned(KindReport) {
		return
	}
	var body []byte
	for _, dealing := range p.dealings.decidedEntries {
		if len(p.verification.results[dealing.Hash].Complaint) > 0 {
			body = binary.BigEndian.AppendUint16(body, uint16(dealing.Author))
		}
	}
	p.sign(Message{Kind: KindReport, Subject: p.dealings.decision, Body: body})
}

// revealShares publishes this member's shares of each qualified dealing that is proven faulty. Its dealer is
// malicious, so the adversary already knows these shares.
func (p *publisher) revealShares() {
	if len(p.transcript.proofs) == 0 {
		return
	}
	p.hasUnsignedReveal = false
	for _, dealing := range p.outcome.qualifiedDealings {
		if p.transcript.proofs[dealing.Hash] == nil {
			continue
		}
		if result, isVerified := p.verification.results[dealing.Hash]; isVerified && len(result.Complaint) == 0 {
			reveal := Message{Kind: KindReveal, Author: p.self, Subject: dealing.Hash, Body: joinShares(result.Shares)}
			p.sign(reveal)
			p.hasUnsignedReveal = p.hasUnsignedReveal || len(p.transcript.bySlot[reveal.getSlot()]) == 0
		}
	}
}

func (p *publisher) confirmOrAbort() {
	if summary := p.outcome.summary; summary.Share != nil && !p.guard.hasSigned(KindConfirmation) && p.guard.canSign(KindConfirmation) {
		p.guard.memberClocks.discardReading()
		p.sign(Message{Kind: KindConfirmation, Subject: chain.Hash(summary.ResultDigest)})
	}
	p.guard.updateAbortCheck()
	p.sign(Message{Kind: KindAbort})
}
