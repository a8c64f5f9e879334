package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// listReplays returns strategies that replay what the same committee signed in another epoch or on another chain.
func listReplays() []strategy {
	return []strategy{
		{"replay_from_another_epoch", func(a attack) {
			other := *a.announcement
			other.Epoch++
			a.replayCeremony(other.CeremonyID(a.chainID))
		}},
		{"replay_from_another_chain", func(a attack) { a.replayCeremony(a.announcement.CeremonyID("another-chain")) }},
	}
}

// replayCeremony signs the member's dealing of the other ceremony again, and relays other members' messages unchanged.
func (a attack) replayCeremony(otherID chain.Hash) {
	body := a.newSession(otherID).Deal(a.member, a.keys[a.member].DealingSeed())
	a.dealing = a.forgeInvalidDealing(body)
	for _, message := range []ceremony.Message{
		{Kind: ceremony.KindDealing, Body: body},
		{Kind: ceremony.KindPrecommit, Stage: ceremony.StageDealings, Subject: a.drawHash()},
		{Kind: ceremony.KindConfirmation, Subject: a.drawHash()},
		{Kind: ceremony.KindAbort},
	} {
		message.Author = a.drawMember()
		if message.Kind == ceremony.KindDealing {
			a.setDealingDigest(&message)
		}
		message.Sign(otherID, a.keys[message.Author])
		a.At(ceremonyStart, func() { a.sendToSubset(&message) })
	}
}
