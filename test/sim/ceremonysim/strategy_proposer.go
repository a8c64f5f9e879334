package ceremonysim

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// equivocatingProposer sends one value to the members with even indexes and another to the rest. Both are valid if
// the proposer holds more than q items.
var equivocatingProposer = strategy{"equivocating_proposer", func(a attack) {
	a.rewriteValue(func(recipient int, items [][]byte) [][]byte {
		switch {
		case recipient%2 == 0:
		case len(items) > a.quorum:
			return items[1:]
		default:
			slices.Reverse(items)
		}
		return items
	})
}}

// censoringProposer proposes exactly q items. It leaves out reports with accusations first, then items of honest members.
var censoringProposer = strategy{"censoring_proposer", func(a attack) {
	a.rewriteValue(func(_ int, items [][]byte) [][]byte {
		surplusCount := len(items) - a.quorum
		for _, isCensored := range []func(*ceremony.Message) bool{
			func(item *ceremony.Message) bool { return item.Kind == ceremony.KindReport && len(item.Body) > 0 },
			func(item *ceremony.Message) bool { return a.getNode(item.Author).isHonest() },
		} {
			items = slices.DeleteFunc(items, func(hash []byte) bool {
				if surplusCount == 0 || !isCensored(a.ledger.byHash[chain.Hash(hash)]) {
					return false
				}
				surplusCount--
				return true
			})
		}
		return items
	})
}}

// lateProposer delivers its proposal at about the time at which the round ends.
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

// rewriteValue replaces the item hashes in the proposals of the member's state machine.
func (a attack) rewriteValue(rewrite func(recipient int, items [][]byte) [][]byte) {
	a.rewriteKind(ceremony.KindProposal, func(recipient int, proposal *ceremony.Message) *ceremony.Message {
		if a.isForged(proposal) {
			return proposal
		}
		return a.forgeProposal(proposal, rewrite(recipient, slices.Collect(slices.Chunk(proposal.Body, hashSize))))
	})
}

func (a attack) forgeProposal(original *ceremony.Message, items [][]byte) *ceremony.Message {
	forged := *original
	forged.Body = slices.Concat(items...)
	forged.Subject = sha256.Sum256(forged.Body)
	return a.forgeMessage(forged)
}
