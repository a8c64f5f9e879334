package ceremonysim

import (
	"bytes"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

const (
	// floodBatchCount is shared by f attackers.
	floodBatchCount  = 24
	floodBatchLength = 16
	floodDuration    = 6 * time.Second
)

// flood sends well-formed, signed messages of every kind with random content.
var flood = strategy{"flood", func(a attack) { a.floodMembers(max(2, floodBatchCount/a.maxFaultyCount)) }}

// blockedAuthor signs conflicting confirmations until some members keep only those of its messages that they need.
// With other strategies, it tests that quorums and values which contain such messages still reach every member.
var blockedAuthor = strategy{"blocked_author", func(a attack) {
	messages := a.forgeViolations()
	recipients := a.drawMembers(drawElement(a.Scheduler, a.drawMember(), a.memberCount))
	a.At(ceremonyStart.Add(a.DrawDuration(-time.Second, 2*time.Second)), func() { a.sendMessages(recipients, messages...) })
}}

// distinctViolations gets blocked by each member for other messages, which fill the others' lists of refused ones.
var distinctViolations = strategy{"distinct_violations", func(a attack) {
	for recipient := 1; recipient <= a.memberCount; recipient++ {
		a.At(ceremonyStart, func() { a.sendMessages([]int{recipient}, a.forgeViolations()...) })
	}
}}

// paddedProposal proposes values that consist only of the proposer's own items, so that they appear to be needed.
var paddedProposal = strategy{"padded_proposal", func(a attack) {
	a.withholdKind(ceremony.KindProposal)
	a.observeKind(ceremony.KindProposal, func(proposal *ceremony.Message) {
		if proposal.Author != a.member {
			return
		}
		var messages []*ceremony.Message
		var hashes [][]byte
		for range a.memberCount {
			item := a.forgeRandomMessage(getItemKind(proposal.Stage))
			messages, hashes = append(messages, item), append(hashes, item.Hash[:])
		}
		a.broadcastMessages(a.forgeProposal(proposal, hashes))
		a.After(a.timing.maxDelay, func() { a.broadcastMessages(messages...) })
	})
}}

// forgeViolations returns enough conflicting messages to make their recipient block the member.
func (a attack) forgeViolations() []*ceremony.Message {
	var messages []*ceremony.Message
	for range maxSurplusCount + 1 {
		messages = append(messages, a.forgeRandomMessage(ceremony.KindConfirmation))
	}
	return messages
}

func (a attack) floodMembers(batchCount int) {
	for range batchCount {
		a.At(ceremonyStart.Add(a.DrawDuration(0, floodDuration)), func() {
			var messages []*ceremony.Message
			for range floodBatchLength {
				messages = append(messages, a.forgeRandomMessage(a.drawKind()))
			}
			a.sendMessages(a.drawMembers(a.drawMember()), messages...)
		})
	}
}

func (a attack) forgeRandomMessage(kind ceremony.Kind) *ceremony.Message {
	message := ceremony.Message{Kind: kind, Subject: a.drawHash()}
	view := a.Rand.Uint32N(drawElement[uint32](a.Scheduler, 2, inflatedView))
	switch kind {
	case ceremony.KindDealing:
		return a.forgeInvalidDealing(a.drawBytes(hashSize))
	case ceremony.KindComplaint, ceremony.KindReveal:
		message.Body = a.drawBytes(hashSize)
		if kind == ceremony.KindReveal {
			message.Body = bytes.Repeat(message.Body, a.weights[a.member])
		}
		if dealing := a.ledger.sentBySlot[slot{statement{kind: ceremony.KindDealing}, a.drawMember()}]; dealing != nil {
			message.Subject = dealing.Hash
		}
	case ceremony.KindProposal:
		return a.forgeProposal(&ceremony.Message{Kind: kind, Stage: a.drawStage(), View: view}, [][]byte{a.drawBytes(min(a.quorum, a.memberCount) * hashSize)})
	case ceremony.KindPrevote, ceremony.KindPrecommit:
		message.Stage, message.View = a.drawStage(), view
	case ceremony.KindViewChange:
		message = ceremony.Message{Kind: kind, Stage: a.drawStage(), View: view}
	case ceremony.KindAbort:
		message = ceremony.Message{Kind: kind}
	}
	return a.forgeMessage(message)
}
