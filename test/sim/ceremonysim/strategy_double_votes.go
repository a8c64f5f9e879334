package ceremonysim

import (
	"cmp"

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
				a.sendToSubset(a.forgeMessage(ceremony.Message{Kind: kind, Stage: prevote.Stage, View: prevote.View, Subject: value}))
			}
		}
	})
}}

// eagerVotes prevotes and precommits the first value of each view that an accomplice forges or anyone prevotes, even if
// the member's state machine objects to it. The member sends no other vote in that view.
var eagerVotes = strategy{"eager_votes", func(a attack) {
	votes := map[slot]*ceremony.Message{}
	for _, kind := range []ceremony.Kind{ceremony.KindPrevote, ceremony.KindPrecommit} {
		support := func(supported *ceremony.Message) {
			key := slot{statement{kind: kind, stage: supported.Stage, view: supported.View}, a.member}
			if votes[key] == nil {
				votes[key] = a.forgeVote(kind, supported)
				a.After(0, func() { a.publishMessages(votes[key]) })
			}
		}
		a.observeKind(ceremony.KindPrevote, support)
		a.forgeHooks = append(a.forgeHooks, func(forged *ceremony.Message) {
			if forged.Kind == ceremony.KindProposal {
				support(forged)
			}
		})
		a.rewriteKind(kind, func(_ int, vote *ceremony.Message) *ceremony.Message { return cmp.Or(votes[getSlot(vote)], vote) })
	}
}}

func (a attack) forgeVote(kind ceremony.Kind, supported *ceremony.Message) *ceremony.Message {
	return a.forgeMessage(ceremony.Message{Kind: kind, Stage: supported.Stage, View: supported.View, Subject: supported.Subject})
}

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

// uselessFirstPrevotes starts the timeout of a leaderless view before the slowest members have prevoted.
var uselessFirstPrevotes = strategy{"useless_first_prevotes", func(a attack) {
	a.At(ceremonyStart, func() {
		for _, stage := range stages {
			a.broadcastMessages(a.forgeMessage(ceremony.Message{Kind: ceremony.KindPrevote, Stage: stage, Subject: chain.Hash{1}}))
		}
	})
}}
