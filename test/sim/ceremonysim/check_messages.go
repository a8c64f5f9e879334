package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// checkRecords finds the messages that an event signed: they are stored, and not yet in the ledger.
func (p *process) checkRecords(records []ceremony.Record) {
	for _, record := range records {
		message := decodeRecord(record)
		if message == nil || p.ledger.bySignature[message.Signature] != nil {
			continue
		}
		if message.Author != p.member {
			p.reportViolation("authenticity: member %d stored a %s that member %d did not sign in this ceremony",
				p.member, message.Kind, message.Author)
		}
		p.recordMessage(message)
		p.traceEvent("member %d signs %s stage %d round %d subject %.8s", p.member, message.Kind, message.Stage, message.Round, message.Subject)
		if p.isHonest() {
			p.ledger.highestRound = max(p.ledger.highestRound, message.Round)
			p.checkSigningConditions(message)
			p.checkCatchUp(message)
		}
	}
}

func (p *process) checkSigningConditions(message *ceremony.Message) {
	isPastDeadline := !p.clock.Now().Before(p.announcement.CeremonyDeadline)
	switch {
	case p.isStandby:
		p.reportViolation("G5 standby: member %d signed a %s in standby", p.member, message.Kind)
	case message.Kind == ceremony.KindConfirmation && isPastDeadline:
		p.reportViolation("G4 deadline: member %d confirmed after the deadline", p.member)
	case message.Kind == ceremony.KindAbort && !isPastDeadline:
		p.reportViolation("G4 deadline: member %d aborted before the deadline", p.member)
	case message.Kind == ceremony.KindComplaint || message.Kind == ceremony.KindReveal:
		if dealer := p.ledger.byHash[message.Subject].Author; !p.ledger.faultyDealers[dealer] {
			p.reportViolation("secrecy: member %d signed a %s for the valid dealing of member %d", p.member, message.Kind, dealer)
		}
	}
}

// checkCatchUp requires f+1 inventories before the first signature of a late process, apart from its dealing.
func (p *process) checkCatchUp(message *ceremony.Message) {
	if !p.needsCatchUp || message.Kind == ceremony.KindDealing {
		return
	}
	p.needsCatchUp = false
	p.markReached(pathCatchUp)
	if len(p.inventorySenders) <= p.faultLimit {
		p.reportViolation("G5 catch-up: member %d signed a %s after %d inventories, expected %d",
			p.member, message.Kind, len(p.inventorySenders), p.faultLimit+1)
	}
	if p.witnessDisks != nil {
		p.checkAdoptedHistory()
	}
}

// checkAdoptedHistory runs after the catch-up that follows a rollback. One of the f+1 peers is correct, so the member
// must have recovered each of its messages that all correct members had stored.
func (p *process) checkAdoptedHistory() {
	isHeld := map[chain.Signature]bool{}
	for _, message := range p.machine.Transcript() {
		isHeld[message.Signature] = true
	}
	// Signing these kinds again cannot cause a conflict.
	repeatableKinds := []ceremony.Kind{ceremony.KindComplaint, ceremony.KindReveal, ceremony.KindRoundChange}
	for _, record := range p.witnessDisks[0] {
		message := decodeRecord(record)
		if message == nil || message.Author != p.member || isHeld[message.Signature] || slices.Contains(repeatableKinds, message.Kind) {
			continue
		}
		if !slices.ContainsFunc(p.witnessDisks, func(disk []ceremony.Record) bool { return !containsMessage(disk, message) }) {
			p.reportViolation("G5 history: member %d signs without its %s, which every correct member held", p.member, message.Kind)
		}
	}
}

// checkSend runs whenever one of the process's own messages leaves it.
func (p *process) checkSend(message *ceremony.Message) {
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
		p.ledger.sentCounts[getStatement(message)]++
		p.checkAgreement(message)
	}
	for _, hook := range p.sendHooks {
		hook(p.node, message)
	}
}

// checkConflict excuses a member that lost its disk or runs twice, except for its dealing.
func (p *process) checkConflict(message *ceremony.Message) {
	switch earlier := p.ledger.sentBySlot[getSlot(message)]; {
	case earlier == nil:
		p.ledger.sentBySlot[getSlot(message)] = message
	case p.isCorrect() || message.Kind == ceremony.KindDealing:
		p.reportViolation("G5 conflict: member %d sent a %s that conflicts with its %s (stage %d, round %d)",
			p.member, message.Kind, earlier.Kind, message.Stage, message.Round)
	}
}

// checkAgreement checks G1, and the voting rules that imply it, for a message of a correct member.
func (s *simulation) checkAgreement(message *ceremony.Message) {
	lockSlot := slot{statement{stage: message.Stage}, message.Author}
	lock := s.ledger.locks[lockSlot]
	switch message.Kind {
	case ceremony.KindPrevote:
		if lock != nil && lock.Round < message.Round && lock.Subject != message.Subject && !s.hasPrevoteQuorumSince(lock.Round, message) {
			s.reportViolation("G1 lock: member %d prevoted in round %d against its lock of round %d", message.Author, message.Round, lock.Round)
		}
	case ceremony.KindPrecommit:
		if lock == nil || lock.Round < message.Round {
			s.ledger.locks[lockSlot] = message
		}
		if lock != nil && lock.Subject != message.Subject {
			s.markReached(pathLockChange)
		}
		s.checkPrevoteQuorum(message)
		s.checkDecision(message)
	case ceremony.KindConfirmation:
		if digest := s.ledger.confirmedDigest; digest != (chain.Hash{}) && digest != message.Subject {
			s.reportViolation("G1 confirmation: member %d confirmed %s, another member %s", message.Author, message.Subject, digest)
		}
		s.ledger.confirmedDigest = message.Subject
	case ceremony.KindRoundChange:
		s.markReached(pathRoundChange)
	case ceremony.KindAbort:
		s.markReached(pathAbort)
	}
}

func (s *simulation) hasPrevoteQuorumSince(firstRound uint32, prevote *ceremony.Message) bool {
	signed := getStatement(prevote)
	for signed.round = firstRound; signed.round <= prevote.Round; signed.round++ {
		if s.countPossibleSigners(signed) >= s.quorum {
			return true
		}
	}
	return false
}

// checkPrevoteQuorum counts the author's own prevote even if it was never sent.
func (s *simulation) checkPrevoteQuorum(precommit *ceremony.Message) {
	prevote := *precommit
	prevote.Kind = ceremony.KindPrevote
	count := s.countPossibleSigners(getStatement(&prevote))
	if s.ledger.sentBySlot[getSlot(&prevote)] == nil {
		count++
	}
	if count < s.quorum {
		s.reportViolation("G1 quorum: member %d precommitted on at most %d prevotes, expected %d", precommit.Author, count, s.quorum)
	}
}

// checkDecision fails as soon as the Byzantine members could make two values decided, whether or not they do.
func (s *simulation) checkDecision(precommit *ceremony.Message) {
	if s.countPossibleSigners(getStatement(precommit)) < s.quorum {
		return
	}
	if decision, isDecided := s.ledger.decisions[precommit.Stage]; isDecided && decision != precommit.Subject {
		s.reportViolation("G1 decision: stage %d has precommit quorums for %s and %s", precommit.Stage, decision, precommit.Subject)
	}
	s.ledger.decisions[precommit.Stage] = precommit.Subject
}
