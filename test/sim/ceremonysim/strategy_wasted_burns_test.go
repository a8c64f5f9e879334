package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// planWastedBurns makes members malicious. The last of them withholds its dealing and the first silentCount withhold
// their proposals, so that the honest members burn for as long as possible without a decision. The others propose a value
// without the dealings that were burned first: they omit as many as the quorum allows, and replace the malicious ones.
func (s *simulation) planWastedBurns(members []int, silentCount int) {
	secondDealings := map[int]*ceremony.Message{}
	for index, member := range members {
		s.getNode(member).makeMalicious(strategy{"wasted_burns", func(a attack) {
			secondDealings[member] = a.forgeMessage(ceremony.Message{Kind: ceremony.KindDealing, Body: a.session.Deal(member, a.drawHash())})
			if index == len(members)-1 {
				a.withholdKind(ceremony.KindDealing)
			}
			a.rewriteKind(ceremony.KindProposal, func(recipient int, proposal *ceremony.Message) *ceremony.Message {
				switch {
				case proposal.Stage != ceremony.StageDealings || a.isForged(proposal):
					return proposal
				case index < silentCount:
					return nil
				}
				items := slices.Collect(slices.Chunk(proposal.Body, hashSize))
				items = items[len(items)-a.quorum:]
				var replacements []*ceremony.Message
				for position, hash := range items {
					if second := secondDealings[a.ledger.byHash[chain.Hash(hash)].Author]; second != nil {
						items[position], replacements = second.Hash[:], append(replacements, second)
					}
				}
				a.sendMessages([]int{recipient}, replacements...)
				forged := a.forgeProposal(proposal, items)
				s.sendMaliciousVotes(members, recipient, forged)
				return forged
			})
		}})
	}
}

// sendMaliciousVotes supports a proposal to which the members' own state machines might object.
func (s *simulation) sendMaliciousVotes(members []int, recipient int, proposal *ceremony.Message) {
	for _, member := range members {
		a := attack{s.getNode(member).attacker, strategyPathPrefix + "wasted_burns"}
		a.sendMessages([]int{recipient},
			a.forgeMessage(ceremony.Message{Kind: ceremony.KindPrevote, Stage: proposal.Stage, Round: proposal.Round, Subject: proposal.Subject}))
	}
}
