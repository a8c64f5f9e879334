package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// doubleVotes prevotes and precommits every value that anyone prevotes, and one that nobody proposed. Each vote goes
// to another set of members at another time.
var doubleVotes = strategy{"double_votes", func(a attack) {
	isAnswered := map[statement]bool{}
	a.observeKind(ceremony.KindPrevote, func(prevote *ceremony.Message) {
		if isAnswered[getStatement(prevote)] {
			return
		}
		isAnswered[getStatement(prevote)] = true
		for _, kind := range []ceremony.Kind{ceremony.KindPrevote, ceremony.KindPrecommit} {
			for _, value := range []chain.Hash{prevote.Subject, {1}} {
				a.sendToSubset(a.forgeMessage(ceremony.Message{Kind: kind, Stage: prevote.Stage, Round: prevote.Round, Subject: value}))
			}
		}
	})
}}

// abortAfterConfirmation helps to complete the success certificate, and then signs the failure certificate too.
var abortAfterConfirmation = strategy{"abort_after_confirmation", func(a attack) {
	a.observeKind(ceremony.KindConfirmation, func(confirmation *ceremony.Message) {
		if confirmation.Author == a.member {
			a.broadcastMessages(a.forgeMessage(ceremony.Message{Kind: ceremony.KindAbort}))
		}
	})
}}

// confirmationAndAbort tries to complete both certificates.
var confirmationAndAbort = strategy{"confirmation_and_abort", func(a attack) {
	a.At(ceremonyStart, func() { a.sendToSubset(a.forgeMessage(ceremony.Message{Kind: ceremony.KindAbort})) })
	hasConfirmed := false
	a.observeKind(ceremony.KindConfirmation, func(confirmation *ceremony.Message) {
		if !hasConfirmed {
			hasConfirmed = true
			a.sendToSubset(a.forgeMessage(*confirmation))
		}
	})
}}
