package ceremonysim

import "github.com/tuvara-chain/tuvara/internal/protocol/ceremony"

// planWastedBurns makes members wasteful proposers that support each other. The last of them withholds its dealing and
// the first silentCount withhold their proposals, so that the honest members burn for as long as possible without a decision.
func (s *simulation) planWastedBurns(members []int, silentCount int) {
	for index, member := range members {
		s.getNode(member).makeMalicious(strategy{"late_decision", func(a attack) {
			if index == len(members)-1 {
				a.withholdKind(ceremony.KindDealing)
			}
			a.rewriteKind(ceremony.KindProposal, func(_ int, proposal *ceremony.Message) *ceremony.Message {
				if index < silentCount && proposal.Stage == ceremony.StageDealings {
					return nil
				}
				return proposal
			})
		}}, wastefulProposer, eagerVotes)
	}
}
