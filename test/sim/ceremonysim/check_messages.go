package ceremonysim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

func (p *process) checkRecords(records []store.Record) {
	for _, participant := range p.participants {
		participant.checkNewMessages(records)
	}
}

// checkNewMessages finds the messages that an event signed: they are stored, and not yet in the ledger.
func (p *participant) checkNewMessages(records []store.Record) {
	for _, record := range records {
		message := p.decodeRecord(record)
		if message == nil || p.ledger.bySignature[message.Signature] != nil {
			continue
		}
		if message.Author != p.member {
			p.reportViolation("authenticity: member %d stored a %s that member %d did not sign in this ceremony",
				p.member, message.Kind, message.Author)
		}
		p.recordMessage(message)
		p.traceEvent("member %d signs %s stage %d view %d subject %.8s", p.member, message.Kind, message.Stage, message.View, message.Subject)
		if p.isHonest() {
			p.ledger.recordView(message)
			p.checkSigningConditions(message)
			p.checkCatchUp(message)
		}
	}
}

func (p *participant) checkSigningConditions(message *ceremony.Message) {
	isExclusive := message.Stage != 0 || message.Kind == ceremony.KindConfirmation || message.Kind == ceremony.KindAbort
	switch {
	case p.isStandby:
		p.reportViolation("G5 standby: member %d signed a %s in standby", p.member, message.Kind)
	case isExclusive && p.getTenure(p.announcement.CeremonyStart) == standby.TenureLater:
		p.reportViolation("G5 tenure: member %d signed a %s in a directory that is newer than the announcement", p.member, message.Kind)
	case message.Kind == ceremony.KindConfirmation && p.isPastDeadline():
		p.reportViolation("G4 deadline: member %d confirmed after the deadline", p.member)
	case message.Kind == ceremony.KindAbort:
		p.checkAbort()
	case message.Kind == ceremony.KindComplaint || message.Kind == ceremony.KindReveal:
		if dealer := p.ledger.byHash[message.Subject].Author; !p.ledger.faultyDealers[dealer] {
			p.reportViolation("secrecy: member %d signed a %s for the valid dealing of member %d", p.member, message.Kind, dealer)
		}
	}
}

func (p *participant) resetCatchUp() {
	p.hasSignedSinceStart, p.inventoryTimes = false, map[int]time.Time{}
}

// checkCatchUp runs at the first signature of a late process, apart from its dealing. It must have heard from f+1 members,
// or from one after it had the time to connect to more. A process is late if it became active after ceremony_start both in
// true time and by its current clock.
func (p *participant) checkCatchUp(message *ceremony.Message) {
	if p.hasSignedSinceStart || message.Kind == ceremony.KindDealing {
		return
	}
	if p.hasSignedSinceStart = true; p.isEarly(p.activeSince) {
		return
	}
	p.markReached(pathCatchUp)
	sourceWeight, activeTime := p.sumWeights(slices.Collect(maps.Keys(p.inventoryTimes))), p.Now().Sub(p.activeSince)
	if sourceWeight == 0 || (sourceWeight <= p.faultLimit && activeTime < redialTime) {
		p.reportViolation("G5 catch-up: member %d signed a %s after %v and the inventories of the weight %d, expected %d",
			p.member, message.Kind, activeTime, sourceWeight, p.faultLimit+1)
	}
	hasCorrectSource := slices.ContainsFunc(slices.Collect(maps.Keys(p.inventoryTimes)), func(member int) bool { return !p.ledger.byzantine[member] })
	if p.witnessDisks != nil && hasCorrectSource {
		p.checkAdoptedHistory()
	}
}

func (p *participant) isEarly(trueTime time.Time) bool {
	return trueTime.Add(min(0, p.clock.Skew())).Before(p.announcement.CeremonyStart)
}

// checkAdoptedHistory runs after the catch-up that follows a rollback. One of its peers is correct, so the member
// must have recovered each of its messages that all correct members had stored.
func (p *participant) checkAdoptedHistory() {
	isHeld := map[chain.Signature]bool{}
	for _, message := range p.machine.Transcript() {
		isHeld[message.Signature] = true
	}
	// Signing these kinds again cannot cause a conflict.
	repeatableKinds := []ceremony.Kind{ceremony.KindComplaint, ceremony.KindReveal, ceremony.KindViewChange}
	for _, record := range p.witnessDisks[0] {
		message := p.decodeRecord(record)
		if message == nil || message.Author != p.member || isHeld[message.Signature] || slices.Contains(repeatableKinds, message.Kind) {
			continue
		}
		if !slices.ContainsFunc(p.witnessDisks, func(disk []store.Record) bool { return !containsMessage(disk, message) }) {
			p.reportViolation("G5 history: member %d signs without its %s, which every correct member held", p.member, message.Kind)
		}
	}
}

