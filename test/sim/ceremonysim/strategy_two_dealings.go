package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// twoDealings sends a second dealing, valid or not, to a random set of members.
var twoDealings = strategy{"two_dealings", func(a attack) {
	second := a.forgeSecondDealing()
	if a.DrawBool(0.5) {
		second = a.forgeInvalidDealing(a.corruptOneShareEach(second.Body, a.drawMembers(a.drawMember())))
	}
	recipients := a.drawMembers(1 + a.Rand.IntN(a.memberCount-1))
	a.rewriteKind(ceremony.KindDealing, func(recipient int, first *ceremony.Message) *ceremony.Message {
		if slices.Contains(recipients, recipient) {
			return second
		}
		return first
	})
}}

// alternatingDealings sends a second valid dealing to every other member, so that no q members have the same value.
var alternatingDealings = strategy{"alternating_dealings", func(a attack) {
	a.rewriteKind(ceremony.KindDealing, func(recipient int, first *ceremony.Message) *ceremony.Message {
		if recipient%2 == 0 {
			return a.forgeSecondDealing()
		}
		return first
	})
}}

// forgeSecondDealing returns the same valid dealing on each call.
func (a attack) forgeSecondDealing() *ceremony.Message {
	if a.secondDealing == nil {
		a.secondDealing = a.forgeMessage(ceremony.Message{Kind: ceremony.KindDealing, Body: a.session.Deal(a.member, a.drawHash())})
	}
	return a.secondDealing
}
