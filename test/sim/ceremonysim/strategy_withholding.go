package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// withheldDealing gives the dealing to at most one member, even when the member's own proposal names it.
var withheldDealing = strategy{"withheld_dealing", func(a attack) {
	a.withholdKind(ceremony.KindDealing, a.drawMembers(a.Rand.IntN(2))...)
}}

// silence stays connected, and sends nothing that the member's state machine produces.
var silence = strategy{"silence", func(a attack) {
	a.frameRewriters = append(a.frameRewriters, func(*wire.CeremonyFrame) *wire.CeremonyFrame {
		a.markReached(a.path)
		return nil
	})
}}

// withheldVotes makes every quorum depend on all other members.
var withheldVotes = strategy{"withheld_votes", func(a attack) {
	for _, kind := range []ceremony.Kind{ceremony.KindViewChange, ceremony.KindPrevote, ceremony.KindPrecommit, ceremony.KindConfirmation} {
		a.withholdKind(kind)
	}
}}

// withheldOutcome takes part in both agreements, but helps neither certificate.
var withheldOutcome = strategy{"withheld_outcome", func(a attack) {
	a.withholdKind(ceremony.KindConfirmation)
	a.withholdKind(ceremony.KindAbort)
}}

// selectiveDelivery sends each kind of message to another small set of members.
var selectiveDelivery = strategy{"selective_delivery", func(a attack) {
	for kind := ceremony.KindDealing; kind <= ceremony.KindAbort; kind++ {
		a.withholdKind(kind, a.drawMembers(1+a.Rand.IntN(a.maxFaultyCount+1))...)
	}
}}

// silentProposer deals, reports and answers liveness checks, so only a timeout ends its view.
var silentProposer = strategy{"silent_proposer", func(a attack) { a.withholdKind(ceremony.KindProposal) }}

// uselessLeaderlessVotes fails the leaderless views of the first stage if their quorums need a malicious vote. Its prevotes for a
// value that does not exist start the timeout of view 0.
var uselessLeaderlessVotes = strategy{"useless_leaderless_votes", func(a attack) {
	for _, kind := range []ceremony.Kind{ceremony.KindPrevote, ceremony.KindPrecommit} {
		a.rewriteKind(kind, func(_ int, vote *ceremony.Message) *ceremony.Message {
			if vote.Stage != ceremony.StageDealings || int(vote.View) >= a.countLeaderlessViews() {
				return vote
			}
			return a.forgeMessage(ceremony.Message{Kind: kind, Stage: vote.Stage, View: vote.View, Subject: a.ceremonyID})
		})
	}
}}