// checkSend runs whenever one of the process's own messages leaves it.
func (p *participant) checkSend(message *ceremony.Message) {
	if p.ledger.isSent[message] {
		return
	}
	p.ledger.isSent[message] = true
	if p.isHonest() {
		if !containsMessage(p.disk.Snapshot(), message) {
			p.reportViolation("G5 sync: member %d sent a %s that is not durable", p.member, message.Kind)
		}
		p.checkConflict(message)
	}
	if p.isCorrect() {
		p.ledger.sentWeights[getStatement(message)] += p.weights[p.member]
		_, wasDecided := p.ledger.decisions[ceremony.StageDealings]
		p.checkAgreement(message)
		if value, isDecided := p.ledger.decisions[ceremony.StageDealings]; isDecided && !wasDecided {
			p.checkRetrievability(value)
		}
		if message.Kind == ceremony.KindPrevote {
			p.recordHeldItems(message.Stage)
		}
	}
	for _, hook := range p.sendHooks {
		hook(p.node, message)
	}
}

// checkConflict excuses a member that lost its disk or runs twice, except for its dealing.
func (e *epoch) checkConflict(message *ceremony.Message) {
	switch earlier := e.ledger.sentBySlot[getSlot(message)]; {
	case earlier == nil:
		e.ledger.sentBySlot[getSlot(message)] = message
	case !e.ledger.mayConflict(message.Author) || message.Kind == ceremony.KindDealing:
		e.reportViolation("G5 conflict: member %d sent a %s that conflicts with its %s (stage %d, view %d)",
			message.Author, message.Kind, earlier.Kind, message.Stage, message.View)
	}
}

// checkAgreement checks G1, and the voting rules that imply it, for a message of a correct member.
func (e *epoch) checkAgreement(message *ceremony.Message) {
	lockSlot := slot{statement{stage: message.Stage}, message.Author}
	lock := e.ledger.locks[lockSlot]
	switch message.Kind {
	case ceremony.KindPrevote:
		if lock != nil && lock.View < message.View && lock.Subject != message.Subject && !e.hasPrevoteQuorumSince(lock.View, message) {
			e.reportViolation("G1 lock: member %d prevoted in view %d against its lock of view %d", message.Author, message.View, lock.View)
		}
	case ceremony.KindPrecommit:
		if lock == nil || lock.View < message.View {
			e.ledger.locks[lockSlot] = message
		}
		if lock != nil && lock.Subject != message.Subject {
			e.markReached(pathLockChange)
		}
		e.checkPrevoteQuorum(message)
		e.checkDecision(message)
	case ceremony.KindConfirmation:
		if digest := e.ledger.confirmedDigest; digest != (chain.Hash{}) && digest != message.Subject {
			e.reportViolation("G1 confirmation: member %d confirmed %s, another member %s", message.Author, message.Subject, digest)
		}
		e.ledger.confirmedDigest = message.Subject
	case ceremony.KindViewChange:
		e.markReached(pathViewChange)
	case ceremony.KindAbort:
		e.markReached(pathAbort)
	}
}

func (e *epoch) hasPrevoteQuorumSince(firstView uint32, prevote *ceremony.Message) bool {
	signed := getStatement(prevote)
	for signed.view = firstView; signed.view <= prevote.View; signed.view++ {
		if e.sumPossibleSigners(signed) >= e.quorum {
			return true
		}
	}
	return false
}

// checkPrevoteQuorum counts the author's own prevote even if it was never sent.
func (e *epoch) checkPrevoteQuorum(precommit *ceremony.Message) {
	prevote := *precommit
	prevote.Kind = ceremony.KindPrevote
	weight := e.sumPossibleSigners(getStatement(&prevote))
	if e.ledger.sentBySlot[getSlot(&prevote)] == nil {
		weight += e.weights[precommit.Author]
	}
	if weight < e.quorum {
		e.reportViolation("G1 quorum: member %d precommitted on prevotes of at most the weight %d, expected %d", precommit.Author, weight, e.quorum)
	}
}

// checkDecision fails as soon as the Byzantine members could make two values decided, whether or not they do.
func (e *epoch) checkDecision(precommit *ceremony.Message) {
	if e.sumPossibleSigners(getStatement(precommit)) < e.quorum {
		return
	}
	if decision, isDecided := e.ledger.decisions[precommit.Stage]; isDecided && decision != precommit.Subject {
		e.reportViolation("G1 decision: stage %d has precommit quorums for %s and %s", precommit.Stage, decision, precommit.Subject)
	}
	e.ledger.decisions[precommit.Stage] = precommit.Subject
}
