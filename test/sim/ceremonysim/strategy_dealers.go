package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// silentDealer answers liveness checks and votes, so only a timeout makes a substitute deal.
var silentDealer = strategy{"silent_dealer", func(a attack) { a.withholdKind(ceremony.KindDealing) }}

// lateDealer publishes its dealing when the substitutes have dealt, so that it displaces theirs.
var lateDealer = strategy{"late_dealer", func(a attack) {
	a.delayDealing(a.DrawDuration(2*time.Second, 6*time.Second+a.timing.dealingWindow))
}}

func (a attack) delayDealing(delay time.Duration) {
	sendAt := ceremonyStart.Add(delay)
	a.rewriteKind(ceremony.KindDealing, func(_ int, dealing *ceremony.Message) *ceremony.Message {
		if a.Now().Before(sendAt) {
			return nil
		}
		return dealing
	})
	a.At(sendAt, func() {
		a.markReached(a.path)
		a.publishMessages(a.ledger.dealings[a.member]...)
	})
}

// unaskedDealing deals at the start, whatever the member's rank.
var unaskedDealing = strategy{"unasked_dealing", func(a attack) {
	a.dealing = a.forgeMessage(ceremony.Message{Kind: ceremony.KindDealing, Body: a.computeDealing(a.member)})
}}

// lightProposer proposes the most dealings that it can: all that exist, or the lowest-ranked ones that reach the required weight.
var lightProposer = strategy{"light_proposer", func(a attack) {
	if a.dealing == nil {
		unaskedDealing.install(a)
	}
	hasSurplus := a.DrawBool(0.5)
	a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
		if proposal.Stage != ceremony.StageDealings || a.isForged(proposal) {
			return proposal
		}
		dealers := slices.DeleteFunc(slices.Clone(a.dealerOrder), func(member int) bool { return len(a.ledger.dealings[member]) == 0 })
		slices.Reverse(dealers)
		if !hasSurplus {
			dealers = dealers[:a.countToReach(dealers, a.getEntryWeight(proposal.Stage))]
		}
		return a.forgeProposal(proposal, a.listFirstDealings(dealers))
	})
}}

// mismatchedBody forwards honest members' dealings with a changed share. The signature of version 3 does not cover the body, so
// a member that did not check its digest would complain about an honest dealer.
var mismatchedBody = strategy{"mismatched_body", func(a attack) {
	a.observeKind(ceremony.KindDealing, func(dealing *ceremony.Message) {
		changed := *dealing
		changed.Body = a.corruptOneShareEach(dealing.Body, a.drawMembers(a.memberCount))
		a.markReached(a.path)
		a.broadcastMessages(&changed)
	})
}}
