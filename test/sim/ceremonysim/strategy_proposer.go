package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// equivocatingProposer sends one value to the members with even indexes and another to the rest. Both are valid if
// the proposer holds more than q items.
var equivocatingProposer = strategy{"equivocating_proposer", func(a attack) {
	a.rewriteKind(ceremony.KindProposal, func(recipient int, proposal *ceremony.Message) *ceremony.Message {
		if recipient%2 == 0 || a.isForged(proposal) {
			return proposal
		}
		return a.forgeOtherProposal(proposal)
	})
}}

func (a attack) forgeOtherProposal(proposal *ceremony.Message) *ceremony.Message {
	items := a.splitItems(proposal)
	if len(items) == 0 {
		return a.forgeProposal(proposal, [][]byte{a.drawBytes(hashSize)})
	}
	if a.countSurplusItems(proposal.Stage, items) > 0 || a.hasFaultyDealingEntries(proposal.Stage) {
		return a.forgeProposal(proposal, items[1:])
	}
	slices.Reverse(items)
	return a.forgeProposal(proposal, items)
}

// earlyProposer proposes the first q items of a stage for its first view, as soon as their authors have sent them.
var earlyProposer = strategy{"early_proposer", func(a attack) {
	a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
		if a.isForged(proposal) {
			return proposal
		}
		return nil
	})
	for _, stage := range stages {
		view := slices.Index(ceremony.ProposerOrder(a.ceremonyID, stage, a.memberCount), a.member)
		if a.hasLottery() {
			view = 0
		}
		hashes, weight := make([][]byte, a.memberCount+1), 0
		a.observeKind(getItemKind(stage), func(item *ceremony.Message) {
			if hashes[item.Author] != nil {
				return
			}
			hashes[item.Author] = item.Hash[:]
			missingWeight := a.getEntryWeight(stage) - weight
			weight += a.weights[item.Author]
			if missingWeight > 0 && missingWeight <= a.weights[item.Author] && !a.hasFaultyDealingEntries(stage) {
				proposal := a.forgeProposal(&ceremony.Message{Kind: ceremony.KindProposal, Stage: stage, View: uint32(view)}, hashes)
				a.After(a.timing.maxDelay, func() { a.publishMessages(proposal, a.forgeVote(ceremony.KindPrevote, proposal)) })
			}
		})
	}
}}

// wastefulProposer proposes a value without the dealings that members burn first. It omits as many as the quorum allows,
// and replaces those of the malicious members.
var wastefulProposer = strategy{"wasteful_proposer", func(a attack) {
	a.rewriteKind(ceremony.KindProposal, func(recipient int, proposal *ceremony.Message) *ceremony.Message {
		if proposal.Stage != ceremony.StageDealings || a.isForged(proposal) {
			return proposal
		}
		items := a.splitItems(proposal)
		items = items[a.countSurplusItems(proposal.Stage, items):]
		if a.hasThresholdDealers() {
			// The state machine has replaced the dealers with two dealings.
			items = a.listFirstDealings(a.selectFirstDealers(func(member int) bool { return len(a.ledger.dealings[member]) > 0 }))
		}
		var replacements []*ceremony.Message
		for index, hash := range items {
			if dealer := a.getNode(a.ledger.byHash[chain.Hash(hash)].Author); !dealer.isHonest() {
				second := attack{dealer.attacker, a.path}.forgeSecondDealing()
				items[index] = second.Hash[:]
				replacements = append(replacements, second)
			}
		}
		a.sendMessages([]int{recipient}, replacements...)
		return a.forgeProposal(proposal, items)
	})
}}

// censoringProposer proposes exactly q items. It leaves out reports with accusations first, then items of honest
// members. In the second stage of version 2 it disqualifies nobody. Of threshold dealers it leaves out the first honest one.
var censoringProposer = strategy{"censoring_proposer", func(a attack) {
	a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
		if a.isForged(proposal) {
			return proposal
		}
		if a.hasFaultyDealingEntries(proposal.Stage) {
			return a.forgeProposal(proposal, nil)
		}
		if a.hasThresholdDealers() {
			return a.forgeProposal(proposal, a.listFirstDealings(a.selectDealersWithoutFirstHonest()))
		}
		items := a.splitItems(proposal)
		surplusWeight := -a.getEntryWeight(proposal.Stage)
		for _, hash := range items {
			surplusWeight += a.weights[a.ledger.byHash[chain.Hash(hash)].Author]
		}
		for _, isCensored := range []func(*ceremony.Message) bool{
			func(item *ceremony.Message) bool { return item.Kind == ceremony.KindReport && len(item.Body) > 0 },
			func(item *ceremony.Message) bool { return a.getNode(item.Author).isHonest() },
		} {
			items = slices.DeleteFunc(items, func(hash []byte) bool {
				item := a.ledger.byHash[chain.Hash(hash)]
				if surplusWeight < a.weights[item.Author] || !isCensored(item) {
					return false
				}
				surplusWeight -= a.weights[item.Author]
				return true
			})
		}
		return a.forgeProposal(proposal, items)
	})
}}

func (a attack) selectDealersWithoutFirstHonest() []int {
	censored := a.dealerOrder[slices.IndexFunc(a.dealerOrder, func(member int) bool { return a.getNode(member).isHonest() })]
	return a.selectFirstDealers(func(member int) bool { return member != censored && len(a.ledger.dealings[member]) > 0 })
}

// lateProposer delivers its proposal at about the time at which the view ends.
var lateProposer = strategy{"late_proposer", func(a attack) {
	a.delayProposals(a.DrawDuration(time.Second, 3*time.Second))
}}

func (a attack) delayProposals(delay time.Duration) {
	a.rewriteKind(ceremony.KindProposal, func(recipient int, proposal *ceremony.Message) *ceremony.Message {
		a.markReached(a.path)
		a.After(delay, func() { a.sendMessages([]int{recipient}, proposal) })
		return nil
	})
}
